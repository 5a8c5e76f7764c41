package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/verify"
)

// requestedPasses bounds how often a requested collection looks again at what it had to rescue.
const requestedPasses = 3

// ErrGarbageKept means that a collection did all else, but some objects that no retained ref reaches can still be fetched.
var ErrGarbageKept = errors.New("the collection is incomplete")

// heldByClone is one of [Report.HeldBack].
const heldByClone = "a clone is still being sent; wait for it, or add --break-clones"

// Options adjust [Service.GC].
type Options struct {
	// DryRun reports what there is to collect, and writes nothing.
	DryRun bool
	// BreakClones collects as if no answer were being sent. Otherwise any reader can put that off, by reading slowly.
	BreakClones bool
}

// A Report says what [Service.GC] did, or would do.
type Report struct {
	Repo   wal.Repo `json:"repo"`
	DryRun bool     `json:"dry_run"`
	// Position, Oldest, Packs and PackBytes describe the repository afterwards.
	Position  wal.Position `json:"position"`
	Oldest    wal.Position `json:"oldest_position"`
	Packs     int          `json:"packs"`
	PackBytes int64        `json:"pack_bytes"`
	// Purged says that a deleted repository was removed for good.
	Purged bool `json:"purged"`
	// Garbage is the stored objects that no retained ref reached.
	GarbageObjects int   `json:"garbage_objects"`
	GarbageBytes   int64 `json:"garbage_bytes"`
	WrittenBytes   int64 `json:"written_bytes"`
	// In a dry run these count only what is superseded or abandoned already.
	DeletedKeys    int   `json:"deleted_keys"`
	DeletedBytes   int64 `json:"deleted_bytes"`
	AbortedUploads int   `json:"aborted_uploads"`
	// HeldBack says what keeps objects whose window has passed, and how to be rid of them. It is empty if nothing may.
	HeldBack []string `json:"held_back,omitempty"`
}

func (r *Report) addGarbage(v *survey, goes func(n int) bool) {
	for n := v.first; n < len(v.Dead); n++ {
		if goes(n) {
			r.GarbageObjects += v.Dead[n]
			r.GarbageBytes += v.garbageBytes(n)
		}
	}
}

// GC repacks and collects a repository now, and returns once all that may be
// deleted is. It tells progress of each step, in a line for a person.
//
// It is safe on any server, but belongs on the primary: elsewhere the primary's
// merges can overtake a long collection, which then starts again.
//
// Requests with the same options share the next run that begins. One whose run does not begin soon gets [ErrQueued].
func (s *Service) GC(ctx context.Context, repo wal.Repo, o Options, progress func(string)) (Report, error) {
	return s.GCAskedAt(ctx, repo, o, time.Now(), progress)
}

// GCAskedAt is [Service.GC] for a request that arrived earlier. It may leave what has expired since.
func (s *Service) GCAskedAt(ctx context.Context, repo wal.Repo, o Options, at time.Time, progress func(string)) (Report, error) {
	r := s.config.Replicas.Open(repo)
	defer r.Close()
	if head, err := r.ConfirmHead(ctx); err != nil || head.Index.Unused() {
		return Report{}, cmp.Or(err, jobs.ErrNoRepository)
	}
	return s.shareRun(ctx, runKey{repo, o}, at, progress)
}

// planRequested is the part of a requested collection that needs a slot. A dry run has no plan.
func planRequested(ctx context.Context, j *job, o Options) (*sweepPlan, error) {
	j.report.DryRun, j.thorough, j.breaksClones = o.DryRun, true, o.BreakClones
	if o.DryRun {
		return nil, collector{job: j}.dryRun(ctx)
	}
	return planGCMakingRoom(ctx, j)
}

// finishRequested is the rest.
func finishRequested(ctx context.Context, j *job, plan *sweepPlan) (err error) {
	if plan != nil {
		err = plan.sweep(ctx)
	}
	if err == nil {
		err = j.Confirmed(ctx, j.report.describe)
	}
	if err == nil && j.untidy != nil {
		err = fmt.Errorf("the sweep is done, but the repack is not: %w", j.untidy)
	}
	if err == nil && j.keptGarbage > 0 {
		err = fmt.Errorf("%w: %d unreachable objects can still be fetched, since the deltas on them are too costly for a server to make again; "+
			"to remove them, run: kedge repo gc %s --bucket URL", ErrGarbageKept, j.keptGarbage, j.Repo)
	}
	return err
}

