package wal

import (
	"bytes"
	"encoding/hex"
)

// A Label is random, and is shared by the copies of one request that has no idempotency key.
// It is the end of the ids of their entries or landings, which the state remembers anyway.
// No verdict depends on it. The zero Label is none.
type Label [6]byte

// NewLabel draws a label.
func NewLabel() Label {
	n := NewNonce()
	return Label(n[:])
}

// ParseLabel is the inverse of [Label.String].
func ParseLabel(text string) (Label, bool) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != len(Label{}) {
		return Label{}, false
	}
	return Label(data), true
}

func (l Label) String() string { return hex.EncodeToString(l[:]) }

// Put labels a random id.
func (l Label) Put(id []byte) {
	if l != (Label{}) {
		copy(id[len(id)-len(l):], l[:])
	}
}

// Labelled returns the answer that is remembered of a request which began after a position.
// If its copies got several, that is the one which accepted it, or else any refusal.
func (s *State) Labelled(l Label, after Position) (answer Verdict, found bool) {
	return s.labelled(l, after, true)
}

// LabelRefused is [State.Labelled] for a refusal, even if another request with the label was accepted.
func (s *State) LabelRefused(l Label, after Position) (answer Verdict, found bool) {
	answer, found = s.labelled(l, after, false)
	return answer, found && answer.Code != Accepted
}

// labelled looks until it finds an acceptance, or if that is not sought, a refusal.
func (s *State) labelled(l Label, after Position, seekAccepted bool) (answer Verdict, found bool) {
	if l == (Label{}) {
		return answer, false
	}
	offer := func(id []byte, v Verdict) (more bool) {
		if bytes.HasSuffix(id, l[:]) && v.Code != Void && v.Code != Stale && v.Code != Withdrawn {
			answer, found = v, true
		}
		return !found || (answer.Code == Accepted) != seekAccepted
	}
	s.verdicts.Ascend(remembered{ID: EntryID{Stamp: after}}, func(r remembered) bool { return offer(r.ID.Nonce[:], r.Verdict) })
	if s.landings.byAge != nil && offer(nil, Verdict{}) {
		s.landings.byAge.Ascend(&Receipt{Verdict: Verdict{Position: after}}, func(r *Receipt) bool { return offer(r.Key[:], r.Verdict) })
	}
	return answer, found
}

// LabelsForgotten returns a position after which [State.Labelled] misses nothing of a push,
// or else a landing, that began after another.
func (s *State) LabelsForgotten(after Position, lands bool) Position {
	switch {
	case lands:
		return s.Timeline.Ago(LandingLifetime)
	case s.memoryFloor() > after:
		return s.memoryFloor() + Window
	}
	return 0
}
