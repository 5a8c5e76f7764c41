package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/confirm"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// A Replica is one repository on this server.
type Replica struct {
	*Files
	// ctx ends when the replica is dropped.
	ctx    context.Context
	cancel context.CancelFunc
	// index makes the reads that confirm the replica.
	index *confirm.Reader
	// served caches work that fetches can share.
	served  upload.Cache
	derived derivedFiles
	answers answers
	demand  demand
	// updatesInFlight counts the refs of the large pushes that this server has submitted.
	updatesInFlight *semaphore.Weighted

	// costly says that the replica is large or busy, so evicting it would cost much.
	costly atomic.Bool
	// stateBytes is the [wal.State.MemoryBytes] of its read state.
	stateBytes atomic.Int64

	mu sync.Mutex
	// head is the latest version of the index that is known to have existed.
	head commit.Head
	// swapped is the last index that this server wrote, or nil.
	swapped *wal.Index
	// rolledBack says that the log has not grown since an older index was put back.
	// Until it does, a head of the abandoned log would pass for a later one.
	rolledBack bool
	// doubted is the last head that was not taken for news, in case a read bears it out.
	doubted commit.Head
	// current is the replica's content, or nil before it is built. Its head is never
	// later than head.
	current *readState
	// waiters are checked whenever current or failure changes.
	waiters []*waiter
	// failure is why the replica last could not advance. Each is a new value.
	failure error
	// borrowed is the latest check of a fork's holds, and borrowedSafely the last to end, if it succeeded. Either may be nil.
	borrowed, borrowedSafely *borrowCheck
	// packs is those of the latest read state, and outlasts a reset.
	packs packList
	pause pause

	advancing
	following
}

func newReplica(s *Set, repo wal.Repo) *Replica {
	r := &Replica{Files: &Files{set: s, repo: repo}, updatesInFlight: semaphore.NewWeighted(maxUpdatesInFlight)}
	r.ctx, r.cancel = context.WithCancel(s.ctx)
	r.index = s.confirms.Reader(r.ctx, repo, follower{r})
	return r
}

// Repo returns the name of the repository.
func (f *Files) Repo() wal.Repo { return f.repo }

// TempDir returns a folder for scratch files.
func (f *Files) TempDir() string { return f.set.config.Cache.TempDir() }

// spawnLocked runs background work, unless the replica has been dropped.
func (r *Replica) spawnLocked(work func()) (begun bool) {
	if begun = r.ctx.Err() == nil; begun {
		r.set.work.Go(work)
	}
	return begun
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
	r.wanted = true
	r.startAdvanceLocked()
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
	earlier := r.failure
	failed := func() bool { return r.failure != earlier } //nolint:errorlint // It asks for a later failure, of any kind.
	arrived := func() bool { return r.current != nil && ready(r.current) }
	for !arrived() {
		if failed() {
			return nil, r.failure
		}
		if err := r.waitLocked(ctx, func() bool { return arrived() || failed() }); err != nil {
			return nil, err
		}
	}
	return r.snapshotLocked(), nil
}

// Repair reports whether err means that local bytes are damaged, and could not be repaired
// under their reader. If so, a new snapshot will have them afresh.
func (r *Replica) Repair(err error) bool {
	if !errors.Is(err, pack.ErrCorrupt) && !errors.Is(err, refs.ErrCorrupt) {
		return false
	}
	r.set.config.Log.Warn("local file is damaged, and will be fetched again", "repo", r.repo, "error", err)
	r.mu.Lock()
	defer r.mu.Unlock()
	if damage, ok := errors.AsType[*refs.CorruptError](err); ok && r.current != nil {
		for _, t := range r.current.tables {
			if t.table == damage.Table {
				t.forget()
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
	r.setRebaseLocked(nil)
	r.setCurrentLocked(nil)
	r.startAdvanceLocked()
}

// tick does the replica's periodic work.
func (r *Replica) tick() {
	r.markIfDue()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool { return w.gone })
	r.updateFeedLocked()
	r.dropFoldedIfQuietLocked()
	r.warmIfDueLocked()
}

// drop frees all that the replica holds. Snapshots keep their own files.
func (r *Replica) drop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cancel()
	r.index.Stop()
	r.resetLocked()
	r.packs = r.packs.relist(r.Files, new(wal.State), nil)
	r.advertiseLocked(false)
}
