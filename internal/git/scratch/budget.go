package scratch

import (
	"errors"
	"sync"
	"syscall"
)

// ErrFull means that a [Budget] has refused. Its text is for a client.
var ErrFull = errors.New("this server has no more disk space to give to your uploads, so nothing was changed; " +
	"try again when other uploads have ended, or send less at a time")

// A Budget bounds the temporary files of all clients together. Its room is what the disk
// would have free without them. They may take seven eighths of that, so the cache can still
// grow, and one account three quarters, so others can still push. A push takes twice its
// size here and then its size in the cache, so it fits the share if it fits the disk.
// It is safe for concurrent use.
type Budget struct {
	freeBytes     func() int64
	maxShareBytes int64

	mu        sync.Mutex
	usedBytes int64
	usedBy    map[string]int64
}

// NewBudget returns a Budget for the disk that dir is on. However large that is,
// the room is only as much as gives an account maxShareBytes.
func NewBudget(dir string, maxShareBytes int64) *Budget {
	free := func() int64 {
		var disk syscall.Statfs_t
		if err := syscall.Statfs(dir, &disk); err != nil {
			return 1 << 60 // A disk that is broken fails the write itself.
		}
		return int64(disk.Bavail * uint64(disk.Bsize))
	}
	return &Budget{freeBytes: free, maxShareBytes: maxShareBytes, usedBy: map[string]int64{}}
}

// UsedBytes returns what all accounts have taken.
func (b *Budget) UsedBytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.usedBytes
}

// An Account is one client's part of a Budget. With a nil Budget it has no bound.
type Account struct {
	Budget *Budget
	Name   string
}

// NewSpace is like the function [NewSpace], but the Space's files are charged to a.
func (a Account) NewSpace(dir string, limitBytes int64) *Space {
	return &Space{dir: dir, limitBytes: limitBytes, account: a}
}

// Take charges bytes that are about to be written, or returns [ErrFull].
func (a Account) Take(bytes int64) error {
	b := a.Budget
	if b == nil {
		return nil
	}
	free := b.freeBytes()
	b.mu.Lock()
	defer b.mu.Unlock()
	share := min((free+b.usedBytes)/4*3, b.maxShareBytes)
	total := share + share/6
	if b.usedBy[a.Name]+bytes > share || b.usedBytes+bytes > total {
		return ErrFull
	}
	b.usedBytes += bytes
	b.usedBy[a.Name] += bytes
	return nil
}

// Return gives back bytes that were taken.
func (a Account) Return(bytes int64) {
	b := a.Budget
	if b == nil || bytes == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.usedBytes -= bytes
	b.usedBy[a.Name] -= bytes
	if b.usedBy[a.Name] == 0 {
		delete(b.usedBy, a.Name)
	}
}
