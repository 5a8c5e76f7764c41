package wal

import "slices"

// Neither a receipt nor a ref stops the copies of a push that has no id and moves no ref. From format 10 it is known by
// what it says, so that it has one event: neither none, nor one for each copy.

// maxIdlePushes bounds [Pushes.Idle].
const maxIdlePushes = 256

func (p *Push) movesRef() bool {
	return slices.ContainsFunc(p.Updates, func(u Update) bool { return u.Old != u.New })
}

// noteIdle remembers such a push once it is accepted, and reports whether it is a copy.
func (s *State) noteIdle(p *Push, e *Entry) (isCopy bool) {
	if e.Format < Format10 || e.Request.ID != (RequestID{}) || p.movesRef() {
		return false
	}
	said := append([]string{e.Actor, e.Agent}, p.Options...)
	for _, u := range p.Updates {
		said = append(said, u.Name+"\x00"+u.New.String())
	}
	hash, known := shortHash(string(must(encoding.Marshal(said)))), s.Pushes.Idle
	if slices.Contains(known, hash) {
		return true
	}
	s.Pushes.Idle = slices.Concat(known[max(0, len(known)+1-maxIdlePushes):], []uint64{hash})
	return false
}
