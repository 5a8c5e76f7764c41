// Package revocation keeps the list of revoked tokens.
//
// The list is the refs of a reserved repository, so it is ordered, durable,
// checkpointed and collected as any other is. Each server caches it in memory. The
// server that revokes notifies all the others at once. In case that fails, a server
// that is in use reads the index again in the background, and admits nobody on a
// list older than [MaxAge]. A server that is not in use reads nothing.
//
// Start with [List.Check] and [List.Revoke].
package revocation

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

const (
	// MaxAge is the longest that a revoked token can still be admitted anywhere.
	MaxAge = 30 * time.Second
	// A request that finds the list older than refreshAge starts a read in the background.
	refreshAge  = MaxAge / 2
	readTimeout = 10 * time.Second

	logRepo wal.Repo = wal.ReservedOwner + "/revocations"

	refreshCall = "revoked"
	// A server has notifyTimeout to confirm a revocation. Up to maxNotifyCalls are
	// notified at once.
	notifyTimeout  = 3 * time.Second
	maxNotifyCalls = 128
)

var errRevoked = &access.Denial{Status: http.StatusUnauthorized, Reason: "token revoked"}

// Peers is what a List needs of a [cluster.Cluster].
type Peers interface {
	Self() cluster.Member
	Members() []cluster.Member
	Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error)
	Handle(name string, handler func(context.Context, cluster.Member, []byte) ([]byte, error))
}

// Config is what a List depends on.
type Config struct {
	Bucket   bucket.Bucket
	Replicas *replica.Set
	// Peers is nil for a tool that uses the bucket alone.
	Peers Peers
}

// A List is one server's knowledge of what is revoked.
type List struct {
	config Config
	// quota is familyEntries, or less in tests.
	quota  int
	cached atomic.Pointer[cachedList]
	// readLock lets one read run at a time, and refreshing one in the background.
	readLock   *semaphore.Weighted
	refreshing atomic.Bool
	recent     recent
	notifying  notifying
	// sincePruned counts this server's revocations since it last pruned the list.
	sincePruned atomic.Int64

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup
}

// A cachedList has every revocation that was acknowledged before asOf.
type cachedList struct {
	asOf time.Time
	head commit.Head
	set  set
}

// New returns a List, and begins to read it.
func New(config Config) *List {
	l := &List{config: config, quota: familyEntries, readLock: semaphore.NewWeighted(1)}
	l.notifying.turn = semaphore.NewWeighted(1)
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.cached.Store(new(cachedList))
	if config.Peers != nil {
		config.Peers.Handle(refreshCall, func(ctx context.Context, _ cluster.Member, _ []byte) ([]byte, error) {
			return nil, l.refresh(ctx, time.Now())
		})
	}
	l.refreshSoon()
	return l
}

// Close stops the background work. No other method may be running.
func (l *List) Close() {
	l.stop()
	l.work.Wait()
}

// Check fails with an [*access.Denial] if a token, or one that it was narrowed
// from, is revoked, and with another error if that cannot be told.
func (l *List) Check(ctx context.Context, grant *auth.Grant) error {
	if l.recent.revokes(grant) {
		return errRevoked
	}
	switch age := time.Since(l.cached.Load().asOf); {
	case age > MaxAge:
		if err := l.refresh(ctx, time.Now().Add(-MaxAge)); err != nil {
			return err
		}
	case age > refreshAge:
		l.refreshSoon()
	}
	if l.cached.Load().set.revokes(grant) {
		return errRevoked
	}
	return nil
}

func (l *List) refreshSoon() {
	if l.refreshing.CompareAndSwap(false, true) {
		l.work.Go(func() {
			defer l.refreshing.Store(false)
			_ = l.refresh(l.ctx, time.Now()) // The next request will try again.
		})
	}
}

// refresh reads the list, unless the cached one was read after the given time.
func (l *List) refresh(ctx context.Context, since time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	err := l.readLock.Acquire(ctx, 1)
	if err == nil {
		defer l.readLock.Release(1)
		if !l.cached.Load().asOf.After(since) {
			err = l.read(ctx)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: read revocations: %w", replica.ErrUnconfirmed, err)
	}
	return nil
}

// read opens the replica only if the index has changed.
func (l *List) read(ctx context.Context) (err error) {
	last := l.cached.Load()
	next := &cachedList{asOf: time.Now(), set: last.set}
	if next.head, err = commit.ReadHead(ctx, l.config.Bucket, logRepo, last.head); err != nil {
		return err
	}
	if next.head.Version != last.head.Version {
		c := l.config.Replicas.Open(logRepo)
		defer c.Close()
		err = confirmed(ctx, c, func(s *wal.State) error {
			entries, err := entriesOf(s)
			next.set = setOf(entries)
			return err
		})
	}
	if err == nil {
		l.cached.Store(next)
	}
	return err
}

func confirmed(ctx context.Context, c *replica.Replica, fn func(*wal.State) error) error {
	return c.WithSnapshot(ctx, c.Confirm, nil, func(s *replica.Snapshot) error { return fn(s.State) })
}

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

func (l *List) notifyAll(ctx context.Context) int {
	var (
		group   errgroup.Group
		unheard atomic.Int64
	)
	group.SetLimit(maxNotifyCalls)
	ask := func(read func(context.Context) error) {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, notifyTimeout)
			defer cancel()
			if read(ctx) != nil {
				unheard.Add(1)
			}
			return nil
		})
	}
	ask(func(ctx context.Context) error { return l.refresh(ctx, time.Now()) })
	if peers := l.config.Peers; peers != nil {
		for _, m := range peers.Members() {
			if m != peers.Self() {
				ask(func(ctx context.Context) error {
					_, err := peers.Call(ctx, m, refreshCall, nil)
					return err
				})
			}
		}
	}
	_ = group.Wait()
	return int(unheard.Load())
}
