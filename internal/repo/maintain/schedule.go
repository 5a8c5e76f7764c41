package maintain

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A round is a fold and a checkpoint. One is due when a cold start would
	// replay dueEntries or dueBytes. It waits for roundGap since the last, or
	// for urgentGap if there are urgentEntries or urgentBytes, which every replica
	// holds in memory.
	dueEntries    = 64
	dueBytes      = 1 << 20
	urgentEntries = 4096
	urgentBytes   = 32 << 20
	roundGap      = 10 * time.Second
	urgentGap     = time.Second
	// A fork waits for the next round, so a repository that has forks gets more.
	forkedRoundGap = 4 * time.Second

	// maxWorkers bounds the repositories that have a goroutine. The others ask
	// again with their next commit.
	maxWorkers = 4096

	// Closing a generation makes the pushes in flight start again, so it is
	// done closingsPerWindow times in a retention window, within these bounds.
	closingsPerWindow = 24
	minClosingGap     = time.Minute
	maxClosingGap     = time.Hour

	// sweepGrace lets a replica that is a moment behind read what has just been
	// superseded. One that misses it starts again from a newer state.
	sweepGrace = 15 * time.Second
)

// A backlog is what lies after a checkpoint.
type backlog struct {
	checkpoint, entries wal.Position
	bytes               int64
}

// backlogOf counts only the bytes of the records that the index itself lists.
func backlogOf(ix *wal.Index) backlog {
	b := backlog{checkpoint: ix.Checkpoint.Position, entries: ix.Position - ix.Checkpoint.Position}
	at := ix.Position
	for _, record := range slices.Backward(ix.Tail) {
		if at <= b.checkpoint {
			break
		}
		at, b.bytes = at-wal.Position(record.Entries), b.bytes+record.Size
	}
	return b
}

func (b backlog) due() bool    { return b.entries >= dueEntries || b.bytes >= dueBytes }
func (b backlog) urgent() bool { return b.entries >= urgentEntries || b.bytes >= urgentBytes }

// overdue means that no server has led for long enough to run a round, so any may.
func (b backlog) overdue() bool { return b.entries >= 4*urgentEntries || b.bytes >= 2*urgentBytes }

// A worker is the state of the goroutine of a repository that has work due.
type worker struct {
	backlog      backlog // guarded by Service.mu
	committed    chan struct{}
	heavyRunning atomic.Bool
	// gap belongs to the goroutine.
	gap time.Duration
}

// OnCommit is called for each swap that this server wins. It does not block, and
// keeps no state unless the index shows that work is due.
func (s *Service) OnCommit(repo wal.Repo, head commit.Head, recordBytes int64) {
	b := backlogOf(head.Index)
	s.mu.Lock()
	defer s.mu.Unlock()
	t, running := s.workers[repo]
	if !running {
		if !b.due() || len(s.workers) >= maxWorkers || s.ctx.Err() != nil {
			return
		}
		t = &worker{committed: make(chan struct{}, 1), gap: roundGap}
		s.workers[repo] = t
		s.work.Go(func() { s.runWorker(repo, t) })
	}
	if b.checkpoint == t.backlog.checkpoint {
		b.bytes = max(b.bytes, t.backlog.bytes+recordBytes)
	}
	t.backlog = b
	select {
	case t.committed <- struct{}{}:
	default:
	}
}

// runWorker runs rounds until a whole gap passes in which none is asked for.
func (s *Service) runWorker(repo wal.Repo, t *worker) {
	for !s.retire(repo, t) {
		for wanted, _ := s.takeCommit(repo, t); wanted; wanted = s.awaitRound(repo, t) {
			s.background(repo, func(ctx context.Context, j *job) error {
				defer func() { t.gap = j.roundGap() }()
				return s.light.run(ctx, func() error { return j.round(ctx) })
			})
			if t.heavyRunning.CompareAndSwap(false, true) {
				s.work.Go(func() {
					defer t.heavyRunning.Store(false)
					s.background(repo, func(ctx context.Context, j *job) error { return j.heavyWork(ctx) })
				})
			}
		}
	}
}

