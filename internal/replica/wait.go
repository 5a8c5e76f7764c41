package replica

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A watcher reads the index after firstPoll, and then every pollGap, in case the log was moved by someone who cannot say so.
const (
	firstPoll = 200 * time.Millisecond
	pollGap   = 100 * time.Millisecond
	// While the store throttles the index, polls leave its reads to committers.
	throttledPollGap = 500 * time.Millisecond
	// maxPolls is how many a server makes in a second, for all repositories.
	maxPolls = 100
	// The same logs can get all of those, time after time. So one that has had no news for maxPollGap is polled in any case.
	maxPollGap = 2 * time.Second
)

// A waiter is a goroutine that sleeps until done returns true.
type waiter struct {
	done  func() bool
	woken chan struct{}
	gone  bool
	// err is set before woken is closed, if done has panicked.
	err error
}

type waiters []*waiter

// notify wakes those whose condition is true. Under load thousands are
// waiting, and waking them all to check for themselves would swamp the lock.
func (all *waiters) notify() {
	*all = slices.DeleteFunc(*all, func(w *waiter) bool {
		over := true
		if !w.gone {
			w.err = guard.Run(func() error { over = w.done(); return nil })
		}
		if !over {
			return false
		}
		close(w.woken)
		return true
	})
}

// waitLocked releases the lock until a change makes done true, though it may be false
// again by the time waitLocked returns. Done is called with the lock held. Every change
// comes from storage in the end, so the wait fails if that is down.
func (f *follower) waitLocked(ctx context.Context, done func() bool) error {
	f.wanted = true
	f.startAdvanceLocked()
	w := &waiter{done: done, woken: make(chan struct{})}
	f.waiters = append(f.waiters, w)
	doing := phase.CatchingUp
	if f.current == nil {
		doing = phase.Opening
	}
	defer phase.Begin(ctx, doing|phase.OnLog).End()
	f.mu.Unlock()
	defer func() {
		f.mu.Lock()
		w.gone = true
	}()
	ctx, stop := f.set.storage.Wait(ctx)
	defer stop()
	select {
	case <-w.woken:
		return w.err
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-f.tasks.Context().Done():
		return f.tasks.Context().Err()
	}
}

// await returns the read state once ready is true. The caller must release it. Ready is
// called with the lock held, and only while there is a read state.
func (f *follower) await(ctx context.Context, ready func(progress) bool) (*readState, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.wanted = true
	f.startAdvanceLocked()
	earlier := f.failure
	failed := func() bool { return f.failure != earlier } //nolint:errorlint // It asks for a later failure, of any kind.
	arrived := func() bool { return f.current != nil && ready(f.progress) }
	for begun := time.Now(); !arrived(); {
		var err error
		if failed() {
			err = f.failure
		} else {
			err = f.waitLocked(ctx, func() bool { return arrived() || failed() })
		}
		if err != nil {
			bucket.Spend(ctx, begun, err)
			return nil, err
		}
	}
	return f.current.retain(), nil
}

// watch implements [Replica.Watch].
func (f *follower) watch(ctx context.Context, done func(*wal.State, *wal.Index) bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	isDone := func() bool { return f.current != nil && done(f.current.state, f.current.head.Index) }
	if isDone() {
		return nil
	}
	defer f.poller.startLocked(f)()
	return f.waitLocked(ctx, isDone)
}

// A poller reads the index now and then, for as long as anyone has been watching for firstPoll.
type poller struct {
	// since has the time at which each watch began, oldest first. Those that have ended are zero.
	since []*time.Time
	timer *time.Timer
}

// startLocked counts a watcher until it is stopped. Stop needs the follower's lock too.
func (p *poller) startLocked(f *follower) (stop func()) {
	begun := time.Now()
	p.since = append(p.since, &begun)
	if p.timer == nil {
		p.timer = time.AfterFunc(firstPoll, func() { p.poll(f) })
	}
	return func() {
		begun = time.Time{}
		for len(p.since) > 0 && p.since[0].IsZero() {
			p.since = p.since[1:]
		}
	}
}

// poll reads nothing while the log is heard to move, and little beyond the server's maxPolls. Under overload every watch is
// long, and polls would add to the load.
func (p *poller) poll(f *follower) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(p.since) == 0 {
		*p = poller{}
		return
	}
	if wait := firstPoll - time.Since(*p.since[0]); wait > 0 {
		p.timer.Reset(wait)
		return
	}
	silence := min(f.index.SinceSent(), time.Since(f.lastActivity))
	least := pollGap / 2
	if f.index.SincePutOff() < maxPollGap {
		least = throttledPollGap
	}
	if silence >= maxPollGap || (silence >= least && f.set.polls.Allow()) {
		f.index.Next()
	}
	f.startAdvanceLocked()
	p.timer.Reset(pollGap)
}
