package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// readGap is the least time between two reads of one index that are in
	// flight together. It bounds their rate, and what sharing adds to a wait.
	readGap = 3 * time.Millisecond
	// More than eagerReads unanswered reads mean that the store has stalled, and each
	// takes one of its connections. The gap then doubles with every read, up to
	// maxGapDoublings times.
	eagerReads      = 12
	maxGapDoublings = 7
	// A busy repository often swaps busyLead times during one read of its index.
	busyLead = 2
	// RecentAge is the greatest age of a head that [Replica.RecentHead] returns.
	RecentAge = time.Second
)

// ErrUnconfirmed means that the bucket did not say what the present state is.
var ErrUnconfirmed = bucket.ErrUnavailable

// confirming is the reads of the index that requests are waiting for.
//
// A request may only rely on a read that is sent after it arrives. A read that
// is already in flight may have been answered just before a push that the client
// knows of. So requests share the next read, never the present one.
type confirming struct {
	// next has not been sent. It is nil if nobody is waiting for it.
	next *indexRead
	// sent is in flight, oldest first.
	sent      []*indexRead
	lastSent  time.Time
	confirmed time.Time
	// rolledBack says that the log has not grown since an older index was put back.
	// Until it does, a head of the abandoned log would pass for a later one.
	rolledBack bool
	// seen is the latest head whose modification time is known. Entries carry it into the
	// log as a time mark, from which retention is counted.
	seen   commit.Head
	seenAt time.Time
}

type indexRead struct {
	done chan struct{}
	head commit.Head
	err  error
}

// Confirm returns a snapshot that has every push that was acknowledged, by any
// server, before the call. The caller must Release it.
func (r *Replica) Confirm(ctx context.Context) (*Snapshot, error) {
	begun := time.Now()
	lead := r.usualLead() // Taken first, since late news would make a quiet replica look busy.
	head, err := r.ConfirmHead(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { r.set.metrics.confirmSeconds.Observe(time.Since(begun).Seconds()) }()
	snapshot, err := r.reach(ctx, head)
	if err != nil || snapshot.Head.Index.Swaps <= head.Index.Swaps+lead {
		return snapshot, err
	}
	// News has overtaken the read. Either it is newer, or it is late and of a log that
	// a restore has abandoned. A read that is sent now will tell.
	snapshot.Release()
	head, err = r.ConfirmHead(ctx)
	if err != nil {
		return nil, err
	}
	return r.reach(ctx, head)
}

// usualLead returns how many swaps are expected to land while a read is on its way.
func (r *Replica) usualLead() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.busyLocked() {
		return busyLead
	}
	return 0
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
	head, recent := r.head, time.Since(r.confirmed) < RecentAge || time.Since(r.lastActivity) < RecentAge
	r.mu.Unlock()
	if recent {
		return head, nil
	}
	return r.ConfirmHead(ctx)
}

// ConfirmHead is Confirm for a caller that needs only the index.
func (r *Replica) ConfirmHead(ctx context.Context) (commit.Head, error) {
	r.mu.Lock()
	read := r.nextReadLocked()
	r.mu.Unlock()
	return r.awaitRead(ctx, read)
}

// ConfirmOptimistically is Confirm for a caller who has work to do meanwhile. In a busy
// repository it returns the present snapshot at once, and a function that waits
// for a confirmed one. Otherwise that function is nil, and the snapshot is
// confirmed. The caller must Release each.
//
// An unconfirmed snapshot waits for a pack only once it has been confirmed, since
// without storage that pack may never come.
func (r *Replica) ConfirmOptimistically(ctx context.Context) (s *Snapshot, confirm Confirmation, err error) {
	r.mu.Lock()
	if !r.busyLocked() {
		r.mu.Unlock()
		s, err = r.Confirm(ctx)
		return s, nil, err
	}
	defer r.mu.Unlock()
	s = r.snapshotLocked()
	s.confirmation = r.nextReadLocked()
	return s, func() (*Snapshot, wal.Position, error) {
		head, err := r.awaitRead(ctx, s.confirmation)
		if err != nil {
			return nil, 0, err
		}
		confirmed, err := r.reach(ctx, head)
		return confirmed, head.Index.Position, err
	}, nil
}

