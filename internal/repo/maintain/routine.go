package maintain

import (
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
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

	costlySealGap = 10 * time.Minute
)

// A routine is the work for which nobody asks. [Next] says when each part is done.
type routine struct{ *job }

// round folds, and writes a checkpoint, which is worth having even with no fold.
func (r routine) round(ctx context.Context) error {
	return errors.Join(r.Step(ctx, jobs.TaskFold, merger(r).fold), r.Checkpoint(ctx))
}

// roundOnceBegun queues a round, and calls begin when that has its turn.
func (r routine) roundOnceBegun(ctx context.Context, begin func()) error {
	r.awaitReplica(ctx)
	return r.queue.Run(ctx, r.entry(r.Repo, jobs.TaskFold), func() error {
		begin()
		return r.round(ctx)
	})
}

// awaitReplica comes before a job takes a slot. A replica that waits for room
// for a restore must not take one from the checkpoint that makes room.
func (r routine) awaitReplica(ctx context.Context) {
	if snap, err := r.Replica.Recent(ctx); err == nil {
		snap.Release()
	}
}

// foldLeftovers runs a round if the loose packs alone call for one. The last fold may have
// failed, and they may lie before a checkpoint, where no backlog counts them.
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

// sealUnlessCostly leaves out the seals that soon follow one that was too costly. Each would use up a budget for nothing.
func (r routine) sealUnlessCostly(ctx context.Context) error {
	for repo, at := range r.costlySeals.Range {
		if time.Since(at.(time.Time)) >= costlySealGap {
			r.costlySeals.Delete(repo)
		}
	}
	if _, wasCostly := r.costlySeals.Load(r.Repo); wasCostly {
		return nil
	}
	err := r.seal(ctx)
	if errors.Is(err, rewrite.ErrCostly) {
		r.costlySeals.Store(r.Repo, time.Now())
	}
	return err
}

// closeIfChanged closes the generation if enough of the repository was written in it, and returns what may then
// be swept. An idle repository would otherwise keep the records and packs that those replaced until the sweep of them all.
//
// A repository that often falls quiet never has a generation open for long enough to be collected. So that is done here, once it is overdue.
func (r routine) closeIfChanged(ctx context.Context) (*sweepPlan, error) {
	closed, isOverdue := false, false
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
		horizon := snap.Timeline.Ago(r.config.Retain + r.closingGap())
		isOverdue = horizon > snap.Expired && expiresEnough(snap.State, horizon)
		return r.Propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}})
	})
	if err != nil || !closed {
		return nil, err
	}
	var errCollect error
	if isOverdue {
		_, errCollect = r.collectAfter(ctx, 0)
	}
	if err := r.Checkpoint(ctx); err != nil {
		return nil, err
	}
	plan, err := planSweep(ctx, r.job)
	return plan, errors.Join(err, errCollect)
}

func (r routine) closingGap() time.Duration {
	return min(max(r.config.Retain/closingsPerWindow, minClosingGap), maxClosingGap)
}

// collectIfDue closes the generation if it has been open long enough, with a
// collection if one is worthwhile, and returns what may then be swept.
func (r routine) collectIfDue(ctx context.Context) (*sweepPlan, error) {
	return r.collectAfter(ctx, r.closingGap())
}

func (r routine) collectAfter(ctx context.Context, gap time.Duration) (*sweepPlan, error) {
	c := collector{job: r.job}
	if err := r.Step(ctx, jobs.TaskRescue, c.drop); err != nil {
		return nil, err
	}
	var (
		closed, withholds bool
		errInherited      error
	)
	err := r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive || (gap > 0 && snap.Timeline.Ago(gap) < max(snap.Closed, snap.Born)) {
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
		if withholds = c.isWorthwhile(snap.State) && mayWithhold(&snap.Facts); withholds {
			c.inherited, errInherited = c.droppedByAncestors(ctx)
			c.withholdExpired(ctx)
			err = c.Step(ctx, jobs.TaskCollect, c.collectYoung)
		} else {
			err = c.collectYoung(ctx, snap)
		}
		closed = err == nil
		return err
	})
	if !closed {
		return nil, err
	}
	if err := r.Step(ctx, jobs.TaskRescue, c.drop); err != nil {
		return nil, err
	}
	if withholds {
		c.unwithheld(errors.Join(errInherited, c.withholdLFS(ctx)))
	}
	errOther := errors.Join(c.expire(ctx), r.Forks.Release(ctx, r.Job, false))
	plan, err := planSweep(ctx, r.job)
	return plan, errors.Join(err, errOther)
}
