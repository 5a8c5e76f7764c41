package wal

import (
	"math"

	"kedge.dev/kedge/internal/git"
)

// Foreign bounds the history whose landings no row may tell of. That came when the default branch was first pushed, with a mirror or a
// restore, or before format 10. No verdict depends on it. Zero is all that the branches have now.
type Foreign struct {
	// Tip is where the first ordinary push after that found the default branch.
	Tip git.ID `cbor:"1,keyasint,omitzero"`
	// Unix is when it came, by its proposer's clock. The other branches are too many for more.
	Unix int64 `cbor:"2,keyasint,omitempty"`
}

func foreignAt(e *Entry) Foreign { return Foreign{Unix: e.UnixMillis / 1000} }

// noteForeign is part of applying a push, once that has chosen the default branch.
func (s *State) noteForeign(p *Push, e *Entry) {
	if e.Format < Format10 {
		return
	}
	f, isMirrors := &s.Gate.Foreign, p.Stack == nil && claimsMirror(p.Options)
	if f.Unix == 0 || isMirrors {
		*f = foreignAt(e)
	}
	for _, u := range p.Updates {
		switch {
		case isMirrors || u.Name != s.DefaultBranch:
		case u.Old.IsZero():
			*f = foreignAt(e)
		case f.Tip.IsZero():
			f.Tip = u.Old
		}
	}
}

// ForeignOn returns the newest commit of a branch that may be of that history, and the latest date that such a commit can have.
func (s *State) ForeignOn(branch string, tip git.ID) (last git.ID, unix int64) {
	switch f := s.Gate.Foreign; {
	case branch == s.DefaultBranch && !f.Tip.IsZero():
		return f.Tip, math.MaxInt64
	case branch != s.DefaultBranch && f.Unix != 0:
		return tip, f.Unix
	}
	return tip, math.MaxInt64
}
