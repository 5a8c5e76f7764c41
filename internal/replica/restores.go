package replica

import (
	"context"
	"fmt"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

// maxRestoreClaim ends a claim whose checkpoint cannot be written, so that it does not stop other repositories for good.
const maxRestoreClaim = 5 * time.Minute

var errRestores = fmt.Errorf("other large restores of this owner's are waiting here: %w", cost.ErrBusy)

var errRestoreTooLarge = fmt.Errorf("the repository's last restore needs more than this server's --memory, "+
	"so it is served here once a larger server has written its checkpoint: %w", cost.ErrBusy)

// A restore of over anyServerBytes may be too large for another server. So whoever has applied it writes
// the checkpoint, if the server that took it has not done so in checkpointPatience.
const (
	anyServerBytes     = 256 << 20
	checkpointPatience = time.Minute
)

// restoreRoom is the memory for the changes of large restores. A request of a hundred bytes can change millions of a
// fork's refs, and every replica keeps those until a checkpoint. So a replica waits for room before it applies one.
type restoreRoom struct {
	// One restore of over capacity takes it all.
	capacity int64
	bytes    *semaphore.Weighted
	// needed is the sum of what the claims need, which can be more than they are given.
	needed atomic.Int64

	mu sync.Mutex
	// waiting has the owners that have a place in the queue for bytes. Each has one, so none delays another by much.
	waiting map[string]*restoreQueue
}

type restoreQueue struct {
	turn     *semaphore.Weighted
	replicas int
}

func newRestoreRoom(capacity int64) *restoreRoom {
	return &restoreRoom{capacity: capacity, bytes: semaphore.NewWeighted(capacity), waiting: map[string]*restoreQueue{}}
}

func (m *restoreRoom) acquire(ctx context.Context, repo wal.Repo, bytes int64) error {
	if m.bytes.TryAcquire(bytes) {
		return nil
	}
	owner := path.Dir(string(repo))
	m.mu.Lock()
	q := m.waiting[owner]
	if q == nil {
		q = &restoreQueue{turn: semaphore.NewWeighted(1)}
		m.waiting[owner] = q
	}
	q.replicas++
	m.mu.Unlock()
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		q.replicas--
		if q.replicas == 0 {
			delete(m.waiting, owner)
		}
	}()
	if err := q.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer q.turn.Release(1)
	return m.bytes.Acquire(ctx, bytes)
}

// isAwaited reports whether any replica is waiting, and whether one of the repository's owner is.
func (m *restoreRoom) isAwaited(repo wal.Repo) (byAny, byOwner bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.waiting) > 0, m.waiting[path.Dir(string(repo))] != nil
}

// MaxRestoreBytes is the most memory that a restore which this server takes may need. One that another has logged may need all.
func (s *Snapshot) MaxRestoreBytes() int64 { return s.replica.set.config.MemoryBytes / 8 * 5 }

// A restoreClaim is a replica's part of the room, for its restores from first to last.
type restoreClaim struct {
	mu            sync.Mutex
	bytes, needed int64
	first, last   wal.Position
	granted       time.Time
}

// RestoringBytes is about the memory that the replicas keep of large restores, until their checkpoints.
func (s *Set) RestoringBytes() int64 { return s.restores.needed.Load() }

func (c *restoreClaim) setNeededLocked(room *restoreRoom, bytes int64) {
	room.needed.Add(bytes - c.needed)
	c.needed = bytes
}

// claimForRestore is only called by the goroutine that advances the replica.
func (f *Files) claimForRestore(ctx context.Context, at wal.Position, bytes int64) error {
	if bytes > f.set.config.MemoryBytes {
		return errRestoreTooLarge
	}
	room, c := f.set.restores, &f.restoring
	c.mu.Lock()
	had, first, needed := c.bytes, at, c.needed+bytes
	if had > 0 {
		first = min(c.first, at)
	}
	if had == room.capacity {
		c.first, c.last = first, at
		c.setNeededLocked(room, needed)
		c.mu.Unlock()
		return nil
	}
	// It waits with nothing, or two that each had half would wait for ever.
	room.bytes.Release(had)
	c.bytes = 0
	c.setNeededLocked(room, 0)
	c.mu.Unlock()
	bytes = min(had+bytes, room.capacity)
	if err := room.acquire(ctx, f.repo, bytes); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes, c.first, c.last, c.granted = bytes, first, at, time.Now()
	c.setNeededLocked(room, needed)
	return nil
}

// settleRestoresLocked ends the claim if the read state does not need it, and otherwise returns
// the position that a checkpoint must reach. No step may be under way.
func (f *follower) settleRestoresLocked() (unstored wal.Position) {
	c := &f.restoring
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytes == 0 {
		return 0
	}
	if v := f.current; v != nil && v.state.Position >= c.first && v.state.Base < c.last && time.Since(c.granted) < maxRestoreClaim {
		return min(c.last, v.state.Position)
	}
	f.set.restores.bytes.Release(c.bytes)
	c.bytes = 0
	c.setNeededLocked(f.set.restores, 0)
	return 0
}

// isCheckpointAwaited reports whether a replica here needs the claim's room, or one elsewhere may be unable to apply its restores.
func (f *Files) isCheckpointAwaited() bool {
	room, c := f.set.restores, &f.restoring
	awaited, _ := room.isAwaited(f.repo)
	c.mu.Lock()
	defer c.mu.Unlock()
	return awaited || (c.bytes >= min(room.capacity, anyServerBytes) && time.Since(c.granted) > checkpointPatience)
}

// unstoredRestore returns the position that a checkpoint must reach to end the claim, or zero.
func (f *follower) unstoredRestore() wal.Position {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.running {
		return f.settleRestoresLocked()
	}
	// In a busy repository a step is always under way.
	c := &f.restoring
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.current != nil && c.bytes > 0 && f.current.state.Position >= c.last {
		return c.last
	}
	return 0
}