// A Confirmation returns a confirmed snapshot, and the position that the log had
// when the caller began. The snapshot can be much later, if the caller's work was slow.
type Confirmation func() (s *Snapshot, began wal.Position, err error)

// busyLocked reports whether the replica is following a stream of commits.
func (r *Replica) busyLocked() bool {
	return r.current != nil && r.heads >= busyHeads && time.Since(r.lastActivity) < RecentAge
}

func (r *Replica) awaitRead(ctx context.Context, read *indexRead) (commit.Head, error) {
	select {
	case <-read.done:
		return read.head, read.err
	case <-ctx.Done():
		return commit.Head{}, ctx.Err()
	case <-r.ctx.Done():
		return commit.Head{}, r.ctx.Err()
	}
}

// nextReadLocked returns a read that has not yet been sent.
func (r *Replica) nextReadLocked() *indexRead {
	if r.next != nil {
		return r.next
	}
	read := &indexRead{done: make(chan struct{})}
	wait := r.gapBeforeReadLocked()
	r.next = read
	r.spawnLocked(func() {
		wait()
		r.send(read)
	})
	return read
}

// gapBeforeReadLocked returns how to wait until a read may be sent.
func (r *Replica) gapBeforeReadLocked() (wait func()) {
	if len(r.sent) == 0 {
		return func() {}
	}
	since, oldest := time.Since(r.lastSent), r.sent[0]
	if len(r.sent) <= eagerReads {
		return func() { time.Sleep(readGap - since) }
	}
	gap := readGap << min(len(r.sent)-eagerReads, maxGapDoublings)
	return func() {
		select {
		case <-time.After(gap - since):
		case <-oldest.done:
		}
	}
}

func (r *Replica) send(read *indexRead) {
	r.mu.Lock()
	r.next, r.sent, r.lastSent = nil, append(r.sent, read), time.Now()
	known, condition := r.head, r.head
	dated := r.seen.Known() && r.seen.Index.Fingerprint() == known.Index.Fingerprint()
	if known.Known() && !dated && time.Since(r.seenAt) > RecentAge {
		// Only a full answer has a time, and the next swap will erase it.
		condition, r.seenAt = commit.Head{}, time.Now()
	}
	r.mu.Unlock()

	head, err := commit.ReadHead(r.ctx, r.set.config.Bucket, r.repo, condition)

	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.Index(r.sent, read)
	switch {
	case i < 0: // A later read has answered for this one.
	case err != nil:
		read.err = err
		if !errors.Is(err, wal.ErrFormat) && !errors.Is(err, ErrUnconfirmed) {
			read.err = fmt.Errorf("%w: %w", ErrUnconfirmed, err)
		}
		close(read.done)
		r.sent = slices.Delete(r.sent, i, i+1)
	default:
		r.applyIndexReadLocked(known, head)
		// This read was sent after all that came before it, so it serves their
		// requests too. One slow read thus delays nobody on a busy server.
		for _, earlier := range r.sent[:i+1] {
			earlier.head = head
			close(earlier.done)
		}
		r.sent = slices.Delete(r.sent, 0, i+1)
	}
}

// applyIndexReadLocked takes in the answer to a read that was sent when known was the
// latest head.
func (r *Replica) applyIndexReadLocked(known, head commit.Head) {
	r.confirmed = time.Now()
	if !head.Modified.IsZero() && head.Version != r.seen.Version {
		r.seen, r.seenAt = head, r.confirmed
	}
	if head.Version != known.Version && !head.After(known) {
		// Someone has put an older index back. The bucket is the truth.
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
	case r.head.Known() && head.After(r.head) && head.Index.Contradicts(r.head.Index):
		r.nextReadLocked() // One of the two logs is abandoned, and only the bucket can say which.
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
	if behind && time.Since(r.lastSent) > RecentAge && time.Since(r.lastActivity) > RecentAge {
		r.nextReadLocked()
	}
}
