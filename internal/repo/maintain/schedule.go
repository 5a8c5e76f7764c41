package maintain

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// A round is a fold and a checkpoint. One is due when a cold start would
	// replay dueEntries or dueBytes. It waits for roundGap since the last, or
	// for urgentGap if there are urgentEntries or urgentBytes, which every replica
	// holds in memory.
	dueEntries = 64
	dueBytes   = 1 << 20
	// One is also due after an import, which is few entries but needs derived files.
	duePackBytes  = 2 << 20
	urgentEntries = 4096
	urgentBytes   = 32 << 20
	roundGap      = 10 * time.Second
	urgentGap     = time.Second
	// A fork waits for the next round, so a repository that has forks gets more.
	forkedRoundGap = 4 * time.Second

	// A repository of largeTreeBytes may have a tree that is dear to clone.
	largeTreeBytes = 64 << 20

	// maxWorkers bounds the repositories that have a goroutine. The others ask
	// again with their next commit.
	maxWorkers = 4096
)

// A backlog is what lies after a checkpoint.
type backlog struct {
	checkpoint, entries wal.Position
	// packBytes is of the packs that lie outside the records, as far as this server has seen.
	bytes, packBytes int64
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

func (b backlog) position() wal.Position { return b.checkpoint + b.entries }

func (b backlog) due() bool {
	return b.entries >= dueEntries || b.bytes >= dueBytes || b.packBytes >= duePackBytes
}

func (b backlog) urgent() bool { return b.entries >= urgentEntries || b.bytes >= urgentBytes }

// overdue means that no server has led for long enough to run a round, so any may.
func (b backlog) overdue() bool { return b.entries >= 4*urgentEntries || b.bytes >= 2*urgentBytes }

// A worker is the state of the goroutine of a repository that has work due.
type worker struct {
	backlog         backlog // guarded by Service.mu
	pace            pace    // likewise
	committed       chan struct{}
	heavyRunning    atomic.Bool
	snapshotRunning atomic.Bool
	// crowded says that the replica has too much unfolded for the next round to wait, whatever the backlog shows.
	crowded atomic.Bool
	// forked says that this server has committed a hold since its last round began.
	forked atomic.Bool
	// gap belongs to the goroutine.
	gap time.Duration
}

// OnCommit is called for each swap that this server wins. It does not block, and
// keeps no state unless the index shows that work is due.
func (s *Service) OnCommit(repo wal.Repo, head commit.Head, added commit.Added) {
	b := backlogOf(head.Index)
	b.packBytes = added.PackBytes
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
		b.bytes = max(b.bytes, t.backlog.bytes+added.RecordBytes)
		b.packBytes += t.backlog.packBytes
	}
	t.backlog = b
	if added.Hold {
		t.forked.Store(true)
	}
	s.notePaceLocked(repo, &t.pace, b.position())
	select {
	case t.committed <- struct{}{}:
	default:
	}
}

// CheckpointSoon has a checkpoint written that includes a position, in the background. It is
// for an entry that is small in the log, but dear to replay.
func (s *Service) CheckpointSoon(repo wal.Repo, position wal.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		s.work.Go(func() { _ = s.roundForForks(s.ctx, repo, position-1) }) // A later round makes up for a failure.
	}
}

// OnUnprepared is called when reads lack derived files.
func (s *Service) OnUnprepared(repo wal.Repo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	busy := s.workers[repo] != nil
	work := func(r routine, ctx context.Context) error {
		if busy { // Its rounds will make whatever the log does not name.
			return derive.DropBad(ctx, r.Job, derive.SeemsSound)
		}
		if small, err := derive.IsTooSmall(ctx, r.Job); small || err != nil {
			return err
		}
		// A server that has just started has no worker, however busy the repository is.
		if quiet, err := r.staysQuiet(ctx); !quiet {
			return err
		}
		return r.quietWork(ctx)
	}
	s.work.Go(func() { s.background(repo, work) })
}

func (s *Service) runWorker(repo wal.Repo, t *worker) {
	for !s.retire(repo, t) {
		if wanted, urgent := s.takeCommit(repo, t); urgent || (wanted && s.staysPrimary(repo, t)) {
			s.runRounds(repo, t)
		}
	}
}

