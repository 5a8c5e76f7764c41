package commit

import (
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

// At a second a write, a contest would outlast a client's
// patience: the first winner must adopt the others' entries, and they must wait for it.
const (
	// The store is slow if a write takes slowWrite. One write cannot raise the estimate above maxLeap.
	slowWrite = 200 * time.Millisecond
	maxLeap   = time.Second
	// The estimate begins at firstWriteTime. Pauses are multiples of it, so without a floor a committer would spin on a very fast store.
	firstWriteTime = 30 * time.Millisecond
	minWriteTime   = time.Millisecond
	// No wait for another swap is shorter than gapWrites writes.
	gapWrites = 3
)

// An estimate is how long a small write takes.
type estimate struct{ time time.Duration }

func (e *estimate) slow() bool { return e.time >= slowWrite }

// stretch lengthens a time that would hold too few writes.
func (e *estimate) stretch(d time.Duration) time.Duration { return max(d, gapWrites*e.time) }

// average takes the time of a swap that was won.
func (e *estimate) average(took time.Duration) {
	e.time = max(minWriteTime, e.time+(min(took, 2*e.time)-e.time)/8)
}

// leap follows the store at once when it turns slow, and when it recovers.
// The average needs thirty won swaps for that, and a loser wins none.
func (e *estimate) leap(took time.Duration, size int) (recovered bool) {
	switch {
	case took >= slowWrite && took > 2*e.time && size <= wal.MaxCarryingBytes:
		e.time = max(e.time, min(took, maxLeap))
	case e.slow() && took < e.time/4:
		e.time = max(minWriteTime, took)
		return true
	}
	return false
}