// planGC runs every step in order, up to the sweep. That may have to wait, and so is done outside the queue.
func planGC(ctx context.Context, j *job) (*sweepPlan, error) {
	defer j.unreserve()
	c, err := newCollector(ctx, j)
	if err != nil {
		return nil, err
	}
	_, earlier := j.Replica.Latest()
	if err := c.expire(ctx); err != nil {
		return nil, err
	}
	purged, err := c.purge(ctx)
	if err == nil && !purged {
		err = c.collectAll(ctx)
	}
	if _, seen := j.Replica.Latest(); err == nil && (seen == nil || seen.LFS.Partial) {
		err = j.Step(ctx, jobs.TaskCollect, j.CompleteLFS)
	}
	if err == nil {
		err = j.recordSubmodules(ctx, true)
	}
	if err != nil {
		return nil, err
	}
	j.Progressf("Writing a checkpoint")
	if err := j.Checkpoint(ctx); err != nil {
		return nil, err
	}
	if j.mustWithholdAgain { // No sweep passes over a log that has an entry after its checkpoint.
		if err := c.LogEntry(ctx, jobs.TaskExpire, func(*wal.State) *wal.Entry { return &wal.Entry{Condemn: &wal.Condemn{}} }); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(j.Forks.Leave(ctx, j.Job, earlier), j.Forks.Release(ctx, j.Job, j.thorough)); err != nil {
		return nil, err
	}
	plan, err := planSweep(ctx, j)
	if err != nil {
		return nil, err
	}
	plan.now = c.storeTime
	return plan, nil
}

// purge removes a repository that can no longer be undeleted, or
// whose creation never completed.
func (c collector) purge(ctx context.Context) (purged bool, err error) {
	var proposedAt wal.Position
	err = c.Step(ctx, jobs.TaskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		// An accepted purge forgets its own verdict, so only the state can tell.
		purged = proposedAt > 0 && snap.Log.Purged > proposedAt
		if purged || snap.Life == wal.Alive || snap.Changed > c.horizon(snap.State) || hasDeletionIn(snap.State, c.unreadDeletions(snap.State), snap.Position) {
			return nil
		}
		look, err := c.trail().KeepDeleted(ctx, snap, 0, snap.Position)
		if err != nil {
			return err
		}
		proposedAt = snap.Position
		purge := &wal.Purge{Deleted: snap.Changed, ExpiredKeys: c.olderThan(snap.State, wal.KeyLifetime)}
		_, err = c.Submit(ctx, snap.State, wal.Entry{Purge: purge})
		return cmp.Or(look(ctx), err, errOvertaken)
	})
	c.report.Purged = purged
	return purged, err
}

// collectAll leaves no garbage in the log, and closes the generation of all
// that it has replaced.
func (c collector) collectAll(ctx context.Context) error {
	var errInherited error
	c.inherited, errInherited = c.droppedByAncestors(ctx)
	collected, err := c.collectOnce(ctx)
	// A push that lands meanwhile can rest on garbage that no ref reaches, which the rescue then keeps. A rival can stage some.
	for pass := 1; err == nil && c.thorough && c.mayHaveMissed && c.keptGarbage == 0; pass++ {
		if pass == requestedPasses {
			c.report.HeldBack = append(c.report.HeldBack, "pushes or another collection have kept saving objects that no ref reached; collect again")
			break
		}
		collected, err = c.collectOnce(ctx)
	}
	if c.thorough && c.keptForPurge {
		c.report.HeldBack = append(c.report.HeldBack, heldByPurge)
	}
	if err == nil && c.thorough {
		err = errors.Join(c.Step(ctx, jobs.TaskCollect, c.noteKeptGarbage), c.Step(ctx, jobs.TaskCollect, c.noteEarlierGarbage))
	}
	if err != nil {
		return err
	}
	c.report.HeldBack = append(c.report.HeldBack, c.unwithheld(errors.Join(errInherited, c.withholdLFS(ctx)))...)
	if err := c.tidy(ctx); err != nil {
		return err
	}
	return c.LogEntry(ctx, jobs.TaskExpire, func(*wal.State) *wal.Entry { return &wal.Entry{Condemn: &wal.Condemn{Collected: collected}} })
}

