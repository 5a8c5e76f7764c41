// Package revocation keeps the list of revoked tokens and subjects, and of suspended owners.
//
// The list is the refs of a reserved repository, so it is ordered, durable,
// checkpointed and collected as any other is. Each server keeps a snapshot of it, and
// looks tokens up in that. The server that revokes notifies all the others at once. In
// case that fails, a server that is in use reads the index again in the background, and
// admits nobody on a snapshot older than [MaxAge]. A server that is not in use reads nothing.
//
// Start with [List.Check] and [List.Revoke].
package revocation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

const (
	// MaxAge is the longest that a revoked token can still be admitted anywhere.
	MaxAge = 30 * time.Second
	// A request that finds the list older than refreshAge starts a read in the background.
	refreshAge  = MaxAge / 2
	readTimeout = 10 * time.Second

	logRepo = wal.Revocations
)

var errRevoked = &access.Denial{Cause: access.Unauthenticated, Reason: "token revoked"}

// Peers is what a List needs of a [cluster.Cluster].
type Peers interface {
	Self() cluster.Member
	Members() []cluster.Member
	Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error)
	Handle(name string, handler func(context.Context, cluster.Member, []byte) ([]byte, error))
}

// A Registry is what it needs of that cluster's entries in the bucket.
type Registry interface {
	Locate(ctx context.Context, names []string) []cluster.Member
	FollowsCrash() bool
	KeepEntry()
}

// Config is what a List depends on.
type Config struct {
	Bucket   bucket.Bucket
	Replicas *propose.Set
	// Peers and Registry are nil for a tool that uses the bucket alone. It hears from no server.
	Peers    Peers
	Registry Registry
	// UnheardUntil, unless nil, returns the last time at which whoever revokes could not know of this server. No older list is used.
	UnheardUntil func() time.Time
	// Passive is for such a tool, which writes nothing until it is asked to revoke.
	Passive bool
	// File, unless empty, is where a server keeps the list between its runs. No other cluster may use it.
	File string
	// Now is the clock by which tokens expire. If it is nil, that is the system's.
	Now func() time.Time
}

// A List is one server's knowledge of what is revoked.
type List struct {
	// InFlight is for the server's gate to fill.
	InFlight access.InFlight

	config Config
	cached cachedList
	// readLock lets one read run at a time, and guards head, the index that was last read.
	readLock *semaphore.Weighted
	head     commit.Head
	// refreshing says that a read is running in the background.
	refreshing atomic.Bool
	recent     recent
	// A change of hooks needs no proof that nothing is in flight, and so has rounds of its own.
	ofTokens, ofHooks notifying
	pruning           pruning
	// unsaved has a value if the cached list is newer than [Config.File].
	unsaved chan struct{}

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup
}

// New returns a List, and begins to read it.
func New(config Config) *List {
	if config.Now == nil {
		config.Now = time.Now
	}
	l := &List{config: config, readLock: semaphore.NewWeighted(1), unsaved: make(chan struct{}, 1)}
	l.ofTokens.turn = semaphore.NewWeighted(1)
	l.ofHooks.turn = semaphore.NewWeighted(1)
	l.ofHooks.body = []byte(onlyRead)
	l.ctx, l.stop = context.WithCancel(context.Background())
	if config.File != "" {
		l.recent.await(readFile(config.File))
		l.work.Go(l.keepFile)
	}
	if config.Peers != nil {
		config.Peers.Handle(refreshCall, func(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
			return nil, l.answer(ctx, body)
		})
	}
	l.refreshSoon()
	return l
}

// Close stops the background work. No other method may be running.
func (l *List) Close() {
	l.settleLast()
	l.stop()
	// A peer's call may still be reading, and be about to start pruning.
	_ = l.readLock.Acquire(context.Background(), 1)
	defer l.readLock.Release(1)
	l.work.Wait()
	l.cached.replace(nil)
}

