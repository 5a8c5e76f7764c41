package replica

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/confirm"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// RecentAge is the greatest age of a head that [Replica.RecentHead] returns.
	RecentAge = time.Second
	// Only a busy log gets sharedReplayPositions ahead of its checkpoint.
	sharedReplayPositions = 128
)

// ErrUnconfirmed means that the bucket did not say what the present state is.
var ErrUnconfirmed = bucket.ErrUnavailable

// A Confirmation is a read of the index that was sent after [Replica.BeginConfirm] was called.
type Confirmation struct {
	replica *Replica
	read    *confirm.Read
	begun   time.Time
}

// BeginConfirm starts a read of the index, for a caller who has other work to do meanwhile.
func (r *Replica) BeginConfirm() *Confirmation {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := &Confirmation{replica: r, read: r.index.Next(), begun: time.Now()}
	return c
}

// Age returns the time since the confirmation was begun.
func (c *Confirmation) Age() time.Duration { return time.Since(c.begun) }

// Head waits for the index that was read.
func (c *Confirmation) Head(ctx context.Context) (commit.Head, error) {
	return c.read.Head(ctx)
}

// Snapshot returns a snapshot that has every push that was acknowledged, by any
// server, before the confirmation was begun. The caller must Release it.
func (c *Confirmation) Snapshot(ctx context.Context) (*Snapshot, error) {
	r, begun := c.replica, time.Now()
	head, err := c.Head(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { r.set.metrics.confirmSeconds.Observe(time.Since(begun).Seconds()) }()
	snapshot, err := r.reach(ctx, head)
	for err == nil && !snapshot.Head.Within(head) {
		// News has overtaken the read. Either it is newer, or it is late and of a log that
		// a restore has abandoned. A read that is sent now will tell.
		var later *Snapshot
		if head, err = r.ConfirmHead(ctx); err == nil {
			later, err = r.reach(ctx, head)
		}
		if err == nil && snapshot.Head.Within(head) && later.Continues(snapshot.State) {
			later.Release() // It may have overtaken this read in turn.
			break
		}
		snapshot.Release()
		snapshot = later
	}
	return snapshot, err
}

// Confirm returns a snapshot that has every push that was acknowledged, by any
// server, before the call. The caller must Release it.
func (r *Replica) Confirm(ctx context.Context) (*Snapshot, error) {
	return r.BeginConfirm().Snapshot(ctx)
}

// reach returns a snapshot of the log that head ends, at that position or later.
//
// After a restore, peers can still pass on heads of the abandoned log, which look
// newer than the bucket's. Another read shows that they are not there.
func (r *Replica) reach(ctx context.Context, head commit.Head) (*Snapshot, error) {
	for {
		snapshot, err := r.await(ctx, func(v *readState) bool {
			caughtUp, rolledBack := !head.After(v.head), head.After(r.head)
			return caughtUp || rolledBack
		})
		if err != nil || snapshot.Includes(head.Index.Fingerprint()) {
			return snapshot, err
		}
		snapshot.Release()
		head, err = r.ConfirmHead(ctx)
		if err != nil {
			return nil, err
		}
	}
}

// Recent returns a snapshot that was fresh a moment ago. It is for preparing an
// entry, which the log will judge in any case. The caller must Release it.
func (r *Replica) Recent(ctx context.Context) (*Snapshot, error) {
	head, err := r.RecentHead(ctx)
	if err != nil {
		return nil, err
	}
	return r.reach(ctx, head)
}

// RecentHead is Recent for a caller that needs only the index.
func (r *Replica) RecentHead(ctx context.Context) (commit.Head, error) {
	r.mu.Lock()
	head, recent := r.head, r.index.SinceAnswered() < RecentAge || time.Since(r.lastActivity) < RecentAge
	r.mu.Unlock()
	if recent {
		return head, nil
	}
	return r.ConfirmHead(ctx)
}

// LatelyConfirmedHead returns a head that has every change that is older than [RecentAge]. It is for
// an answer, which nothing will judge again. RecentHead also trusts slow reads and news, which can be older.
func (r *Replica) LatelyConfirmedHead(ctx context.Context) (commit.Head, error) {
	if r.index.SinceConfirmed() < RecentAge {
		return follower{r}.Latest(), nil
	}
	return r.ConfirmHead(ctx)
}

// ConfirmHead is Confirm for a caller that needs only the index.
func (r *Replica) ConfirmHead(ctx context.Context) (commit.Head, error) {
	return r.BeginConfirm().Head(ctx)
}

// ConfirmOptimistically begins a confirmation, and returns [Confirmation.Optimistically].
func (r *Replica) ConfirmOptimistically(ctx context.Context) (*Snapshot, Pending, error) {
	return r.BeginConfirm().Optimistically(ctx)
}

// Optimistically is Snapshot for a caller who has work to do meanwhile. In a busy
// repository it returns the present snapshot at once, and a function that waits
// for a confirmed one. Otherwise that function is nil, and the snapshot is
// confirmed. The caller must Release each.
func (c *Confirmation) Optimistically(ctx context.Context) (s *Snapshot, _ Pending, err error) {
	r := c.replica
	r.mu.Lock()
	if !r.busyLocked() {
		r.mu.Unlock()
		s, err = c.Snapshot(ctx)
		return s, nil, err
	}
	defer r.mu.Unlock()
	s = r.snapshotLocked()
	return s, func(sure bool) (*Snapshot, wal.Position, error) {
		head, err := c.Head(ctx)
		if err != nil {
			return nil, 0, err
		}
		var confirmed *Snapshot
		if sure {
			confirmed, err = c.Snapshot(ctx)
		} else {
			confirmed, err = r.reach(ctx, head)
		}
		return confirmed, head.Index.Position, err
	}, nil
}

// A Pending returns a confirmed snapshot, and the position that the log had
// when the caller began. The snapshot can be much later, if the caller's work was slow.
// Unless sure is set, it may have late entries of a log that a restore has abandoned, and no refusal may rest on it.
type Pending func(sure bool) (s *Snapshot, began wal.Position, err error)

// busyLocked reports whether the replica is following a stream of commits.
func (r *Replica) busyLocked() bool {
	return r.current != nil && !r.resting && r.heads >= busyHeads && time.Since(r.lastActivity) < RecentAge
}

// follower is a replica as the reader of its index sees it.
type follower struct{ replica *Replica }

func (f follower) Latest() commit.Head {
	f.replica.mu.Lock()
	defer f.replica.mu.Unlock()
	return f.replica.head
}

func (f follower) Confirmed(known, head commit.Head) {
	r := f.replica
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.doubted.Version == head.Version && r.doubted.After(head) {
		head = r.doubted // Nothing else will say that its carried record is durable.
	}
	if head.Version != known.Version && !head.After(known) {
		// Someone has put an older index back, or a peer has told of another store's. The bucket is the truth.
		r.set.watchdog.Challenge()
		r.head, r.rolledBack = head, true
		r.restartDivergedLocked()
		return
	}
	r.rolledBack = r.rolledBack && head.Index.Position <= known.Index.Position
	r.setHeadLocked(head)
}

// learnLocked takes in a head that comes from a swap or a peer, and so may be late.
func (r *Replica) learnLocked(head commit.Head) {
	switch {
	case r.rolledBack:
		r.doubted = head
	case r.head.Known() && head.After(r.head) && head.Index.Contradicts(r.head.Index):
		r.doubted = head
		r.index.Next() // One of the two logs is abandoned, and only the bucket can say which.
	default:
		r.setHeadLocked(head)
	}
}

// setHeadLocked has the replica advance to a head, if that is news.
func (r *Replica) setHeadLocked(head commit.Head) {
	// A head that is no news starts an advance too: the last one may have failed, or
	// no state was wanted when the head first came.
	defer r.startAdvanceLocked()
	if !head.After(r.head) {
		return
	}
	if r.head.Known() {
		r.noteActivityLocked()
	}
	r.head = head
	// Until it has a state, a replica cannot tell that the log is busy by watching it.
	if r.current == nil && head.Index.Position >= head.Index.Checkpoint.Position+sharedReplayPositions {
		r.busy.Store(true)
	}
}

// Hinted takes gossip that a repository has reached a position. It can cause a read of the
// index, and nothing else.
func (s *Set) Hinted(repo string, position uint64) {
	r := s.peek(wal.Repo(repo))
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	behind := r.current != nil && uint64(r.head.Index.Position) < position
	if behind && r.index.SinceSent() > RecentAge && time.Since(r.lastActivity) > RecentAge {
		r.index.Next()
	}
}
