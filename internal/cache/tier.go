package cache

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// provenShare is the most of a tier, in quarters, that proven blocks have while others want room.
const provenShare = 3

// A tier is the room on the disk, or in memory, and the order in which blocks leave it.
//
// A new block is on trial. When its turn to leave comes, it is spared only if it has been read in
// more than one tick, and is then proven. A scan reads each block in one burst, so it
// displaces only what is on trial, and a full clone does not flush what the pushes need.
type tier struct {
	limitBytes atomic.Int64
	// othersBytes, unless nil, returns the part of the limit that is not for blocks just now.
	othersBytes func() int64

	mu sync.Mutex
	// usedBytes includes the pinned blocks, which are in neither queue.
	usedBytes, pinnedBytes int64
	onTrial, proven        queue
}

// A queue is of slots, the oldest first.
type queue struct {
	list.List
	bytes int64
}

// A slot is a block that may be evicted.
type slot struct {
	file  *File
	index int
	// overflowed belongs to the file's lock. See [File.Overflow].
	overflowed bool
	// These belong to the tier's lock, and are nil while the slot is in no queue.
	queue   *queue
	element *list.Element
}

func (t *tier) roomBytes() int64 {
	if t.othersBytes == nil {
		return t.limitBytes.Load()
	}
	return max(0, t.limitBytes.Load()-t.othersBytes())
}

func (t *tier) used() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.usedBytes
}

func (t *tier) pinned() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.pinnedBytes
}

func (t *tier) fits(bytes int64) bool { return bytes <= t.roomBytes()-t.used() }

func (t *tier) add(bytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.usedBytes += bytes
}

// reserve takes room, evicting blocks for it. The caller must hold no file's lock.
func (t *tier) reserve(bytes int64) bool {
	for {
		roomBytes := t.roomBytes()
		t.mu.Lock()
		fits := bytes <= roomBytes-t.usedBytes
		if fits {
			t.usedBytes += bytes
		}
		t.mu.Unlock()
		if fits || !t.evictOne() {
			return fits
		}
	}
}

func (t *tier) evictOne() bool {
	victim := t.takeVictim()
	if victim != nil {
		victim.file.evict(victim)
	}
	return victim != nil
}

func (t *tier) takeVictim() *slot {
	t.mu.Lock()
	defer t.mu.Unlock()
	for {
		from := &t.onTrial
		if t.proven.bytes > provenShare*t.onTrial.bytes {
			from = &t.proven
		}
		if from.Len() == 0 {
			return nil
		}
		s := from.Front().Value.(*slot)
		s.leave()
		if s.file.blocks[s.index].ticksRead.Swap(0) < 2 {
			return s
		}
		s.join(&t.proven)
	}
}

// enter has a block, whose room is reserved, wait for eviction.
func (t *tier) enter(s *slot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.queue == nil {
		s.join(&t.onTrial)
	}
}

// withdraw takes a block out of its queue, if it has a slot, and changes the totals.
func (t *tier) withdraw(s *slot, usedBytes, pinnedBytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s != nil && s.queue != nil {
		s.leave()
	}
	t.usedBytes += usedBytes
	t.pinnedBytes += pinnedBytes
}

func (s *slot) join(q *queue) {
	s.queue = q
	s.element = q.PushBack(s)
	q.bytes += s.file.length(s.index)
}

func (s *slot) leave() {
	s.queue.Remove(s.element)
	s.queue.bytes -= s.file.length(s.index)
	s.queue = nil
	s.element = nil
}
