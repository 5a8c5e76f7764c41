package indexpack

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/clone/parallel"
	"kedge.dev/kedge/internal/git"
)

// anyType is the type of an object that only a delta has named so far.
const anyType git.Type = 0

// A table has each id that has been hashed or named, by its first byte. The pack is connected if all have been hashed.
type table [256]shard

type shard struct {
	mu    sync.Mutex
	slots map[git.ID]slot
}

type slot struct {
	// waiting is the first of the deltas that name this id as their base, until it has an entry.
	entry, waiting number
	kind           git.Type
}

func (t *table) lock(id git.ID) *shard {
	s := &t[id.Head()[0]]
	s.mu.Lock()
	if s.slots == nil {
		s.slots = map[git.ID]slot{}
	}
	return s
}

func (t *table) find(id git.ID) number {
	s := t.lock(id)
	defer s.mu.Unlock()
	return s.slots[id].entry
}

// findOrWait returns the entry of a delta's base. If there is none yet, the delta waits for it, ahead of next.
func (t *table) findOrWait(id git.ID, delta number) (base, next number) {
	s := t.lock(id)
	defer s.mu.Unlock()
	old := s.slots[id]
	if old.entry == 0 {
		s.slots[id] = slot{waiting: delta, kind: old.kind}
	}
	return old.entry, old.waiting
}

// add notes the entry of an object, and returns the first of the deltas that wait for it.
func (t *table) add(id git.ID, kind git.Type, n number) (waiting number, err error) {
	s := t.lock(id)
	defer s.mu.Unlock()
	old := s.slots[id]
	if old.entry != 0 {
		return 0, fmt.Errorf("the pack has object %s twice", id)
	}
	s.slots[id] = slot{entry: n, kind: kind}
	return old.waiting, checkKinds(id, old.kind, kind)
}

// need notes that the pack must have an object.
func (t *table) need(id git.ID, kind git.Type) error {
	s := t.lock(id)
	defer s.mu.Unlock()
	old := s.slots[id]
	if old.kind == anyType {
		s.slots[id] = slot{waiting: old.waiting, kind: kind}
	}
	return checkKinds(id, old.kind, kind)
}

func checkKinds(id git.ID, a, b git.Type) error {
	if a != b && a != anyType && b != anyType {
		return fmt.Errorf("object %s cannot be both a %s and a %s", id, a, b)
	}
	return nil
}

func (t *table) shards() (all []*shard) {
	for i := range t {
		all = append(all, &t[i])
	}
	return all
}

// checkComplete also finds any delta that is unresolved, since its chain ends in an id without an entry.
// It drops the ids that are only promised.
func (t *table) checkComplete(ctx context.Context, promised []git.Type) error {
	return parallel.Each(ctx, t.shards(), func(s *shard) error {
		for id, slot := range s.slots {
			if slot.entry != 0 {
				continue
			}
			if slot.waiting != 0 || !slices.Contains(promised, slot.kind) {
				return errNotSent(id)
			}
			delete(s.slots, id)
		}
		return nil
	})
}

func errNotSent(id git.ID) error {
	return fmt.Errorf("the server did not send object %s, which the clone needs", id)
}
