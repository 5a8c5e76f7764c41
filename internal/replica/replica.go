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
	r := &Replica{set: s, repo: repo}
	r.packReads, r.smallDownloads = make(chan struct{}, maxPackReads), make(chan struct{}, maxSmallDownloads)
	r.ctx, r.cancel = context.WithCancel(s.ctx)
	return r
}

// Repo returns the name of the repository.
func (r *Replica) Repo() wal.Repo { return r.repo }

// TempDir returns a folder for scratch files.
func (r *Replica) TempDir() string { return r.set.config.Cache.TempDir() }

// spawnLocked runs background work, unless the replica has been dropped.
func (r *Replica) spawnLocked(work func()) {
	if r.ctx.Err() == nil {
		r.set.work.Go(work)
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
func (r *Replica) notifyLocked() {
	r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool {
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
func (r *Replica) waitLocked(ctx context.Context, done func() bool) error {
	w := &waiter{done: done, woken: make(chan struct{})}
	r.waiters = append(r.waiters, w)
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		w.gone = true
	}()
	ctx, stop := r.set.storage.Wait(ctx)
	defer stop()
	select {
	case <-w.woken:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

// Await returns a snapshot whose state satisfies ready, as soon as the replica has
// one. It does not confirm that the snapshot is fresh. Ready must be quick.
func (r *Replica) Await(ctx context.Context, ready func(*wal.State) bool) (*Snapshot, error) {
	return r.await(ctx, func(v *readState) bool { return ready(v.state) })
}

func (r *Replica) await(ctx context.Context, ready func(*readState) bool) (*Snapshot, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wanted = true
	r.startAdvanceLocked()
	failures := r.failures
	arrived := func() bool { return r.current != nil && ready(r.current) }
	for !arrived() {
		if r.failures != failures {
			return nil, r.failure
		}
		if err := r.waitLocked(ctx, func() bool { return arrived() || r.failures != failures }); err != nil {
			return nil, err
		}
	}
	return r.snapshotLocked(), nil
}

// Repair reports whether err means that local bytes are damaged. If so, they
// are thrown away, and a new snapshot will have them afresh.
func (r *Replica) Repair(err error) bool {
	if !errors.Is(err, pack.ErrCorrupt) && !errors.Is(err, refs.ErrCorrupt) {
		return false
	}
	r.set.metrics.repairs.Inc()
	r.set.config.Log.Warn("local file is damaged, and will be fetched again", "repo", r.repo, "error", err)
	r.mu.Lock()
	defer r.mu.Unlock()
	if damage, ok := errors.AsType[*pack.CorruptError](err); ok {
		r.repairPackLocked(damage.File)
	}
	if damage, ok := errors.AsType[*refs.CorruptError](err); ok {
		for _, t := range r.tables {
			if t.table == damage.Table {
				t.discard()
				r.resetLocked()
			}
		}
	}
	return true
}

// resetLocked forgets the state, so that it is built again from the checkpoint. Packs
// are kept, to be used if the new state names them.
func (r *Replica) resetLocked() {
	r.resets++
	r.setTablesLocked(nil)
	r.setRebaseLocked(nil)
	r.setCurrentLocked(nil)
	r.startAdvanceLocked()
}

// tick does the replica's periodic work.
func (r *Replica) tick() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool { return w.gone })
	r.releaseKeptLocked(keepTime)
	r.updateFeedLocked()
}

// drop frees all that the replica holds. Snapshots keep their own files.
func (r *Replica) drop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cancel()
	r.resetLocked()
	r.dropPacksLocked()
	r.releaseKeptLocked(0)
	r.advertiseLocked(false)
}
