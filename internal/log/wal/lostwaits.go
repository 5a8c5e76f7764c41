package wal

import (
	"strings"

	"kedge.dev/kedge/internal/log/refs"
)

// maxLeftovers bounds each list of a [Leftovers].
const maxLeftovers = 10_000

// Leftovers is the landings that were waiting when a repository was deleted, and the refs that servers kept for them.
// From format 10 on, its undelete drops the first and deletes the second. A deletion reads no table, so that damage cannot stop it.
type Leftovers struct {
	Waits []Wait   `cbor:"1,keyasint,omitempty"`
	Refs  []Update `cbor:"2,keyasint,omitempty"`
}

// Leftovers reads them from the repository's last refs.
func (d DeletedRepo) Leftovers(last *refs.Map) (left Leftovers, _ error) {
	s := &State{Refs: last}
	s.Descent.Inherited = d.Fork.Version - uint64(d.Position)
	for w, err := range s.Waits().Scan("", "") {
		if err != nil {
			return left, err
		} else if len(left.Waits) == maxLeftovers {
			break
		}
		w.Order = nil
		left.Waits = append(left.Waits, w)
	}
	for _, prefix := range []string{CandidatePrefix, KeptPrefix} {
		for ref, err := range last.Scan(prefix, "") {
			if err != nil {
				return left, err
			} else if len(left.Refs) == maxLeftovers {
				break
			} else if isServersValue(ref.Name, ref.ID) {
				left.Refs = append(left.Refs, Update{Name: strings.Clone(ref.Name), Old: ref.ID})
			}
		}
	}
	return left, nil
}

func (l Leftovers) clear(s *State, e *Entry, event *Event) {
	for _, w := range l.Waits {
		event.Waits = append(event.Waits, WaitChange{Wait: w, Reason: "the repository was deleted"})
	}
	s.recordEnds(event)
	for _, u := range l.Refs {
		s.update(u, e)
	}
	event.Updates = l.Refs
}