// staysPrimary waits a moment if far more is due than this server can have committed. It has
// then just taken over, perhaps for one swap, and its fold would only repeat the primary's.
func (s *Service) staysPrimary(repo wal.Repo, t *worker) bool {
	if s.lastBacklog(t).entries < 2*dueEntries {
		return true
	}
	if !clock.Sleep(s.ctx, urgentGap) {
		return false
	}
	_, replaced := s.readProgress(repo, t)
	return !replaced
}

// readProgress returns the log's position, or zero if it cannot be read, and whether another server has
// committed enough for a round since this one last did. A server is told only of its own commits.
func (s *Service) readProgress(repo wal.Repo, t *worker) (at wal.Position, replaced bool) {
	s.background(repo, func(r routine, ctx context.Context) (err error) {
		at, err = r.position(ctx)
		return err
	})
	isAhead := func() bool { return at >= s.lastBacklog(t).position()+dueEntries }
	if isAhead() {
		clock.Sleep(s.ctx, urgentGap) // The read may have seen a swap of this server's that is not yet answered.
	}
	return at, isAhead()
}

// runRounds returns once the repository is quiet, or has another primary.
func (s *Service) runRounds(repo wal.Repo, t *worker) {
	for wanted := true; s.ctx.Err() == nil; {
		if wanted {
			s.startRound(repo, t)
		}
		before := s.lastBacklog(t).position()
		wanted = s.awaitRound(repo, t)
		switch after, replaced := s.readProgress(repo, t); {
		case replaced: // The new primary has the rounds now, and the quiet work after them.
		case wanted, after >= before+dueEntries:
			continue
		case after > 0: // A log that cannot be read is not known to be quiet.
			s.work.Go(func() { s.background(repo, routine.quietWork) })
		}
		return
	}
}

// startRound runs a round, and leaves the heavy work running.
func (s *Service) startRound(repo wal.Repo, t *worker) {
	var large bool
	t.forked.Store(false)
	defer t.crowded.Store(false)
	s.inTurns(repo, true, func(r routine, ctx context.Context) error {
		r.Admit = func(_ context.Context, snap *replica.Snapshot) error {
			t.gap, large = roundGap, snap.Bytes() > largeTreeBytes
			if len(snap.Holds) > 0 {
				t.gap = forkedRoundGap
			}
			return nil
		}
		return r.round(ctx)
	})
	if large && t.snapshotRunning.CompareAndSwap(false, true) {
		s.work.Go(func() {
			defer t.snapshotRunning.Store(false)
			s.inTurns(repo, true, routine.snapshotWork)
		})
	}
	if t.heavyRunning.CompareAndSwap(false, true) {
		s.work.Go(func() {
			defer t.heavyRunning.Store(false)
			s.background(repo, routine.heavyWork)
		})
	}
}

// lastBacklog returns what this server's latest swap left.
func (s *Service) lastBacklog(t *worker) backlog {
	s.mu.Lock()
	defer s.mu.Unlock()
	return t.backlog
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
	b := s.lastBacklog(t)
	wanted = b.due() && (b.overdue() || s.config.Replicas.Leading(repo))
	return wanted, wanted && (b.urgent() || t.crowded.Load())
}

// awaitRound waits out the gap between rounds, and reports whether a commit
// during it asked for another.
func (s *Service) awaitRound(repo wal.Repo, t *worker) (wanted bool) {
	if _, hurried := s.hurried.Load(repo); !hurried && !clock.Sleep(s.ctx, urgentGap) {
		return false
	}
	gap, forkedGap := time.After(t.gap-urgentGap), time.After(forkedRoundGap-urgentGap)
	for urgent := false; !urgent; {
		var forkWaits <-chan time.Time
		if wanted && t.forked.Load() {
			forkWaits = forkedGap
		}
		select {
		case <-forkWaits:
			return true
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
func (s *Service) background(repo wal.Repo, work func(routine, context.Context) error) {
	s.inTurns(repo, false, work)
}

// inTurns is background, for work that may be urgent: it has to keep up with the pushes.
func (s *Service) inTurns(repo wal.Repo, urgent bool, work func(routine, context.Context) error) {
	j := s.newJob(repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	j.Unasked = true
	ctx := s.ctx
	if s.config.TakeTurns != nil {
		ctx = s.config.TakeTurns(ctx, urgent)
		defer cost.Of(ctx).Pause()
	}
	if err := work(routine{j}, ctx); err != nil && s.ctx.Err() == nil {
		s.config.Log.Warn("maintenance failed and will be tried again later", "repo", repo, "error", err)
	}
}
