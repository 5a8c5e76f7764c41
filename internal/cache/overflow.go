package cache

import "slices"

// A reader who goes to and fro among more blocks than the disk has room for would wait for
// the bucket at nearly every step. So a block that is needed again just after the disk evicted it
// overflows into memory, where it displaces nothing that the same reader is about to need.

// Where the memory has more room than the disk, one round of such a reader can take many ticks. A block then counts as just
// evicted for longMissTicks, and all that have overflowed stay for as long as any of them is in use.
const longMissTicks = 30

func (c *Cache) isMostlyMemory() bool { return c.memory.roomBytes() > c.Capacity() }

// missTicks returns for how long a block counts as just evicted.
func (c *Cache) missTicks() uint32 {
	if c.isMostlyMemory() {
		return longMissTicks
	}
	return 2
}

// Overflow keeps block i in memory until the second tick from now, if the disk has evicted it in this tick or the last, and
// still has no room. It reports whether it did. Such a block cannot be pinned, or memory would fill with what the disk can take.
func (f *File) Overflow(i int, data []byte) bool {
	c, b := f.cache, &f.blocks[i]
	f.mu.RLock()
	thrashing := c.now.Load() < b.missedUntil && b.holds == 0 && !f.Has(i)
	f.mu.RUnlock()
	if !thrashing || c.disk.fits(f.length(i)) || c.staysLongerOnDisk(f.length(i)) || f.PutInMemory(i, data, false) != nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if b.slot != nil && b.memory.Load() != nil {
		b.slot.overflowed = true
		c.mu.Lock()
		defer c.mu.Unlock()
		c.overflowed[0] = append(c.overflowed[0], b.slot)
	}
	return true
}

// staysLongerOnDisk reports whether the memory is full too, and has less room than the disk.
func (c *Cache) staysLongerOnDisk(bytes int64) bool {
	return !c.memory.fits(bytes) && c.disk.roomBytes()-c.disk.pinned() > c.memory.roomBytes()
}

// drainOverflow evicts the blocks that have been in memory for a whole tick.
func (c *Cache) drainOverflow() {
	c.mu.Lock()
	old := c.overflowed[1]
	c.overflowed = [2][]*slot{nil, c.overflowed[0]}
	young := c.overflowed[1]
	c.mu.Unlock()
	if c.isMostlyMemory() && (len(young) > 0 || slices.ContainsFunc(old, (*slot).wasJustRead)) {
		old = slices.DeleteFunc(old, (*slot).isGone)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.overflowed[1] = append(c.overflowed[1], old...)
		return
	}
	for _, s := range old {
		s.file.evict(s)
	}
}

func (s *slot) wasJustRead() bool { return s.file.IsFresh(s.index) }

func (s *slot) isGone() bool {
	s.file.mu.RLock()
	defer s.file.mu.RUnlock()
	return s.file.blocks[s.index].slot != s || !s.file.Has(s.index)
}
