package maintain

import (
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// Closing a generation makes the pushes in flight start again, so it is
	// done closingsPerWindow times in a retention window, within these bounds.
	closingsPerWindow = 24
	minClosingGap     = time.Minute
	maxClosingGap     = time.Hour
	// It is also done when a repository falls quiet, if one in closingShare of its bytes is of that generation.
	closingShare = 32

	// sweepGrace lets a replica that is a moment behind read what has just been
	// superseded. One that misses it starts again from a newer state.
	sweepGrace = 15 * time.Second
)

// A routine is the work for which nobody asks. schedule.go says when each part is done.
type routine struct{ *job }

// round is the light work. The checkpoint is worth having even with no fold.
func (r routine) round(ctx context.Context) error { return r.roundOnceBegun(ctx, func() {}) }

// roundOnceBegun calls begin when it has its place in the lane.
func (r routine) roundOnceBegun(ctx context.Context, begin func()) error {
	// A replica that waits for room for a restore must not take the lane from the checkpoint that makes room.
	if snap, err := r.Replica.Recent(ctx); err == nil {
		snap.Release()
	}
	return r.lanes.light.run(ctx, r.Repo, func() error {
		begin()
		return errors.Join(r.Step(ctx, jobs.TaskFold, merger(r).fold), r.Checkpoint(ctx))
	})
}

// staysQuiet watches the log for a gap, and reports whether it grew too little for a round.
func (r routine) staysQuiet(ctx context.Context) (bool, error) {
	before, err := r.position(ctx)
	if err != nil || !clock.Sleep(ctx, roundGap) {
		return false, err
	}
	after, err := r.position(ctx)
	return err == nil && after < before+dueEntries, err
}

// position reads how far the log has come.
func (r routine) position(ctx context.Context) (wal.Position, error) {
	head, err := r.Replica.ConfirmHead(ctx)
	if err != nil {
		return 0, err
	}
	return head.Index.Position, nil
}

// heavyWork follows a round. Collection comes first, so that garbage is not merged.
func (r routine) heavyWork(ctx context.Context) error {
	return r.heavyThenSweep(ctx, func(ctx context.Context) (*sweepPlan, error) {
		plan, err := r.collectIfDue(ctx)
		return plan, errors.Join(err, merger(r).mergeAll(ctx, false), r.derive(ctx, false))
	})
}

// snapshotWork follows a round of a large repository, beside the heavy work, which can take minutes. While the
// snapshot pack is stale each depth-1 clone costs three times as much, and so would starve leisurely work.
func (r routine) snapshotWork(ctx context.Context) error {
	return r.lanes.snapshots.run(ctx, r.Repo, func() error {
		return r.Step(ctx, jobs.TaskDerive, func(ctx context.Context, snap *replica.Snapshot) error {
			if snap.Life != wal.Alive {
				return nil
			}
			return r.updateSnapshotPack(ctx, snap, false)
		})
	})
}

// quietWork is done once, when a repository that had rounds needs no more.
func (r routine) quietWork(ctx context.Context) error {
	errFold := r.foldLeftovers(ctx)
	return errors.Join(errFold, r.heavyThenSweep(ctx, func(ctx context.Context) (plan *sweepPlan, err error) {
		if err = merger(r).mergeAll(ctx, true); err == nil {
			plan, err = r.closeIfChanged(ctx)
		}
		return plan, errors.Join(err, derive.DropBad(ctx, r.Job, derive.SeemsSound), r.derive(ctx, true))
	}))
}

// foldLeftovers runs a round if the loose packs alone call for one. Those that were pushed
// during the last fold lie before its checkpoint, so no backlog counts them.
func (r routine) foldLeftovers(ctx context.Context) error {
	var left backlog
	err := r.Confirmed(ctx, func(_ context.Context, snap *replica.Snapshot) error {
		for _, p := range snap.Packs {
			if p.Loose() {
				left.entries++
				left.packBytes += p.Link.Size
			}
		}
		return nil
	})
	if !left.due() {
		return err
	}
	return r.round(ctx)
}

// heavyThenSweep does work in the heavy lane, and after a grace carries out its plan, if it has one.
func (r routine) heavyThenSweep(ctx context.Context, work func(context.Context) (*sweepPlan, error)) error {
	var plan *sweepPlan
	err := r.runOnBudget(ctx, 0, func(ctx context.Context) (err error) {
		plan, err = work(ctx)
		return err
	})
	if plan == nil || !clock.Sleep(ctx, sweepGrace-time.Since(plan.made)) {
		return err
	}
	return errors.Join(err, r.lanes.light.run(ctx, r.Repo, func() error { return plan.sweep(ctx) }))
}

// closeIfChanged closes the generation if enough of the repository was written in it, and returns what may then
// be swept. An idle repository would otherwise keep the records and packs that those replaced until the sweep of them all.
func (r routine) closeIfChanged(ctx context.Context) (*sweepPlan, error) {
	closed := false
	err := r.Step(ctx, jobs.TaskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		var young int64
		for _, p := range snap.Packs {
			if g, ours := r.Repo.GenerationOf(p.Link.Key); ours && g == snap.Generation {
				young += p.Link.Size
			}
		}
		if closed = snap.Bytes() > duePackBytes && young*closingShare >= snap.Bytes(); !closed {
			return nil
		}
		return r.Propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}})
	})
	if err != nil || !closed {
		return nil, err
	}
	if err := r.Checkpoint(ctx); err != nil {
		return nil, err
	}
	return planSweep(ctx, r.job)
}

// collectIfDue closes the generation if it has been open long enough, with a
// collection if one is worthwhile, and returns what may then be swept.
func (r routine) collectIfDue(ctx context.Context) (*sweepPlan, error) {
	c := collector{job: r.job}
	if err := r.Step(ctx, jobs.TaskRescue, c.drop); err != nil {
		return nil, err
	}
	closed := false
	err := r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		r.snapshotFirst(ctx, snap, false, snap.Packs)
		gap := min(max(r.config.Retain/closingsPerWindow, minClosingGap), maxClosingGap)
		if snap.Life != wal.Alive || snap.Timeline.Ago(gap) < max(snap.Closed, snap.Born) {
			return nil
		}
		if err := c.readRetention(ctx); err != nil {
			return err
		}
		noted, err := c.notedDates(ctx, snap.State)
		if err != nil {
			return err
		}
		if len(noted) > 0 { // While the state can still tell that they are of its log.
			if err := c.logDates(ctx, snap.State, noted); err != nil {
				return err
			}
		}
		if c.now, err = c.clock.Read(ctx); err != nil {
			return err
		}
		heeding, err := c.heedingAnswers(ctx)
		if err != nil {
			return err
		}
		c = heeding.sparingUnmarked()
		err = c.collectYoung(ctx, snap)
		closed = err == nil
		return err
	})
	if !closed {
		return nil, err
	}
	if err := r.Step(ctx, jobs.TaskRescue, c.drop); err != nil {
		return nil, err
	}
	errOther := c.expire(ctx, routineHolders)
	plan, err := planSweep(ctx, r.job)
	return plan, errors.Join(err, errOther)
}
