package revocation

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/cluster"
)

const (
	refreshCall = "revoked"
	// A server has notifyTimeout to confirm a revocation. Up to maxNotifyCalls are
	// notified at once.
	notifyTimeout  = 3 * time.Second
	maxNotifyCalls = 128
	// absentTimeout is for a server that counts as out of reach. It may have just come back, but has more likely died.
	absentTimeout = 500 * time.Millisecond
	// A server that is cut off as it drains looks like one that has stopped. It takes requests for its grace, which is 7 s by default.
	drainTime = 30 * time.Second
)

// notifying lets the revocations of a flood share one round of calls to the servers.
type notifying struct {
	asked atomic.Int64
	// turn guards the fields below.
	turn *semaphore.Weighted
	// covered is how many had asked when the last round began, and unheard its result.
	covered int64
	unheard int
}

// notify has every server read the list, and counts those that did not confirm it.
func (l *List) notify() int {
	n := &l.notifying
	ticket := n.asked.Add(1)
	_ = n.turn.Acquire(context.Background(), 1) // Every call of a round has a timeout.
	defer n.turn.Release(1)
	if n.covered < ticket {
		n.covered = n.asked.Load()
		n.unheard = l.notifyAll(l.ctx)
	}
	return n.unheard
}

// confirm succeeds once this server refuses all that the list has revoked, and has no change of theirs in flight.
func (l *List) confirm(ctx context.Context) error {
	if err := l.refresh(ctx, time.Now()); err != nil {
		return err
	}
	return l.InFlight.Await(ctx, l.Check)
}

func (l *List) notifyAll(ctx context.Context) int {
	var (
		group   errgroup.Group
		unheard atomic.Int64
	)
	group.SetLimit(maxNotifyCalls)
	ask := func(timeout time.Duration, read func(context.Context) error) {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if read(ctx) != nil {
				unheard.Add(1)
			}
			return nil
		})
	}
	ask(notifyTimeout, l.confirm)
	if peers := l.config.Peers; peers != nil {
		for m, timeout := range timeoutsOf(peers) {
			ask(timeout, func(ctx context.Context) error {
				_, err := peers.Call(ctx, m, refreshCall, nil)
				return err
			})
		}
	}
	_ = group.Wait()
	return int(unheard.Load())
}

// timeoutsOf returns the other servers that may be admitting tokens, and how long each is waited for.
func timeoutsOf(peers Peers) map[cluster.Member]time.Duration {
	timeouts := map[cluster.Member]time.Duration{}
	// The members are read twice, so that one which comes or goes meanwhile is in some list.
	before := peers.Members()
	for _, a := range peers.Absent() {
		if !a.Stopped || time.Since(a.Since) < drainTime {
			timeouts[a.Member] = absentTimeout
		}
	}
	for _, m := range slices.Concat(before, peers.Members()) {
		timeouts[m] = notifyTimeout
	}
	delete(timeouts, peers.Self())
	return timeouts
}
