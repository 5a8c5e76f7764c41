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
	// For stayConfirmedTime after a request that needed such a head, a busy log's index is read whenever the last read is reconfirmAge old.
	stayConfirmedTime = 5 * time.Second
	reconfirmAge      = RecentAge * 3 / 4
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
	return &Confirmation{replica: r, read: r.log.index.Next(), begun: time.Now()}
}

// BeginConfirmPatiently is BeginConfirm with [confirm.Reader.NextPatiently].
func (r *Replica) BeginConfirmPatiently() *Confirmation {
	return &Confirmation{replica: r, read: r.log.index.NextPatiently(), begun: time.Now()}
}

// BeginConfirmPresuming is BeginConfirm with [confirm.Reader.NextPresuming].
func (r *Replica) BeginConfirmPresuming() *Confirmation {
	return &Confirmation{replica: r, read: r.log.index.NextPresuming(), begun: time.Now()}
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
	for err == nil && !snapshot.Head.Within(head) && !r.isBorneOut(snapshot) {
		// News has overtaken the read. Either it is newer, or it is of a log that
		// the bucket does not have, as from a peer on another store. A read that is sent now will tell.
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

// isBorneOut reports whether the latest read has found a snapshot's log. The news that overtakes a read is often a later read's.
func (r *Replica) isBorneOut(s *Snapshot) bool {
	head := r.log.index.LastConfirmed()
	return head.Known() && s.Head.Within(head) && head.Index.Includes(s.Fingerprint())
}

// Confirm returns a snapshot that has every push that was acknowledged, by any
// server, before the call. The caller must Release it.
func (r *Replica) Confirm(ctx context.Context) (*Snapshot, error) {
	return r.BeginConfirm().Snapshot(ctx)
}

// reach returns a snapshot of the log that head ends, at that position or later.
//
// A peer on another store can pass on heads that look
// newer than the bucket's. Another read shows that they are not there.
func (r *Replica) reach(ctx context.Context, head commit.Head) (*Snapshot, error) {
	for {
		snapshot, err := r.await(ctx, func(p progress) bool {
			caughtUp, wasMisled := !head.After(p.current.head), head.After(p.head)
			return caughtUp || wasMisled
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
	answered := r.log.index.SinceAnswered() < RecentAge // It is asked first, so that the head has what that read found.
	if p := r.log.observe(); answered || time.Since(p.lastActivity) < RecentAge {
		return p.head, nil
	}
	return r.ConfirmHead(ctx)
}

// LatelyConfirmedHead returns a head that has every change that is older than [RecentAge]. It is for
// an answer, which nothing will judge again. RecentHead also trusts slow reads and news, which can be older.
func (r *Replica) LatelyConfirmedHead(ctx context.Context) (commit.Head, error) {
	r.log.latelyAsked.Store(new(time.Now()))
	if r.log.index.SinceConfirmed() < RecentAge {
		return r.log.Latest(), nil
	}
	return r.ConfirmHead(ctx)
}

// stayConfirmed is called on news of the log. Each Git command begins with a call of [Replica.LatelyConfirmedHead],
// and a server of a large fleet gets so few that one in four would wait for a read.
func (f *follower) stayConfirmed() {
	if asked := f.latelyAsked.Load(); asked != nil && time.Since(*asked) < stayConfirmedTime && f.busy.Load() && f.index.SinceSent() > reconfirmAge {
		f.index.Refresh()
	}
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
	v := r.log.presentIfBusy()
	if v == nil {
		s, err = c.Snapshot(ctx)
		return s, nil, err
	}
	return r.snapshotOf(v), func(sure bool) (*Snapshot, wal.Position, error) {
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

// Hinted takes gossip that a repository has reached a position. It can cause a read of the
// index, and nothing else.
func (s *Set) Hinted(repo string, position uint64) {
	r := s.peek(wal.Repo(repo))
	if r == nil || r.log.isResting() {
		return
	}
	p := r.log.observe()
	behind := p.current != nil && uint64(p.head.Index.Position) < position
	if behind && r.log.index.SinceSent() > RecentAge && time.Since(p.lastActivity) > RecentAge {
		r.log.index.Next()
	}
}
