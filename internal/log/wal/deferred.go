package wal

import "math"

// Only so many of a repository's queues can be at work. From format 10 on, a landing for another is deferred until one has nothing left.

func deferredKey(p Position) string { return deferredRows + positionKey(p) }

func (q Waits) setDeferred(w Wait, deferred bool) error {
	s, key := q.state, deferredKey(w.Position)
	if !deferred && s.Gate.WaitCounts.Deferred == 0 {
		return nil
	}
	n, err := q.count(key)
	switch {
	case deferred && n == 0:
		s.setRow(key, w.Source)
		s.Gate.WaitCounts.Deferred++
	case !deferred && n > 0:
		s.Refs.DeleteRow(key, uint64(s.Position))
		s.Gate.WaitCounts.Deferred--
	}
	return err
}

// admitDeferred gives the room for queues to the branches of the oldest deferred landings.
func (q Waits) admitDeferred(event *Event) error {
	gate := &q.state.Gate
	if gate.WaitCounts.Deferred == 0 || len(gate.Queues) >= maxQueues {
		return nil
	}
	waits, err := q.named(deferredRows, "", math.MaxInt)
	for i := 0; i < len(waits) && err == nil; i++ {
		if _, isAtWork := q.state.QueueOf(waits[i].Branch); isAtWork || len(gate.Queues) < maxQueues {
			err = q.judge(event, waits[i])
		}
	}
	return err
}
