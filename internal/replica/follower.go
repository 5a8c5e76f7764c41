package replica

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/confirm"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A repository is busy from its busyHeads'th new head until it has had none
	// for quietTime.
	busyHeads = 4
	quietTime = 20 * time.Second
	// A replica of a busy repository rests once nobody has used it for restAfter. Following for that
	// long costs more than starting again from the checkpoint does.
	restAfter = 10 * time.Second
	// largeBytes is the size from which a replica is worth telling peers of, even
	// when it is quiet.
	largeBytes = 64 << 20
)

// A follower keeps up with one log. It takes in heads, and computes the read state from them (advance.go).
// Its lock comes before those of the replica's other parts.
type follower struct {
	*Files
	// index makes the reads that confirm the replica.
	index   *confirm.Reader
	feed    subscription
	derived derivedFiles
	// unkeep lets the fence forget the log.
	unkeep func()
	// costly says that the replica is large or busy, so evicting it would cost much.
	costly atomic.Bool
	// stateBytes is the [wal.State.MemoryBytes] of the read state.
	stateBytes atomic.Int64
	// latelyAsked is when [Replica.LatelyConfirmedHead] was last called, or nil.
	latelyAsked atomic.Pointer[time.Time]

	mu sync.Mutex
	progress
	// misled says that the log has not grown since the bucket contradicted a peer.
	// Until it does, a head of that peer's log would pass for a later one.
	misled bool
	// doubted is the last head that was not taken for news, in case a read bears it out.
	doubted commit.Head
	// heads counts the new heads since the log was last quiet.
	heads int
	// waiters are checked whenever current or failure changes.
	waiters waiters
	// tracings has the walks through pages that are under way.
	tracings singleflight.Group
	poller   poller
	// failure is why the replica last could not advance. Each is a new value.
	failure error
	// packs is those of the latest read state, and outlasts a reset.
	packs packList
	advancing
}

// progress is how far a follower has got.
type progress struct {
	// head is the latest version of the index that is known to have existed.
	head commit.Head
	// current is the replica's content, or nil before it is built. Its head is never later than head.
	current *readState
	// lastActivity is when the head last moved, and advanced when the read state last moved towards it.
	lastActivity, advanced time.Time
	// stepTook is the time of the last step that applied any entries, and stepEntries their number.
	stepTook    time.Duration
	stepEntries wal.Position
	// updatesPerEntry is how many refs they changed, on average.
	updatesPerEntry int64
	// rebaseFailure is why a checkpoint last could not be loaded, unless it had been replaced. Each is a new value.
	rebaseFailure error
}

func newFollower(files *Files) *follower {
	f := &follower{Files: files, feed: subscription{files: files}, unkeep: sync.OnceFunc(files.set.fence.Keep(files.repo))}
	f.index = files.set.confirms.Reader(files.tasks.Context(), files.repo, f)
	return f
}

// observe does not retain the read state, so its files must not be used.
func (f *follower) observe() progress {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.progress
}

// present returns the read state as it is, or nil. The caller must release it.
func (f *follower) present() *readState {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current == nil {
		return nil
	}
	return f.current.retain()
}

// presentIfBusy is present, but returns nil unless the log is busy.
func (f *follower) presentIfBusy() *readState {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.busyLocked() {
		return nil
	}
	return f.current.retain()
}

// busyLocked reports whether the replica is following a stream of commits.
func (f *follower) busyLocked() bool {
	return f.current != nil && !f.resting && f.heads >= busyHeads && time.Since(f.lastActivity) < RecentAge
}

// Latest implements [confirm.Follower].
func (f *follower) Latest() commit.Head { return f.observe().head }

// Confirmed implements [confirm.Follower].
func (f *follower) Confirmed(known, head commit.Head) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.doubted.Version == head.Version && f.doubted.After(head) {
		head = f.doubted // Nothing else will say that its carried record is durable.
	}
	if head.Version != known.Version && !head.After(known) {
		// The fence has let it pass, so this server had only a peer's word for the known head. That may be of another store.
		f.set.watchdog.Challenge()
		f.head, f.misled = head, true
		f.restartDivergedLocked()
		return
	}
	f.misled = f.misled && head.Index.Position <= known.Index.Position
	f.setHeadLocked(head)
}

