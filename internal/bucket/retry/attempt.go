package retry

import (
	"context"
	"math"
	"sync"
	"time"
)

// A transfer is how far the attempts at one request have got.
type transfer struct {
	noteProgress func()
	spares       *spares
	// limit is for how long it may make no progress.
	limit time.Duration

	mu sync.Mutex
	// furthestBytes is the most that an attempt has moved. Only going beyond it is
	// progress, or a body that always breaks half way would be retried for ever.
	furthestBytes int64
	progressed    time.Time
}

func (t *transfer) sinceProgress() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.progressed)
}

// excuse follows a wait. If that has ended after it was due, this process stood
// still or had no processor, and that time says nothing of the store.
func (t *transfer) excuse(due time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if late := time.Since(due); !due.IsZero() && late > 0 {
		t.progressed = t.progressed.Add(late)
	}
}

// An Attempt is one request of a transfer. It stalls if no byte moves for a while.
// Unlike a deadline, that suits a body of any size on a link of any speed.
type Attempt struct {
	*transfer
	stallTimeout time.Duration
	timer        *time.Timer

	// The transfer's lock guards the rest.
	movedBytes int64
	firstByte  time.Time
	// due is when it counts as stalled, or zero if nothing has been sent.
	due time.Time
	// active is when it was sent, or last moved a byte. It is zero once it has ended.
	active time.Time
}

// Watch returns the context for the request, which ends with [ErrStalled] if it stalls. Before that, drained
// is asked whether the other end has taken bytes from the socket since it was last asked, and for how long none were sent.
func (a *Attempt) Watch(ctx context.Context, drained func() (quiet time.Duration, ok bool)) (_ context.Context, finish func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	// The timer is started once it can be named, since it may restart itself.
	a.timer = time.AfterFunc(math.MaxInt64, func() {
		quiet, ok := drained()
		if !ok || quiet >= a.stallTimeout {
			if !a.holdOver() {
				cancel(ErrStalled)
			}
			return
		}
		if quiet < briefStallTimeout/2 {
			a.noteProgress()
		}
		a.allow(a.stallTimeout - quiet)
	})
	a.Renew()
	return ctx, func() {
		a.mu.Lock()
		a.active = time.Time{}
		a.timer.Stop()
		a.mu.Unlock()
		cancel(nil)
	}
}

// holdOver lets an attempt that has stalled go on, and reports whether it has, if another could only add to the store's load.
func (a *Attempt) holdOver() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if late := time.Since(a.due); late > 0 {
		a.progressed = a.progressed.Add(late) // As in [transfer.excuse].
	}
	a.due = time.Now()
	left := a.limit - time.Since(a.progressed)
	if a.active.IsZero() || left <= 0 || a.spares.mayRepeat(a.active) {
		return false
	}
	a.due = a.due.Add(min(left, holdTime))
	a.timer.Reset(min(left, holdTime))
	return true
}

// Renew gives a watched request its whole timeout again.
func (a *Attempt) Renew() { a.allow(a.stallTimeout) }

// Moved counts bytes of a watched request's body, or of its reply's.
func (a *Attempt) Moved(n int) {
	a.Renew()
	if a.count(n) {
		a.noteProgress()
	}
}

// IsLong reports whether the timeout is so long that a call has time for few such attempts.
func (a *Attempt) IsLong() bool { return a.stallTimeout > briefStallTimeout }

// allow gives the attempt d from now to move a byte.
func (a *Attempt) allow(d time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.due = time.Now().Add(d)
	a.active = a.due.Add(-a.stallTimeout)
	a.timer.Reset(d)
}

// latestEnd returns when the attempt should have ended at the latest, or zero.
func (a *Attempt) latestEnd() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.due
}

// count adds bytes that have moved, and reports whether they are progress. The
// first moment's are not: buffers take them even if the store is gone.
func (a *Attempt) count(n int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if a.movedBytes == 0 {
		a.firstByte = now
	}
	a.movedBytes += int64(n)
	progress := a.movedBytes > a.furthestBytes && now.Sub(a.firstByte) >= briefStallTimeout/2
	a.furthestBytes = max(a.furthestBytes, a.movedBytes)
	if progress {
		a.progressed = now
	}
	return progress
}