// retire forgets a repository, unless a commit is waiting to be looked at.
func (s *Service) retire(repo wal.Repo, t *worker) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(t.committed) > 0 && s.ctx.Err() == nil {
		return false
	}
	delete(s.workers, repo)
	return true
}

// takeCommit says what the latest commit asks of this server.
func (s *Service) takeCommit(repo wal.Repo, t *worker) (wanted, urgent bool) {
	select {
	case <-t.committed:
	default:
	}
	s.mu.Lock()
	b := t.backlog
	s.mu.Unlock()
	wanted = b.due() && (b.overdue() || s.config.Replicas.Leading(repo))
	return wanted, wanted && b.urgent()
}

// awaitRound waits out the gap between rounds, and reports whether a commit
// during it asked for another.
func (s *Service) awaitRound(repo wal.Repo, t *worker) (wanted bool) {
	if !clock.Sleep(s.ctx, urgentGap) {
		return false
	}
	gap := time.After(t.gap - urgentGap)
	for urgent := false; !urgent; {
		select {
		case <-t.committed:
			wanted, urgent = s.takeCommit(repo, t)
		case <-gap:
			return wanted
		case <-s.ctx.Done():
			return false
		}
	}
	return true
}

// background does work for which nobody waits. What fails is due again later.
func (s *Service) background(repo wal.Repo, work func(context.Context, *job) error) {
	j := s.newJob(repo, backgroundAttempts, func(string) {})
	defer j.close()
	if err := work(bucket.InBackground(s.ctx), j); err != nil && s.ctx.Err() == nil {
		s.config.Log.Warn("maintenance failed and will be tried again later", "repo", repo, "error", err)
	}
}

// round is the light work. The checkpoint is worth having even with no fold.
func (j *job) round(ctx context.Context) error {
	return errors.Join(j.step(ctx, taskFold, j.fold), j.checkpoint(ctx))
}

func (j *job) roundGap() time.Duration {
	if j.forked {
		return forkedRoundGap
	}
	return roundGap
}

// heavyWork is the heavy work. Collection comes first, so that garbage is not merged.
func (j *job) heavyWork(ctx context.Context) error {
	var plan *sweepPlan
	err := j.inHeavyLane(ctx, j.repo, func() (err error) {
		plan, err = j.collectIfDue(ctx)
		return errors.Join(err, j.mergeAll(ctx))
	})
	if plan == nil {
		return err
	}
	if !clock.Sleep(ctx, sweepGrace-time.Since(plan.made)) {
		return ctx.Err()
	}
	return errors.Join(err, j.light.run(ctx, func() error { return j.sweep(ctx, plan) }))
}

// collectIfDue closes the generation if it has been open long enough, with a
// collection if one is worthwhile, and returns what may then be swept.
func (j *job) collectIfDue(ctx context.Context) (*sweepPlan, error) {
	if err := j.step(ctx, taskRescue, j.drop); err != nil {
		return nil, err
	}
	var now time.Time
	closed := false
	err := j.step(ctx, taskCollect, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		now = time.Unix(snap.Timeline.Latest.Unix, 0)
		gap := min(max(j.config.Retain/closingsPerWindow, minClosingGap), maxClosingGap)
		if snap.Life != wal.Alive || snap.Timeline.Reached(now.Add(-gap)) < max(snap.Closed, snap.Born) {
			return nil
		}
		if err = j.revokeAbandoned(ctx, snap.State, now); err == nil {
			err = j.collectYoung(ctx, snap, j.horizon(snap.State, now))
		}
		closed = err == nil
		return err
	})
	if !closed {
		return nil, err
	}
	if err := j.step(ctx, taskRescue, j.drop); err != nil {
		return nil, err
	}
	errOther := errors.Join(j.expireBranches(ctx, now), j.releaseHolds(ctx, routineHolders))
	plan, err := j.planSweep(ctx)
	return plan, errors.Join(err, errOther)
}
