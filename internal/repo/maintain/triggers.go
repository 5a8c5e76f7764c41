package maintain

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/jobs"
)

// Commits, replicas and forks wake a repository's scheduler here. Operators do in request.go, and the sweep in visit.go.

const (
	// maxSchedulers bounds those that commits bring about. The other repositories ask again with their next commit.
	maxSchedulers = 4096

	// A replica stands in for a primary that has got nowhere in roundGap, and standInGap for each replica before it.
	standInGap = 3 * time.Second

	// Deletions and restores wait for a checkpoint once there have been maxUnstoredEntries
	// of them since the last, or they have left maxUnstoredRefs in every replica's memory.
	maxUnstoredEntries = 16
	maxUnstoredRefs    = 1 << 16
	// A repository that changes at least once per busyGap is busy enough for its primary to be writing checkpoints.
	busyGap = roundGap / dueEntries
)

// OnCommit is called for each swap that this server wins. It does not block, and
// keeps no state unless the index shows that work is due.
func (s *Service) OnCommit(repo wal.Repo, head commit.Head, added commit.Added) {
	b := backlogOf(head.Index)
	b.packBytes = added.PackBytes
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.schedulers[repo] != nil || (b.due() && len(s.schedulers) < maxSchedulers) {
		_, _ = s.wakeLocked(repo, func(u *scheduler) { u.committed(b, added) })
	}
}

// OnUnprepared is called when reads lack derived files. The first-ranked server has them made.
func (s *Service) OnUnprepared(repo wal.Repo) {
	if !s.config.OwnMachine {
		s.orderFirst(order{Repo: repo, Unprepared: true})
	}
}

// hastenRound is [fork.Upkeep.HastenRound].
func (s *Service) hastenRound(repo wal.Repo) {
	o := order{Repo: repo, Hurry: true}
	_, _ = s.begin(cluster.Member{}, o)
	s.orderFirst(o)
}

// meetNeeds passes on what would free the replicas' memory. A command does no upkeep for its reads.
func (s *Service) meetNeeds() {
	for need := range s.config.Replicas.Needs(s.ctx) {
		switch need := need.(type) {
		case replica.Overdue:
			_ = s.wake(need.Repo, func(u *scheduler) {
				if need.Refusing || u.isCommitter() || !s.config.OwnMachine {
					u.overdue(roundGap + time.Duration(need.Place)*standInGap)
				}
			})
		case replica.Crowded:
			s.CheckpointSoon(need.Repo, need.Position)
		case replica.Heavy:
			if !s.config.OwnMachine {
				s.CheckpointSoon(need.Repo, need.Position)
			}
		}
	}
}

// CheckpointSoon has a checkpoint written that includes a position, in the background. It is
// for an entry that is small in the log, but dear to replay.
func (s *Service) CheckpointSoon(repo wal.Repo, position wal.Position) {
	_, _ = s.wantCheckpoint(repo, position-1) // A later round makes up for a failure.
}

// wantCheckpoint returns the wait for the checkpoint at a position to be replaced. The callers on one server share it.
func (s *Service) wantCheckpoint(repo wal.Repo, after wal.Position) (a *awaited, err error) {
	isNew := false
	err = s.wake(repo, func(u *scheduler) {
		if isNew = u.awaited == nil; isNew {
			u.awaited = &awaited{after: after, since: u.now, done: make(chan struct{})}
		}
		a = u.awaited
	})
	if isNew {
		s.hastenRound(repo)
	}
	return a, err
}

// AwaitRoom comes before a deletion or a restore. Each of those voids the checkpoint that is
// being written, and gives the next one more to do, so a stream of them would keep all out.
func (s *Service) AwaitRoom(ctx context.Context, c *access.Caller) error {
	return c.WithSnapshot(ctx, c.Read, nil, func(snap *replica.Snapshot) error {
		checkpoint := snap.Head.Index.Checkpoint.Position
		entries, refs := 0, 0
		for i, d := range snap.Log.Recoverable {
			if d.Position > checkpoint {
				entries++
				refs += snap.DeletedRefs[i].Changes.Changes()
			}
		}
		for _, e := range snap.Events() {
			if e.Position > checkpoint && e.Kind == wal.EventRestore {
				entries++
				refs += len(e.Updates)
			}
		}
		if entries < maxUnstoredEntries && refs < maxUnstoredRefs {
			return nil
		}
		return cmp.Or(jobs.Definite(s.awaitCheckpoint(ctx, snap.Repo, checkpoint)), errOvertaken)
	})
}

// awaitCheckpoint returns once the checkpoint at a position has been replaced. It gives up if the work
// is still waiting for a slot after maxQueueWait. That keeps its place, so a later try gains from it.
func (s *Service) awaitCheckpoint(ctx context.Context, repo wal.Repo, after wal.Position) error {
	a, err := s.wantCheckpoint(repo, after)
	cost.Of(ctx).Pause()
	ctx, stop := bucket.Wait(ctx, s.config.Bucket) // In an outage, each round that is ahead takes seconds to fail.
	defer stop()
	ctx, stopTrials := s.config.Replicas.WhileWritable(ctx, repo)
	defer stopTrials()
	defer bucket.SpendIfFailed(ctx, s.config.Bucket, time.Now())
	for isQueued := false; err == nil; {
		if isQueued {
			return fmt.Errorf("other folds and sweeps are ahead of its checkpoint: %w", cost.ErrBusy)
		}
		select {
		case <-a.done:
			return a.err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.ctx.Done():
		case <-time.After(maxQueueWait):
		}
		err = s.wake(repo, func(u *scheduler) { isQueued = u.waiting(jobAwaitedRound) != nil })
	}
	return err
}