// collectOnce drops the garbage that one survey finds. Its result is zero unless no other can be left.
func (c collector) collectOnce(ctx context.Context) (collected wal.Collected, err error) {
	if err := c.Step(ctx, jobs.TaskFold, merger{c.job}.fold); err != nil {
		return collected, err
	}
	_ = c.seal(ctx) // It spares the marking and the graphs much of their work, and is tried again afterwards.
	c.graphFirst(ctx)
	unwithheld := c.withholdExpired(ctx)
	var known []string // The packs that a survey has seen, or has made of live objects alone.
	err = c.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Collecting() {
			return cmp.Or(c.drop(ctx, snap), errOvertaken)
		}
		if err := c.reserve(ctx, snap.State, snap.Position); err != nil {
			return err
		}
		horizon := c.horizon(snap.State)
		collected = wal.Collected{Position: snap.Position, Horizon: horizon}
		c.mayHaveMissed = false
		c.noteHeldBack(ctx, snap.State)
		c.report.HeldBack = append(c.report.HeldBack, unwithheld...)
		clean, err := c.countClean(ctx, snap.State, horizon)
		if err != nil {
			return err
		}
		if !c.thorough && c.waitsForLevel(snap.State) {
			collected = wal.Collected{}
			return nil
		}
		if clean == len(snap.Packs) {
			return c.expireAt(ctx, snap, nil, horizon)
		}
		v, err := c.survey(ctx, snap, clean, horizon)
		if err != nil {
			return err
		}
		if len(snap.Mergeable()) < len(snap.Packs) {
			collected = wal.Collected{}
		}
		chosen, err := v.chooseAnyGarbage(ctx, c.thorough)
		if err != nil {
			return err
		}
		err = c.condemn(ctx, v, chosen)
		known, c.mayHaveMissed = wal.PackNames(slices.Concat(snap.Packs, v.staged)), slices.Contains(chosen, true)
		return err
	})
	if err != nil {
		return collected, err
	}
	// Any other pack may have garbage: a rescue, or what a rival with an earlier horizon has staged. A new segment has only what the branch has reached.
	isUnknown := func(p *wal.Pack) bool { return known != nil && !slices.Contains(known, p.Link.Name()) }
	var intruded bool
	err = c.Step(ctx, jobs.TaskRescue, func(ctx context.Context, snap *replica.Snapshot) error {
		if condemned := snap.Condemned(); len(condemned) > 0 && slices.ContainsFunc(snap.Packs[snap.SealedPacks():slices.Index(snap.Packs, condemned[len(condemned)-1])], isUnknown) {
			intruded = true
		}
		return c.drop(ctx, snap)
	})
	if err != nil {
		return collected, err
	}
	err = c.Step(ctx, jobs.TaskRescue, func(_ context.Context, snap *replica.Snapshot) error {
		if intruded || slices.ContainsFunc(snap.Packs[snap.SealedPacks():], func(p *wal.Pack) bool {
			return p.Repacked && p.Newest <= collected.Position && isUnknown(p)
		}) {
			collected, c.mayHaveMissed = wal.Collected{}, true
		}
		return nil
	})
	return collected, err
}

// noteKeptGarbage follows the collection of a deleted repository. That is kept with the packs that it had, whatever has been dropped since.
func (c collector) noteKeptGarbage(ctx context.Context, snap *replica.Snapshot) error {
	if _, kept := snap.Log.FindDeleted(snap.Log.Deleted); !kept || snap.Life != wal.Deleted {
		return nil
	}
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return err
	}
	had, err := snap.ObjectsAtDeletion(ctx)
	if err == nil && had > jobs.CountObjects(files) {
		c.report.HeldBack = append(c.report.HeldBack,
			"the deleted repository is kept with its garbage for as long as it can be undeleted; if it is undeleted, collect it again")
	}
	return err
}

// noteEarlierGarbage does the same for the name's earlier repositories. Their events are not read, so any object that
// their last refs do not reach counts, unless nothing in them can have expired.
func (c collector) noteEarlierGarbage(ctx context.Context, snap *replica.Snapshot) error {
	due := c.due(snap.State)
	for i, d := range snap.Log.Recoverable {
		isNew := d.Fork.Ancestors[0].Born > due && len(d.Fork.Ancestors) == 1
		// One whose own window has passed is kept for a clone, of which noteHeldBack has told.
		if isNew || d.Position <= c.dueDeletions(snap.State) || (snap.Life == wal.Deleted && d.Position == snap.Log.Deleted) {
			continue
		}
		c.Progressf("Marking in the repository that was deleted at position %d", d.Position)
		isClean := false
		err := snap.WithDeleted(ctx, i, func(files []*pack.File, last *refs.Map) error {
			list := c.listToMark(files, d.Fork.Ancestors[0].LFS, snap.Log.Banned)
			v, err := prune.NewSurvey(ctx, list, 0, git.ID{}, func(yield func(git.ID, error) bool) {
				for ref, err := range last.Scan("", "") {
					if !yield(ref.ID, err) {
						return
					}
				}
			})
			isClean = err == nil && !slices.ContainsFunc(v.Dead, func(dead int) bool { return dead > 0 })
			return err
		})
		if err != nil && !loss.Is(err) && !errors.Is(err, pack.ErrGone) { // Its damage must not keep the present one from being collected.
			return err
		}
		if !isClean {
			c.report.HeldBack = append(c.report.HeldBack, fmt.Sprintf("the repository that was deleted at position %d is kept with its garbage "+
				"for as long as it can be undeleted; collect again then", d.Position))
			break
		}
	}
	return nil
}

