package retry

import (
	"sync"
	"time"
)

// A store that cannot keep up does the work of a request even if its client has left, and a new connection costs it a
// check too. So silence alone is no reason to ask again: only an answer to a later request shows that one is lost.
// Repeats and pings that are sent without such a sign are spare requests, and all of a Bucket's share one budget.
// See journal/decisions/spare-requests.md.
const (
	// A spare request may follow the last once that is answered, or after spareGap. That is just under two of a monitor's ticks.
	spareGap = 900 * time.Millisecond
	// An attempt that is held over is judged again after holdTime.
	holdTime = 50 * time.Millisecond
)

// spares is what the store's replies have shown, and the budget.
type spares struct {
	mu sync.Mutex
	// replied is when the last reply came.
	replied time.Time
	// front is when the latest request that has a reply was sent, and frontTook how long that took.
	front     time.Time
	frontTook time.Duration
	spent     time.Time
	// wasRepeat says that a repeat was the last to spend, and putOff is when a ping last could not.
	wasRepeat bool
	putOff    time.Time
}

// noteReply counts any end of a request that was not its sender's doing. An error leaves no work in the store either.
func (s *spares) noteReply(sent time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replied = time.Now()
	if !sent.Before(s.front) {
		s.front, s.frontTook = sent, s.replied.Sub(sent)
	}
}

// spend reports whether a ping may be sent now.
func (s *spares) spend() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.spendLocked(false) {
		s.putOff = time.Now()
		return false
	}
	return true
}

// spendLocked has repeats take turns with pings. Otherwise a store that holds only writes would never be heard to answer.
func (s *spares) spendLocked(isRepeat bool) bool {
	if isRepeat && s.wasRepeat && time.Since(s.putOff) < spareGap {
		return false
	}
	if s.front.Before(s.spent) && time.Since(s.spent) < spareGap {
		return false
	}
	s.spent, s.wasRepeat = time.Now(), isRepeat
	return true
}

// mayRepeat is for a request that has been silent since a time. One that is only waiting its turn keeps its place.
func (s *spares) mayRepeat(since time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.front.After(since) && time.Since(since) > 2*s.frontTook {
		return true
	}
	return time.Since(s.replied) >= max(briefStallTimeout, s.frontTook) && s.spendLocked(true)
}
