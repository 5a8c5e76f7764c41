package packer

import (
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// A new blob of minLikeBytes is compared with the nearest in size of the last likeBlobs, if they differ by one part in likeShare at most.
	minLikeBytes = 1 << 10
	likeBlobs    = 16
	likeShare    = 16
)

// A listWriter writes the list of a plan.
type listWriter struct {
	*listPlan
	out *stream
	// offsets holds, for each id of the list, where its object was written,
	// or else unwritten or inProgress.
	offsets []int64
	// replaced is listPlan.previous as a set. It is made when first needed.
	replaced *idList
	// thinPack is the last stored pack to have shown a delta on a previous version outside it. So its maker searched for those.
	thinPack *pack.File
	// blobs is a ring of the last large ones that were written.
	blobs     [likeBlobs]writtenBlob
	blobCount int
}

type writtenBlob struct {
	id   git.ID
	size int64
}

const (
	unwritten  = 0
	inProgress = -1 // waiting for its base to be written
)

func (w *listWriter) writeAll(withBlobs bool) error {
	for i := range w.ids {
		if i%gatheredObjects == 0 {
			if err := w.gatherFrom(i, withBlobs); err != nil {
				return err
			}
		}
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
	if w.isRehearsal && object.Size > pack.BlockBytes {
		return nil
	}
	entry, err := w.Objects.Entry(object)
	if err != nil {
		return err
	}
	previous := w.previousOf(i)
	var from base
	if entry.IsDelta() {
		if at := w.index(entry.BaseID); at >= 0 {
			if err := w.writeOne(at, withBlobs); err != nil {
				return err
			}
		}
		from = w.base(entry.BaseID, previous)
	}
	offset, written := w.out.offset, false
	followsPrevious := from.usable() && from.id == previous
	if followsPrevious && entry.Kind == pack.KindRefDelta {
		w.thinPack = object.File
	}
	if !followsPrevious && i >= w.snapshotLen && object.Type != git.TypeCommit {
		written, err = w.writeRebased(object, previous, from, !entry.IsDelta() || from.usable())
	}
	switch {
	case written || err != nil:
	case from.usable():
		err = w.out.writeEntry(object.Type, from, entry.Size, entry.Data)
	default:
		err = w.writeWhole(w.out, object, entry)
	}
	w.offsets[i] = offset
	if object.Type == git.TypeBlob && object.Size >= minLikeBytes {
		w.blobs[w.blobCount%likeBlobs] = writtenBlob{object.ID, object.Size}
		w.blobCount++
	}
	return err
}

func (w *listWriter) previousOf(i int) git.ID {
	if i < w.snapshotLen {
		return git.ID{}
	}
	return w.previous[i-w.snapshotLen]
}

// writeRebased is [job.writeNew] on an earlier version, or for want of one on a blob that may be like the object.
// Stored is the base of its stored delta, if the client can use that.
func (w *listWriter) writeRebased(object pack.Object, previous git.ID, stored base, storedWillDo bool) (bool, error) {
	from := w.base(previous, previous)
	wasSearched := storedWillDo && object.File == w.thinPack
	switch {
	case from.usable() && wasSearched && !mayShrink(object):
		return false, nil
	case from.usable():
	case stored.usable():
		return false, nil
	default:
		from = w.earlierVersion(previous)
	}
	if !from.usable() {
		from = w.likeBlob(object)
	}
	if !from.usable() {
		return false, nil
	}
	return w.writeNew(w.out, object, from, storedWillDo)
}

// earlierVersion returns the nearest usable one before a version that is not yet written. Repacks
// and libraries store the newest version whole, and the others wait for it.
func (w *listWriter) earlierVersion(id git.ID) base {
	for range maxVersionSteps {
		at := w.index(id)
		if at < w.snapshotLen {
			break
		}
		id = w.previous[at-w.snapshotLen]
		if from := w.base(id, id); from.usable() {
			return from
		}
	}
	return base{}
}

// likeBlob returns the written blob that is nearest in size.
func (w *listWriter) likeBlob(object pack.Object) (best base) {
	if object.Type != git.TypeBlob || object.Size < minLikeBytes {
		return best
	}
	least := object.Size / likeShare
	for _, b := range w.blobs {
		if gap := max(b.size-object.Size, object.Size-b.size); gap <= least {
			best, least = w.base(b.id, git.ID{}), gap
		}
	}
	return best
}

// base says how a delta written now can refer to id, if it can. previous is one
// entry of listPlan.previous, and the likeliest to match.
func (w *listWriter) base(id, previous git.ID) base {
	at := w.index(id)
	switch {
	case id.IsZero():
		return base{}
	case at < 0 && w.kept.has(id):
		return base{id: id}
	case at < 0 && w.Thin && (id == previous || w.wasReplaced(id)) && w.passesFilter(id):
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

// passesFilter reports whether a replaced object does. It has the type of one that passed, so only its size can matter.
// One that cannot be looked up is not used.
func (w *listWriter) passesFilter(id git.ID) bool {
	if w.Filter.blobBytes == 0 {
		return true
	}
	object, err := w.Objects.Get(id)
	return err == nil && w.Filter.keeps(object.Type, object.Size)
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