// noteHeldBack tells whoever asked for the collection, perhaps to be rid of a secret, what stretches the window over a deletion or a forced push.
func (c collector) noteHeldBack(ctx context.Context, s *wal.State) {
	c.report.HeldBack = nil
	if !c.thorough {
		return
	}
	due := c.due(s)
	if hasDeletionIn(s, c.dueDeletions(s), c.expectedDeletions) || c.lastDiscard(ctx, s, due, min(c.expected, s.Changed)) > due {
		c.report.HeldBack = append(c.report.HeldBack, heldByTicks)
	}
	keepsDeleted := c.answering > 0 && hasDeletionIn(s, 0, c.dueDeletions(s))
	if keepsDeleted || (c.horizon(s) < due && c.lastDiscard(ctx, s, c.horizon(s), due) > 0) {
		c.report.HeldBack = append(c.report.HeldBack, heldByClone)
	}
}

// mendEmptyDeltas rewrites each pack in which an earlier version stored what Git cannot read.
func (c collector) mendEmptyDeltas(ctx context.Context, snap *replica.Snapshot) error {
	if snap.Collecting() {
		return nil
	}
	packs := snap.Mergeable()
	files, err := snap.Files(ctx, packs)
	for i := 0; i < len(files) && err == nil; i++ {
		var has bool
		if has, err = verify.HasEmptyDelta(files[i]); has {
			err = merger{c.job}.merge(ctx, snap, &repack{inputs: packs[i : i+1]})
		}
	}
	return err
}

// countClean returns how many of the first packs are known to have no garbage: those that the last full
// collection left, unless a change has expired since that may have made something unreachable.
func (c collector) countClean(ctx context.Context, s *wal.State, horizon wal.Position) (int, error) {
	last := s.Collected
	// The sweep leaves garbage in a fork's borrowed packs, and a merge can then copy it into any of its own.
	if last.Position < max(s.Born, s.Dropped.Forgotten) || (c.thorough && len(s.Descent.Ancestors) > 0) {
		return 0, nil
	}
	if min(horizon, s.Changed) > last.Horizon {
		if last.Horizon < history.Oldest(s) {
			return 0, nil // The changes can no longer be read.
		}
		for e, err := range history.After(ctx, s, c.Replica.ReadFile, last.Horizon) {
			if loss.Is(err) { // The marking reads only the events that are still retained.
				return 0, nil
			} else if err != nil || (e.Position <= horizon && slices.ContainsFunc(e.Updates, wal.Update.MayDiscard)) {
				return 0, err
			}
		}
	}
	mayHaveGarbage := func(p *wal.Pack) bool { return !p.Repacked || p.Newest > last.Position }
	if i := slices.IndexFunc(s.Packs, mayHaveGarbage); i >= 0 {
		return i, nil
	}
	return len(s.Packs), nil
}

// dryRun fills in the report of a dry run.
func (c collector) dryRun(ctx context.Context) (err error) {
	if err := c.readRetention(ctx); err != nil {
		return err
	}
	if c.now, err = c.clock.Peek(ctx); err != nil {
		return err
	}
	if c, err = c.heedingAnswers(ctx); err != nil {
		return err
	}
	err = c.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		noted, err := c.notedDates(ctx, snap.State)
		if err != nil {
			return err
		}
		horizon := max(c.horizon(snap.State), c.now.Add(-c.retain-c.answering).Reached(snap.DatesOfAge(noted)))
		forgotten := max(c.unreadDeletions(snap.State), c.now.Add(-c.deletedFor()-c.answering).Reached(snap.DatesOfAge(noted)))
		if snap.Life != wal.Alive && snap.Changed <= horizon && !hasDeletionIn(snap.State, forgotten, snap.Position) {
			c.report.Purged, c.report.GarbageBytes = true, sum(sizes(snap.Packs))
			return nil
		}
		v, err := c.survey(ctx, snap, 0, horizon)
		if err == nil {
			c.report.addGarbage(v, func(n int) bool { return v.Dead[n] > 0 || v.isMostlyGarbage(n) })
		}
		return err
	})
	if err != nil {
		return err
	}
	plan, err := planSweep(ctx, c.job)
	if err != nil {
		return err
	}
	plan.open++
	return plan.sweep(ctx)
}

func (r *Report) describe(_ context.Context, snap *replica.Snapshot) error {
	r.Position, r.Oldest = snap.Position, history.OldestReadable(snap.State)
	r.Packs, r.PackBytes = len(snap.Packs), sum(sizes(snap.Packs))
	return nil
}
