package revocation

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/cluster"
)

const (
	refreshCall = "revoked"
	// onlyRead is the body of one that asks for no more.
	onlyRead = "read"
	// A server has notifyTimeout to confirm a revocation. Up to maxNotifyCalls are
	// notified at once.
	notifyTimeout  = 3 * time.Second
	maxNotifyCalls = 128
	// absentTimeout is for a server that counts as out of reach. It may have just come back, but has more likely died.
	absentTimeout = 500 * time.Millisecond
	// closeTimeout is how long a stopping server tries to settle its changes.
	closeTimeout = 2 * time.Second
)

// notifying lets the revocations of a flood share one round of calls to the servers.
type notifying struct {
	// body is that of the calls.
	body  []byte
	asked atomic.Int64
	// turn guards the fields below.
	turn *semaphore.Weighted
	// covered is how many had asked when the last round began, and unheard its result.
	covered int64
	unheard int
}

// notify has every server read the list, and counts those that did not confirm it.
func (l *List) notify() int { return l.notifyOf(&l.ofTokens) }

func (l *List) notifyOf(n *notifying) int {
	ticket := n.asked.Add(1)
	_ = n.turn.Acquire(context.Background(), 1) // Every call of a round has a timeout.
	defer n.turn.Release(1)
	if n.covered < ticket {
		n.covered = n.asked.Load()
		n.unheard = l.notifyAll(l.ctx, n.body)
	}
	return n.unheard
}

func (l *List) answer(ctx context.Context, body []byte) error {
	if string(body) == onlyRead {
		return l.refresh(ctx, time.Now())
	}
	return l.confirm(ctx)
}

// confirm succeeds once this server refuses all that the list has revoked, and has no change of theirs in flight.
func (l *List) confirm(ctx context.Context) error {
	if err := l.refresh(ctx, time.Now()); err != nil {
		return err
	}
	if registry := l.config.Registry; registry != nil && registry.FollowsCrash() {
		return errFollowsCrash
	}
	return l.InFlight.Await(ctx, l.Check)
}

var errFollowsCrash = errors.New("an earlier run of this server did not stop cleanly, and its changes may still apply")

// settleLast has a server that stops with a change in flight counted as if it had crashed.
func (l *List) settleLast() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if l.InFlight.Close(ctx) != nil && l.config.Registry != nil {
		l.config.Registry.KeepEntry()
	}
}

func (l *List) notifyAll(ctx context.Context, body []byte) int {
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
	ask(notifyTimeout, func(ctx context.Context) error { return l.answer(ctx, body) })
	timeouts, err := l.others(ctx)
	if err != nil {
		unheard.Add(1) // Nothing shows that there is no other.
	}
	for m, timeout := range timeouts {
		ask(timeout, func(ctx context.Context) error {
			if l.config.Peers == nil || m.URL == "" {
				return cluster.ErrUnreachable
			}
			_, err := l.config.Peers.Call(ctx, m, refreshCall, body)
			return err
		})
	}
	_ = group.Wait()
	return int(unheard.Load())
}

// others returns the servers that may admit a token or have a change in flight, and how long each is waited for. They are those
// with an entry in the bucket, which gossip may not know of. One that writes its entry after this listing reads the list after that.
func (l *List) others(ctx context.Context) (map[cluster.Member]time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, notifyTimeout)
	defer cancel()
	names, err := cluster.Registered(ctx, l.config.Bucket)
	timeouts, reached := map[cluster.Member]time.Duration{}, map[string]bool{}
	if peers := l.config.Peers; peers != nil {
		for _, m := range peers.Members() {
			timeouts[m] = notifyTimeout
			reached[m.Name] = true
		}
		delete(timeouts, peers.Self())
	}
	names = slices.DeleteFunc(names, func(name string) bool { return reached[name] })
	if l.config.Registry == nil {
		for _, name := range names {
			timeouts[cluster.Member{Name: name}] = 0
		}
		return timeouts, err
	}
	for _, m := range l.config.Registry.Locate(ctx, names) {
		timeouts[m] = absentTimeout
	}
	return timeouts, err
}
