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

// An LFS object to which only that pack points is withheld too, by a mark on its key in the catalog. A fork takes the catalog, and must
// not show the object to its own administrators. So the mark is the depth of the repository that made it, which an undelete keeps.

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
