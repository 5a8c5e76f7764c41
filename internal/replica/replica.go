package replica

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// A Replica is one repository on this server.
type Replica struct {
	set  *Set
	repo wal.Repo
	// ctx ends when the replica is dropped.
	ctx    context.Context
	cancel context.CancelFunc
	// served caches work that fetches can share.
	served upload.Cache
	// packReads holds a token for each small pack that is coming from the bucket.
	packReads chan struct{}
	// smallDownloads holds one for each pack that is coming into memory, from anywhere.
	smallDownloads chan struct{}

	// These three are guarded by set.mu.
	users       int
	idleSince   time.Time
	idleElement *list.Element
	// costly says that the replica is large or busy, so evicting it would cost much.
	costly atomic.Bool

	mu sync.Mutex
	// head is the latest version of the index that is known to have existed.
	head commit.Head
	// current is the replica's content, or nil before it is built. Its head is never
	// later than head.
	current *readState
	// waiters are checked whenever current or failure changes.
	waiters []*waiter
	// failure is why the replica last could not advance. Failures counts them.
	failure  error
	failures int

	confirming
	advancing
	localFiles
	following
	warming
}

func newReplica(s *Set, repo wal.Repo) *Replica {
	c := &Replica{set: s, repo: repo}
	c.packReads, c.smallDownloads = make(chan struct{}, maxPackReads), make(chan struct{}, maxSmallDownloads)
	c.ctx, c.cancel = context.WithCancel(s.ctx)
	return c
}

// Repo returns the name of the repository.
func (c *Replica) Repo() wal.Repo { return c.repo }

// TempDir returns a folder for scratch files.
func (c *Replica) TempDir() string { return c.set.config.Cache.TempDir() }

// spawnLocked runs background work, unless the replica has been dropped.
func (c *Replica) spawnLocked(work func()) {
	if c.ctx.Err() == nil {
		c.set.work.Go(work)
	}
}

// A waiter is a goroutine that sleeps until done returns true.
type waiter struct {
	done  func() bool
	woken chan struct{}
	gone  bool
}

// notifyLocked wakes the waiters whose condition is true. Under load thousands are
// waiting, and waking them all to check for themselves would swamp the lock.
func (c *Replica) notifyLocked() {
	c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool {
		if !w.gone && !w.done() {
			return false
		}
		close(w.woken)
		return true
	})
}

// waitLocked releases the lock until a change makes done true, though it may be false
// again by the time waitLocked returns. Done is called with the lock held. Every change
// comes from storage in the end, so the wait fails if that is down.
func (c *Replica) waitLocked(ctx context.Context, done func() bool) error {
	w := &waiter{done: done, woken: make(chan struct{})}
	c.waiters = append(c.waiters, w)
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		w.gone = true
	}()
	ctx, stop := c.set.storage.Wait(ctx)
	defer stop()
	select {
	case <-w.woken:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

// Await returns a snapshot whose state satisfies ready, as soon as the replica has
// one. It does not confirm that the snapshot is fresh. Ready must be quick.
func (c *Replica) Await(ctx context.Context, ready func(*wal.State) bool) (*Snapshot, error) {
	return c.await(ctx, func(v *readState) bool { return ready(v.state) })
}

func (c *Replica) await(ctx context.Context, ready func(*readState) bool) (*Snapshot, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wanted = true
	c.startAdvanceLocked()
	failures := c.failures
	arrived := func() bool { return c.current != nil && ready(c.current) }
	for !arrived() {
		if c.failures != failures {
			return nil, c.failure
		}
		if err := c.waitLocked(ctx, func() bool { return arrived() || c.failures != failures }); err != nil {
			return nil, err
		}
	}
	return c.snapshotLocked(), nil
}

// Repair reports whether err means that local bytes are damaged. If so, they
// are thrown away, and a new snapshot will have them afresh.
func (c *Replica) Repair(err error) bool {
	if !errors.Is(err, pack.ErrCorrupt) && !errors.Is(err, refs.ErrCorrupt) {
		return false
	}
	c.set.metrics.repairs.Inc()
	c.set.config.Log.Warn("local file is damaged, and will be fetched again", "repo", c.repo, "error", err)
	c.mu.Lock()
	defer c.mu.Unlock()
	if damage, ok := errors.AsType[*pack.CorruptError](err); ok {
		c.repairPackLocked(damage.File)
	}
	if damage, ok := errors.AsType[*refs.CorruptError](err); ok {
		for _, t := range c.tables {
			if t.table == damage.Table {
				t.discard()
				c.resetLocked()
			}
		}
	}
	return true
}

// resetLocked forgets the state, so that it is built again from the checkpoint. Packs
// are kept, to be used if the new state names them.
func (c *Replica) resetLocked() {
	c.resets++
	c.setTablesLocked(nil)
	c.setRebaseLocked(nil)
	c.setCurrentLocked(nil)
	c.startAdvanceLocked()
}

// tick does the replica's periodic work.
func (c *Replica) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool { return w.gone })
	c.releaseKeptLocked(keepTime)
	c.updateFeedLocked()
}

// drop frees all that the replica holds. Snapshots keep their own files.
func (c *Replica) drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cancel()
	c.resetLocked()
	c.dropPacksLocked()
	c.releaseKeptLocked(0)
	c.advertiseLocked(false)
}
