package scratch

import "golang.org/x/sync/semaphore"

// A file costs a push of a few megabytes more than all its hashing: each pass reads it back, and checks what it has read.
// So the spools of such a push borrow heap, while a budget for the process lasts. None waits for that, since a file will do.

// LentBytes is what a Spool borrows, and so the most that it keeps on the heap.
const LentBytes = 4 << 20

var lendable = semaphore.NewWeighted(0)

// LendHeap sets that budget, which is zero at first. A program calls it once, before any job.
func LendHeap(bytes int64) { lendable = semaphore.NewWeighted(bytes) }

// Borrowing lets the spools of s borrow, until it is closed. It is for work that a client is waiting for, and returns s.
func (s *Space) Borrowing() *Space {
	s.lender = lendable
	return s
}

// borrow makes room on the heap for so many bytes in all, if it may.
func (s *Spool) borrow(size int) bool {
	if s.borrowed || size > LentBytes {
		return size <= LentBytes
	}
	if s.space.lender == nil || !s.space.lender.TryAcquire(LentBytes) {
		return false
	}
	s.space.borrowedBytes.Add(LentBytes)
	s.borrowed = true
	s.tail = append(make([]byte, 0, LentBytes), s.tail...)
	return true
}

// repay is for a Spool that has moved to a file.
func (s *Spool) repay() {
	if s.borrowed {
		s.borrowed = false
		s.space.borrowedBytes.Add(-LentBytes)
		s.space.lender.Release(LentBytes)
	}
}
