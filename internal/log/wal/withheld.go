package wal

import "slices"

// Once the retention window has passed, what only the dropped values reach is for administrators alone. A collection copies
// it to a pack that is not in the list, and then finds it to be garbage there. So no fetch, push or fork of anyone else's can meet it.
//
// That pack has the bases of all its deltas. What its objects name is in it or in the list, where collections keep it.

// Withhold replaces [Facts.Withheld]. Only format 10 has it.
type Withhold struct {
	// Pack is nil if there is nothing left to withhold.
	Pack *Pack `cbor:"1,keyasint,omitempty"`
	// Forgotten is that of the [Dropped] from which it was worked out.
	Forgotten Position `cbor:"2,keyasint,omitempty"`
}

func (w *Withhold) valid(e *Entry) bool {
	return e.Format >= Format10 && (w.Pack == nil || w.Pack.valid())
}

func (w *Withhold) apply(s *State, e *Entry) (Verdict, error) {
	switch {
	case e.Generation != s.Generation || (w.Pack != nil && !s.MayLink(w.Pack)):
		return verdict(Stale)
	case s.Life != Alive || s.Collecting() || w.Forgotten != s.Dropped.Forgotten:
		return verdict(Outdated)
	}
	if w.Pack != nil {
		s.Log.dropIntents(w.Pack)
	}
	s.Withheld, s.Dropped.Forgotten = w.Pack, s.Position
	return verdict(Accepted)
}

// PacksWithWithheld returns the list, and after it the withheld pack if there is one. Each prefix of that is closed too.
func (f *Facts) PacksWithWithheld() []*Pack {
	if f.Withheld == nil {
		return slices.Clip(f.Packs)
	}
	return append(slices.Clip(f.Packs), f.Withheld)
}

// listWithheld is for a deletion, and reports whether there was such a pack. Only administrators read a deleted repository.
func (s *State) listWithheld() (had bool) {
	had = s.Withheld != nil
	s.Packs, s.Withheld = s.PacksWithWithheld(), nil
	return had
}

// An LFSMark on its key withholds an LFS object to which only that pack points. Each stage is right by itself, so the work may stop
// at any, and a fork may take any. No change ends a mark: until the key is Hidden, readers go by whether the list has its pointer.
type LFSMark struct {
	Stage LFSStage `cbor:"1,keyasint"`
	// Depth is that of the repository whose administrators may read it. An undelete keeps that, and a fork's is greater.
	Depth ForkDepth `cbor:"2,keyasint"`
	// Size is the object's, and gives the id of its pointer.
	Size int64 `cbor:"3,keyasint,omitempty"`
	// Generation is that in which it began Closing.
	Generation Generation `cbor:"4,keyasint,omitempty"`
}

// An LFSStage says how far an object is withheld. A collection takes a key that has no pointer to Closing and then to Hidden, and any other to Shown.
type LFSStage uint8

// The stages are stored, so their values are fixed.
const (
	// Shown is that of the zero mark.
	Shown LFSStage = iota
	// Closing passes no check of a new pointer. But a change that was checked earlier may bring one, until the generation has closed.
	Closing
	// Hidden is shown by no pointer, since anyone can write one.
	Hidden
	// Offered passes that check again, since an administrator is about to bring it back.
	Offered
)

// A ForkDepth is 1 for a repository that is no fork, and otherwise one more than its parent's.
type ForkDepth uint32

// ForkDepth returns the repository's.
func (f *Facts) ForkDepth() ForkDepth {
	depth := ForkDepth(1)
	for _, a := range f.Descent.Ancestors {
		if !a.Undeleted {
			depth++
		}
	}
	return depth
}

// HadDropped tells a fork whether its catalog may name objects that an ancestor had yet to withhold. Zero does not say.
type HadDropped uint8

// The values are stored, so they are fixed.
const (
	NoneDropped HadDropped = iota + 1
	SomeDropped
)
