package packer

import (
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// minRedeltaBytes is the least that a whole object must take for a delta to be
// sought.
const minRedeltaBytes = 256

// A listWriter writes the list of a plan.
type listWriter struct {
	*listPlan
	out *stream
	// offsets holds, for each id of the list, where its object was written,
	// or else unwritten or inProgress.
	offsets []int64
	// replaced is listPlan.previous as a set. It is made when first needed.
	replaced *idList
}

const (
	unwritten  = 0
	inProgress = -1 // waiting for its base to be written
)

func (w *listWriter) writeAll(withBlobs bool) error {
	for i := range w.ids {
		if err := w.writeOne(i, withBlobs); err != nil {
			return err
		}
	}
	return nil
}

// writeOne writes the i'th object of the list, unless that is done, or it is a blob and must wait.
func (w *listWriter) writeOne(i int, withBlobs bool) error {
	if w.offsets[i] != unwritten {
		return nil
	}
	object, err := w.Objects.Get(w.ids[i])
	if err != nil || (object.Type == git.TypeBlob && !withBlobs) {
		return err
	}
	w.offsets[i] = inProgress
	entry, err := w.Objects.Entry(object)
	if err != nil {
		return err
	}
	var previous git.ID
	if i >= w.snapshotLen {
		previous = w.previous[i-w.snapshotLen]
	}
	var from base
	if entry.IsDelta() {
		if at := w.index(entry.BaseID); at >= 0 {
			if err := w.writeOne(at, withBlobs); err != nil {
				return err
			}
		}
		from = w.base(entry.BaseID, previous)
	}
	offset := w.out.offset
	if from.usable() {
		err = w.out.writeEntry(object.Type, from, entry.Size, entry.Data)
	} else {
		err = w.writeReencoded(object, entry, previous)
	}
	w.offsets[i] = offset
	return err
}

// isIncompressible reports whether a whole object is large and did not compress. Such
// files, archives and media above all, are seldom like their previous versions,
// and finding that out takes ten times as long as sending them.
func isIncompressible(whole pack.Object) bool {
	return whole.Size > 8<<10 && whole.Length > whole.Size-whole.Size/16
}

// mayShrink reports whether a whole object is worth the search for a delta.
func mayShrink(whole pack.Object) bool {
	return whole.Length >= minRedeltaBytes && !isIncompressible(whole)
}

// writeReencoded writes an object whose stored form is whole, or is a delta that
// the client cannot apply, as a new delta on its previous version if that pays.
func (w *listWriter) writeReencoded(object pack.Object, entry pack.Entry, previous git.ID) error {
	// An object that is stored whole, and whose previous version is one of this pack's
	// changes, was stored so to end a chain of deltas. It is left whole.
	wantsDelta := entry.IsDelta() || (mayShrink(object) && w.index(previous) < w.snapshotLen)
	if !previous.IsZero() && wantsDelta && w.base(previous, previous).usable() {
		if written, err := w.writeNew(w.out, object, w.base(previous, previous), !entry.IsDelta()); written || err != nil {
			return err
		}
	}
	return w.writeWhole(w.out, object, entry)
}

// base says how a delta written now can refer to id, if it can. previous is one
// entry of listPlan.previous, and the likeliest to match.
func (w *listWriter) base(id, previous git.ID) base {
	at := w.index(id)
	switch {
	case at < 0 && w.kept.has(id):
		return base{id: id}
	case at < 0 && w.Thin && (id == previous || w.wasReplaced(id)):
		return base{id: id}
	case at < 0:
		return base{}
	}
	switch offset := w.offsets[at]; {
	case offset == unwritten || offset == inProgress:
		return base{}
	case w.OffsetDeltas:
		return base{id, offset}
	}
	return base{id: id}
}

func (w *listWriter) wasReplaced(id git.ID) bool {
	if w.replaced == nil {
		w.replaced = &idList{}
		for _, id := range w.previous {
			w.replaced.add(id)
		}
	}
	return w.replaced.has(id)
}
