package maintain

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// do does a job that [Next] has chosen, and for which nobody has brought the work.
func (r *run) do(ctx context.Context) error {
	u := r.scheduler
	queued := func(task jobs.Task, work func(context.Context, routine) error) error {
		return r.queued(ctx, task, work)
	}
	switch r.job {
	case jobAwaitedRound:
		j := u.newJob(u.repo, jobs.BackgroundAttempts, nil)
		defer j.Close()
		return routine{j}.roundOnceBegun(ctx, r.begin)

	case jobRound:
		patience := roundGap / 2 // Its checkpoint does not wait longer for the fold.
		if r.isUrgent {
			patience = urgentGap
		}
		u.orderPrimary(ctx, r.order, patience)
	case jobCheckpoint:
		return queued(jobs.TaskCheckpoint, func(ctx context.Context, j routine) error { return j.Checkpoint(ctx) })
	case jobQuiet:
		u.orderPrimary(ctx, order{Quiet: true}, 0)
		u.releaseDeputy()
	case jobResign:
		if deputy := u.releaseDeputy(); deputy != (cluster.Member{}) {
			return u.call(ctx, deputy, order{Repo: u.repo, Stop: true})
		}

	case jobLook:
		v := u.look(ctx, r.since)
		r.note(func(s *state) { s.saw(v) })
	case jobStandIn:
		u.config.Log.Warn("the primary is not folding, perhaps because its disk is full, so this server does", "repo", u.repo)
		return u.obey(ctx, cluster.Member{}, order{Repo: u.repo}, roundGap)
	case jobCheckDerived:
		return u.unasked(ctx, u.repo, false, r.checkDerived)

	case jobFold:
		return queued(jobs.TaskFold, func(ctx context.Context, j routine) error { return j.Step(ctx, jobs.TaskFold, merger(j).fold) })
	case jobLeftovers:
		return queued(jobs.TaskFold, func(ctx context.Context, j routine) error { return j.foldLeftovers(ctx) })
	case jobSnapshot:
		return queued(jobs.TaskSnapshot, func(ctx context.Context, j routine) error { return derive.SnapshotPack(ctx, j.Job, r.order.Quiet) })
	case jobSeal:
		if u.needsNoSegments() {
			return nil // It must not wait for a slot behind a large import.
		}
		return queued(jobs.TaskSeal, func(ctx context.Context, j routine) error { return j.sealUnlessCostly(ctx) })
	case jobCollect:
		return queued(jobs.TaskCollect, r.collect)
	case jobGraph:
		return queued(jobs.TaskDerive, func(ctx context.Context, j routine) error {
			j.graphFirst(ctx)
			return nil
		})
	case jobMerge:
		return queued(jobs.TaskMerge, r.merge)
	case jobDerive:
		return queued(jobs.TaskDerive, func(ctx context.Context, j routine) error { return j.derive(ctx, false) })
	case jobClose:
		return queued(jobs.TaskCollect, func(ctx context.Context, j routine) error {
			plan, err := j.closeIfChanged(ctx)
			r.noteCollected(j, plan)
			return err
		})
	case jobDeriveAll:
		return queued(jobs.TaskDerive, func(ctx context.Context, j routine) error {
			return errors.Join(derive.DropBad(ctx, j.Job, derive.SeemsSound), j.derive(ctx, true))
		})
	case jobSweep:
		return queued(jobs.TaskSweep, func(ctx context.Context, j routine) error { // If it fails, the next plan has the same keys.
			j.retain = r.plan.retain
			r.plan.job = j.job
			return r.plan.sweep(ctx)
		})
	}
	return nil
}

func (u *scheduler) look(ctx context.Context, at time.Time) sight {
	replica := u.config.Replicas.Open(u.repo)
	defer replica.Close()
	snap, err := replica.Confirm(ctx)
	if err != nil {
		return sight{at: at, err: err}
	}
	defer snap.Release()
	v := sight{at: at, unstored: backlogOf(snap.Head.Index), changed: snap.Changed, stillAfter: busyGap}
	if i := slices.IndexFunc(snap.Packs, (*wal.Pack).Loose); i >= 0 {
		v.oldestLoose = snap.Packs[i].Link.Name()
	}
	// On a slow store a busy log moves only once for each swap, and another's checkpoint would wait behind those.
	if snap.Position-snap.Timeline.Ago(2*urgentGap) >= dueEntries/2 {
		v.stillAfter = urgentGap
	}
	return v
}

func (u *scheduler) needsNoSegments() bool {
	r := u.config.Replicas.Open(u.repo)
	defer r.Close()
	_, s := r.Latest()
	return s != nil && !u.maySeal(s, r.Format())
}

// checkDerived drops the derived files that are bad. The jobs that follow rounds, or quiet, make those that the log does not name.
func (r *run) checkDerived(ctx context.Context, j routine) error {
	if small, err := derive.IsTooSmall(ctx, j.Job); small || err != nil {
		return err
	}
	err := derive.DropBad(ctx, j.Job, derive.SeemsSound)
	if head, _ := j.Replica.Latest(); head.Index != nil {
		r.note(func(s *state) { s.lacksDerived(head.Index.Position) })
	}
	return err
}

func (r *run) collect(ctx context.Context, j routine) error {
	plan, err := j.collectIfDue(ctx)
	r.noteCollected(j, plan)
	return errors.Join(err, j.recordSubmodules(ctx, plan != nil))
}

func (r *run) noteCollected(j routine, plan *sweepPlan) {
	hadPacks := j.unreserve()
	r.note(func(s *state) {
		s.planned(plan)
		if hadPacks {
			s.primary.packsChanged = s.stamp()
		}
	})
}

// merge does one. Once it has its packs, another job can look among the rest.
func (r *run) merge(ctx context.Context, j routine) error {
	outcome, err := merger(j).mergeNext(ctx, r.order.Quiet, func() {
		r.note(func(s *state) { s.primary.packsChanged = s.stamp() })
	})
	r.note(func(s *state) { s.merged(outcome, err, r.order.Quiet) })
	return err
}

// queued does work once it has a slot for a task.
func (r *run) queued(ctx context.Context, task jobs.Task, work func(context.Context, routine) error) error {
	u := r.scheduler
	entry := u.entry(u.repo, task)
	isLong := entry.Pool == &u.pools.merges || entry.Pool == &u.pools.collections
	return u.unasked(ctx, u.repo, !isLong && task != jobs.TaskSweep, func(ctx context.Context, j routine) error {
		j.awaitReplica(ctx)
		return u.queue.Run(ctx, entry, func() error {
			r.begin()
			j.fast = r.order.Fast
			if isLong {
				return j.onBudget(ctx, 0, func(ctx context.Context) error { return work(ctx, j) })
			}
			return work(ctx, j)
		})
	})
}

// unasked does work at once, as a job that others may abandon. What fails is due again later.
func (s *Service) unasked(ctx context.Context, repo wal.Repo, urgent bool, work func(context.Context, routine) error) error {
	j := s.newJob(repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	defer j.unreserve()
	j.Unasked = true
	j.Urgent = urgent
	ctx, j.abandon = context.WithCancel(ctx)
	defer j.abandon()
	ctx = j.WithTurns(ctx)
	defer cost.Of(ctx).Pause()
	err := guard.Run(func() error { return work(ctx, routine{j}) })
	if err != nil && ctx.Err() == nil {
		s.config.Log.Warn("maintenance failed and will be tried again later", "repo", repo, "error", err)
	}
	return cmp.Or(ctx.Err(), err)
}
