package retry

import (
	"sync/atomic"
	"time"
)

// A latency is how long the last two brief requests of a kind took to succeed. If a store
// always takes 2 s, a call that began at briefStallTimeout would be sent three times, and take 5.
type latency struct{ last, before atomic.Int64 }

func (l *latency) note(took time.Duration) { l.before.Store(l.last.Swap(int64(took))) }

func (l *latency) stallTimeout() time.Duration {
	usual := time.Duration(min(l.last.Load(), l.before.Load()))
	return min(max(briefStallTimeout, usual*3/2), bulkStallTimeout)
}
