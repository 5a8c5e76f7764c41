package maintain

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// Deletions and restores wait for a checkpoint once there have been maxUnstoredEntries
	// of them since the last, or they have left maxUnstoredRefs in every replica's memory.
	maxUnstoredEntries = 16
	maxUnstoredRefs    = 1 << 16
	// A repository that changes at least once per busyGap is busy enough for its primary to be writing checkpoints.
	busyGap = roundGap / dueEntries
)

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

// awaitCheckpoint returns once the checkpoint at a position has been replaced. The
// callers on one server share the work. A caller gives up if it is still waiting for a place after maxQueueWait.
// The work keeps its place, so a later try gains from it.
func (s *Service) awaitCheckpoint(ctx context.Context, repo wal.Repo, after wal.Position) error {
	done := s.awaitedRounds.DoChan(string(repo), func() (any, error) {
		j := s.newJob(repo, jobs.BackgroundAttempts, nil)
		defer j.Close()
		s.hastenRound(repo)
		if replaced, err := yieldToPrimary(s.ctx, j, after); replaced || err != nil {
			return nil, err
		}
		s.queuedRounds.Store(repo, true)
		begin := func() { s.queuedRounds.Delete(repo) }
		defer begin()
		return nil, guard.Run(func() error { return routine{j}.roundOnceBegun(s.ctx, begin) })
	})
	cost.Of(ctx).Pause()
	ctx, stop := bucket.Wait(ctx, s.config.Bucket) // In an outage, each round that is ahead takes seconds to fail.
	defer stop()
	for {
		select {
		case result := <-done:
			return result.Err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(maxQueueWait):
		}
		if _, queued := s.queuedRounds.Load(repo); queued {
			return fmt.Errorf("other folds and sweeps are ahead of its checkpoint: %w", cost.ErrBusy)
		}
	}
}

// yieldToPrimary waits for the next checkpoint of a repository that is taking
// pushes, and reports whether one came. Its primary writes one in any case. Extra
// ones would cost every replica a download.
func yieldToPrimary(ctx context.Context, j *job, after wal.Position) (replaced bool, err error) {
	var (
		seen    wal.Position
		changed time.Time
	)
	for begun := time.Now(); time.Since(begun) < 2*roundGap; {
		snap, err := j.Replica.Confirm(ctx)
		if err != nil {
			return false, err
		}
		snap.Release() // Only its facts are used.
		replaced = snap.Head.Index.Checkpoint.Position > after
		if replaced || (snap.Changed == seen && time.Since(changed) >= quietAfter(snap.State)) {
			return replaced, nil
		}
		if snap.Changed != seen {
			seen = snap.Changed
			changed = time.Now()
		}
		if !clock.Sleep(ctx, busyGap) {
			return false, ctx.Err()
		}
	}
	return false, nil
}

// quietAfter is how long a log must stand still to show that it is not busy. On a slow store a busy one
// moves only once for each swap, and another's checkpoint would wait behind those.
func quietAfter(s *wal.State) time.Duration {
	if s.Position-s.Timeline.Ago(2*urgentGap) >= dueEntries/2 {
		return urgentGap
	}
	return busyGap
}
