package s3

import (
	"sync"
	"time"
)

// On a store with a queue no connection is idle. If each request then made its own, the checks would double the load. So while
// checks are slow, requests mostly wait for the connections that there are. See journal/decisions/spare-requests.md.
const (
	// Checks are slow for at least slowMemory after one has taken slowCheck.
	slowCheck  = 250 * time.Millisecond
	slowMemory = 3 * time.Second
	// A dial then needs waitersPerDial requests that wait, and is earned by repliesPerDial. Up to maxSavedDials can be saved.
	waitersPerDial = 2
	repliesPerDial = 4
	maxSavedDials  = 16
	// One is allowed in each spareDialGap all the same, since those under way may never end.
	spareDialGap = time.Second
	// A request that may not dial asks again after rationPause.
	rationPause = 50 * time.Millisecond
)

// A dialRation decides whether a request that has found no idle connection may dial.
type dialRation struct {
	mu               sync.Mutex
	waiters, dialing int
	// debt is in replies.
	debt     int
	lastDial time.Time
	// front is when the latest check that has ended began, and unanswered when the first did after that end, if any.
	front, unanswered, slowUntil time.Time
}

// wait counts a request until it has a connection, or leaves.
func (r *dialRation) wait() (done func()) {
	r.add(&r.waiters, 1)
	return func() { r.add(&r.waiters, -1) }
}

func (r *dialRation) add(count *int, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*count = max(*count+n, 0)
}

func (r *dialRation) noteReply() { r.add(&r.debt, -1) }

// begin reports whether a dial may. If so, end must follow it.
func (r *dialRation) begin() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	isSlow := time.Now().Before(r.slowUntil) || (!r.unanswered.IsZero() && time.Since(r.unanswered) >= slowCheck)
	switch {
	case !isSlow:
		r.debt = 0
	case time.Since(r.lastDial) >= spareDialGap:
	case r.dialing*waitersPerDial >= r.waiters, r.debt >= maxSavedDials*repliesPerDial:
		return false
	default:
		r.debt += repliesPerDial
	}
	r.dialing++
	r.lastDial = time.Now()
	return true
}

func (r *dialRation) end() { r.add(&r.dialing, -1) }

func (r *dialRation) timeCheck() (done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	begun := time.Now()
	if r.unanswered.IsZero() {
		r.unanswered = begun
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if begun.Before(r.front) {
			return // It was lost in an outage that is over.
		}
		r.front, r.unanswered, r.slowUntil = begun, time.Time{}, time.Time{}
		if took := time.Since(begun); took >= slowCheck {
			r.slowUntil = time.Now().Add(max(took, slowMemory))
		}
	}
}