// learn takes in a head that comes from a swap or a peer, and so may be late.
func (f *follower) learn(head commit.Head) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.misled:
		f.doubted = head
	case f.head.Known() && head.After(f.head) && head.Index.Contradicts(f.head.Index):
		f.doubted = head
		f.index.Next() // One of the two logs is abandoned, and only the bucket can say which.
	default:
		f.setHeadLocked(head)
	}
}

// setHeadLocked has the replica advance to a head, if that is news.
func (f *follower) setHeadLocked(head commit.Head) {
	// A head that is no news starts an advance too: the last one may have failed, or
	// no state was wanted when the head first came.
	defer f.startAdvanceLocked()
	if !head.After(f.head) {
		return
	}
	if f.head.Known() {
		f.noteActivityLocked()
	}
	f.head = head
	if f.current != nil && f.wanted && !f.resting {
		f.backlog.add(head, f.lastActivity)
		f.noteLagLocked()
	} else {
		f.backlog.reach(nil)
	}
	f.backlog.judge(f.progress, f.set.config.MemoryBytes)
	// Until it has a state, a replica cannot tell that the log is busy by watching it.
	if f.current == nil && head.Index.Position >= head.Index.Checkpoint.Position+sharedReplayPositions {
		f.busy.Store(true)
	}
}

// noteActivityLocked counts a new head.
func (f *follower) noteActivityLocked() {
	if time.Since(f.lastActivity) > quietTime && !f.resting {
		f.heads = 0
	}
	f.lastActivity = time.Now()
	f.heads++
	if f.heads == busyHeads {
		f.updateFeedLocked()
	}
}

// rest stops the following of a busy log, until a state is next wanted. The replica keeps its files.
func (f *follower) rest() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.busyLocked() && f.feed.fedBy().Name != "" && len(f.waiters) == 0 {
		f.wanted = false
		f.resting = true
		f.updateFeedLocked()
	}
}

func (f *follower) isResting() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.resting && !f.wanted
}

// updateFeedLocked judges whether the log is worth a feed, and the replica worth keeping.
func (f *follower) updateFeedLocked() {
	if f.current == nil {
		return
	}
	busy := f.heads >= busyHeads && time.Since(f.lastActivity) < quietTime
	isYoungFork := f.current.state.Log.Forked > f.current.state.Base // Its bytes are its parent's, and there may be a million.
	costly := busy || (!isYoungFork && sizeOf(f.current.state, largeBytes) >= largeBytes)
	f.busy.Store(busy)
	f.costly.Store(costly)
	f.feed.update(f.resting || (costly && f.wanted), busy && f.wanted)
}

// forgetDamaged implements [Replica.Repair].
func (f *follower) forgetDamaged(err error) bool {
	if !errors.Is(err, pack.ErrCorrupt) && !errors.Is(err, refs.ErrCorrupt) {
		return false
	}
	f.set.config.Log.Warn("local file is damaged, and will be fetched again", "repo", f.repo, "error", err)
	f.mu.Lock()
	defer f.mu.Unlock()
	if damage, ok := errors.AsType[*refs.CorruptError](err); ok && f.current != nil {
		for _, t := range f.current.tables {
			if t.table == damage.Table {
				t.forget()
				f.resetLocked()
			}
		}
	}
	return true
}

// resetLocked forgets the state, so that it is built again from the checkpoint. Packs
// are kept, to be used if the new state names them.
func (f *follower) resetLocked() {
	f.resets++
	f.setRebaseLocked(nil)
	f.setCurrentLocked(nil)
	f.startAdvanceLocked()
}

func (f *follower) tick() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiters = slices.DeleteFunc(f.waiters, func(w *waiter) bool { return w.gone })
	f.updateFeedLocked()
	f.dropFoldedIfQuietLocked()
	if f.current != nil && f.current.state.IsFast() {
		f.startRebaseLocked() // It may have been put off until after the last record.
	}
}

// hasPeriodicWork is true of a feed, of folded packs, and of a replica that may report a [Need].
func (f *follower) hasPeriodicWork() bool {
	if f.unstoredRestore() > 0 {
		return true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	mayBeOverdue := f.set.isOverdue(f.current) || f.set.hasManyUnstored(f.current)
	return f.running || f.costly.Load() || f.packs.folded.Bytes() > 0 || mayBeOverdue
}

func (f *follower) drop() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.index.Stop()
	f.unkeep()
	f.resetLocked()
	f.packs = f.packs.relist(f.Files, new(wal.State), logged{})
	f.feed.update(false, false)
}
