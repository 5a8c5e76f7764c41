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

// listWithheld is for a deletion. Only administrators read a deleted repository, and an undelete takes only the list.
func (s *State) listWithheld() { s.Packs, s.Withheld = s.PacksWithWithheld(), nil }