// Check fails with an [*access.Denial] if a token, one that it was narrowed from or its subject is revoked,
// or an owner that it names is suspended. It fails with another error if that cannot be told.
func (l *List) Check(ctx context.Context, grant *auth.Grant) error {
	if l.recent.revokes(grant) {
		return errRevoked
	}
	if err := l.freshen(ctx); err != nil {
		return err
	}
	revoked, err := l.cached.revokes(grant)
	if err != nil {
		err = l.repair(ctx, func(list *refs.Map) (err error) {
			revoked, err = isListed(list, grant)
			return err
		})
	}
	if revoked {
		return errRevoked
	}
	if err == nil {
		err = l.checkSubject(ctx, grant)
	}
	if err == nil && grant.Owner != "" {
		err = l.CheckOwner(ctx, grant.Owner)
	}
	for _, owner := range grant.OtherOwners {
		if err == nil {
			err = l.CheckOwner(ctx, owner)
		}
	}
	return err
}

// freshen returns once the cached list is no older than [MaxAge].
func (l *List) freshen(ctx context.Context) error {
	if l.config.UnheardUntil != nil {
		if until := l.config.UnheardUntil(); l.cached.confirmedAt().Before(until) {
			return l.refresh(ctx, until)
		}
	}
	switch age := time.Since(l.cached.confirmedAt()); {
	case age > MaxAge:
		return l.refresh(ctx, time.Now().Add(-MaxAge))
	case age > refreshAge:
		l.refreshSoon()
	}
	return nil
}

// repair repeats a lookup that met a corrupt ref table, and replaces the snapshot.
func (l *List) repair(ctx context.Context, lookup func(*refs.Map) error) error {
	return l.withReadLock(ctx, func(ctx context.Context) error {
		if l.cached.look(lookup) == nil {
			return nil // Another request has repaired it.
		}
		return l.loadLocked(ctx, func(s *replica.Snapshot) error { return lookup(s.Refs) })
	})
}

func (l *List) refreshSoon() {
	if l.refreshing.CompareAndSwap(false, true) {
		l.work.Go(func() {
			defer l.refreshing.Store(false)
			_ = l.refresh(l.ctx, time.Now()) // The next request will try again.
		})
	}
}

// refresh reads the list, unless the cached one was read after the given time. It opens
// the replica only if the index has changed.
func (l *List) refresh(ctx context.Context, since time.Time) error {
	return l.withReadLock(ctx, func(ctx context.Context) error {
		if l.cached.confirmedAt().After(since) {
			return nil
		}
		asOf := time.Now()
		head, err := commit.ReadHead(ctx, l.config.Bucket, logRepo, l.head)
		if err != nil {
			return err
		}
		changed := head.Version != l.head.Version || len(l.recent.unseen()) > 0
		// This comes first, so that no check sees a list that has lost entries.
		if (changed || l.cached.confirmedAt().IsZero()) && !l.config.Passive {
			copied, err := l.relog(ctx)
			if err != nil {
				return err
			}
			changed = changed || copied
		}
		if changed {
			if err := l.loadLocked(ctx, func(*replica.Snapshot) error { return nil }); err != nil {
				return err
			}
			l.pruneSoonLocked()
		}
		l.head = head
		l.cached.confirm(asOf)
		return nil
	})
}

func (l *List) withReadLock(ctx context.Context, read func(context.Context) error) error {
	// Everyone may be waiting for this read, so it does not wait for one request's turns.
	cost.Of(ctx).Pause()
	ctx, cancel := context.WithTimeout(cost.With(ctx, cost.Free{}), readTimeout)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	err := l.readLock.Acquire(ctx, 1)
	if err == nil {
		defer l.readLock.Release(1)
		err = read(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w: read revocations: %w", replica.ErrUnconfirmed, err)
	}
	return nil
}

// loadLocked caches a confirmed snapshot on which try succeeds. The replica repairs any
// corrupt file that try meets. The snapshot has all that this server has revoked, or found in its file.
func (l *List) loadLocked(ctx context.Context, try func(*replica.Snapshot) error) error {
	c := l.config.Replicas.Open(logRepo)
	defer c.Close()
	own := l.recent.unseen()
	for {
		var lost []entry
		err := c.WithSnapshot(ctx, c.Confirm, nil, func(s *replica.Snapshot) (err error) {
			if !l.config.Passive {
				if lost, err = lostIn(s, own); err != nil || len(lost) > 0 {
					return err
				}
			}
			if err = try(s); err == nil {
				l.cached.replace(s.Clone())
				l.recent.seen(own)
				l.saveSoon()
			}
			return err
		})
		if err != nil || len(lost) == 0 {
			return err
		}
		if err := l.restoreLocked(ctx, c, lost); err != nil {
			return err
		}
	}
}
