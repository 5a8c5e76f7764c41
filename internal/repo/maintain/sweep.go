package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

// staleMarkerAge is the age at which an announcement is deleted. That is always safe,
// because its owner, if alive, goes on trying.
const staleMarkerAge = 10 * time.Minute

// everyGeneration is the [sweepPlan.eraseBefore] of a purge, which erases the LFS objects of the name's earlier repositories too.
const everyGeneration = wal.Generation(math.MaxUint64)

// A sweepPlan says which of a repository's keys will never be read again. It
// stays true however old it gets, for as long as the log continues the one that it
// was made from.
type sweepPlan struct {
	*job
	state *wal.State
	index *wal.Index
	// open is the first generation that was not closed.
	open  wal.Generation
	named map[string]bool
	// restated is the files that have taken the place of others. Unseen has each until the sweep has seen it, and cut if it was too short.
	restated, unseen map[string]bucket.Link
	cut              []bucket.Link
	// eraseBefore is the first generation whose files cannot have a purged object. Earlier ones are erased, so that no late write brings them back.
	eraseBefore wal.Generation
	// skipsMarkers says that the announcements have been dealt with.
	skipsMarkers bool
	// born is the first LFS folder of the name's latest repository. LFS objects of an
	// earlier one are looked for only by forks, which see no stamp beyond their pin.
	born wal.Position
	// sparedAt is the position of the last checkpoint whose files are named.
	sparedAt wal.Position
	// generations has each [wal.FileSet.Generation] that is pinned.
	generations map[string]bool
	// lfsBefore has, for each folder, the first stamp that no fork sees.
	lfsBefore map[string]wal.Position
	// inUse has the files that answers are reading, once heedAnswers has looked.
	inUse map[string]bool
	// now is a time that the store's clock had reached, and made is by this server's.
	now, made time.Time
}

// mayDelete reports whether the sweep may delete key.
func (p *sweepPlan) mayDelete(key string) bool {
	isPinnedUnder := func(prefix string) bool { return p.generations[prefix] && wal.FileSet{Generation: prefix}.Has(key) }
	if isPinnedUnder(p.Repo.DataPrefix()) {
		return false
	}
	if k, isLFS := p.Repo.ParseLFSKey(key); isLFS {
		stamp := k.Stamp
		if !k.Format4 {
			stamp++ // The bound allows for format 4, whose keys a fork has for one stamp more: see [wal.Ancestor.MayHave].
		}
		return k.Born < p.born && stamp >= p.lfsBefore[k.LFSPrefix()]
	}
	if note, isNote := p.Repo.ParseDateKey(key); isNote {
		date, ofLog := note.In(p.state)
		return date.Position <= p.state.Position && (!ofLog || date.Position <= p.state.Expired || p.state.Dates.Implies(date))
	}
	g, ours := p.Repo.GenerationOf(key)
	return ours && g < p.open && !p.named[key] && !isPinnedUnder(p.Repo.GenerationPrefix(g)) && wal.IsDataKey(key)
}

func (p *sweepPlan) spare(claims ...fork.Claim) {
	for _, claim := range claims {
		for _, key := range claim.Files.Keys {
			p.named[key] = true
			p.lfsBefore[key] = max(p.lfsBefore[key], claim.Files.Before(key))
		}
		if prefix := claim.Files.Generation; prefix != "" {
			p.generations[prefix] = true
		}
	}
}

// spareForks must follow the confirmation of the state. A fork into this very name can bring files back into use, and
// those may get a pin after the listing, and lose the listed one before it is read. So it fails if there has been such a fork.
func (p *sweepPlan) spareForks(ctx context.Context, s *wal.State) error {
	claims, err := p.Forks.Claims(ctx, s)
	p.spare(claims...)
	if err != nil {
		return err
	}
	return p.Confirmed(ctx, func(_ context.Context, now *replica.Snapshot) error {
		if now.Log.Forked != s.Log.Forked {
			return errOvertaken
		}
		return nil
	})
}

func planSweep(ctx context.Context, j *job) (plan *sweepPlan, err error) {
	err = j.Step(ctx, jobs.TaskSweep, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		if plan, err = planWithoutForks(ctx, j, snap); err != nil {
			return err
		}
		return plan.spareForks(ctx, snap.State)
	})
	if err != nil {
		return nil, err // It may not spare every fork yet.
	}
	return plan, nil
}

// planWithoutForks spares only what the repository itself needs.
func planWithoutForks(ctx context.Context, j *job, snap *replica.Snapshot) (*sweepPlan, error) {
	needs, err := j.Needs(ctx, snap)
	if err != nil {
		return nil, err
	}
	plan := &sweepPlan{
		job: j, state: snap.State, index: snap.Head.Index, sparedAt: snap.Head.Index.Checkpoint.Position,
		open: snap.Generation, eraseBefore: snap.Log.Banned.Generation, born: snap.OldestLFSFolder(), named: make(map[string]bool),
		now: time.Unix(snap.Timeline.Latest.Unix, 0), made: time.Now(),
	}
	for _, link := range append(needs.Required(), needs.Optional...) {
		plan.named[link.Key] = true
	}
	plan.restated = restatements(snap.State, needs)
	plan.unseen = maps.Clone(plan.restated)
	plan.lfsBefore = make(map[string]wal.Position)
	plan.generations = make(map[string]bool)
	for _, d := range snap.Log.Recoverable {
		for _, prefix := range d.Fork.Ancestors[0].LFSPrefixes() {
			plan.lfsBefore[prefix] = math.MaxUint64
		}
	}
	// A name can be among its own ancestors. Nothing checks or mends its pin on itself, so nothing may rest on that.
	for _, lineage := range jobs.KeptLineages(snap.State) {
		for _, a := range lineage[1:] {
			plan.spare(fork.Claim{Files: wal.FileSet{Keys: a.LFSPrefixes(), LFSBefore: a.Through + 1}})
		}
	}
	for _, intent := range snap.Log.Intents {
		plan.named[intent.Key] = true
	}
	return plan, nil
}

// KeptForOthers returns the bytes that a sweep would delete, but for the forks of other owners, by
// owner. If it cannot tell, that is none, so that one damaged repository stops no count.
func (s *Service) KeptForOthers(ctx context.Context, repo wal.Repo) map[string]int64 {
	var kept map[string]int64
	j := s.newJob(repo, 1, nil)
	defer j.Close()
	err := j.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
		own, err := planWithoutForks(ctx, j, snap)
		if err != nil {
			return err
		}
		claims, err := s.Forks.Claims(ctx, snap.State)
		if err != nil && !errors.Is(err, wal.ErrFormat) { // One that is damaged must not hide the others.
			return err
		}
		garbage, err := bucket.ListAll(ctx, s.config.Bucket, repo.DataPrefix())
		if err != nil {
			return err
		}
		kept, err = s.Forks.Charge(ctx, repo, claims, slices.DeleteFunc(garbage, func(o bucket.Info) bool { return !own.mayDelete(o.Key) }))
		return err
	})
	if err != nil {
		s.config.Log.Warn("cannot tell what is kept only for other owners' forks", "repo", repo, "error", err)
		return nil
	}
	return kept
}

// sweep carries out a plan.
func (p *sweepPlan) sweep(ctx context.Context) error {
	p.Progressf("Sweeping the bucket")
	if err := p.keepEvidenceMakingRoom(ctx); err != nil {
		return err
	}
	spared := 0
	shouldDelete := func(o bucket.Info) bool {
		if p.mayDelete(o.Key) && p.inUse[o.Key] {
			spared++
			return false
		}
		return p.mayDelete(o.Key) || p.Repo.IsStopKey(o.Key)
	}
	if err := removeWhere(ctx, p.env, p.pagesUnder(ctx), shouldDelete, p.remove, &p.report); err != nil {
		return err
	}
	if spared > 0 {
		p.Progressf("%d replaced files stay in the bucket for clones that are reading them; see kedge repo gc --break-clones", spared)
		p.noteSpared()
	}
	// The plan is checked after the listing, as it is for each page of keys.
	var invalid error
	check := sync.OnceFunc(func() { invalid = p.checkStillValid(ctx) })
	isDead := func(u bucket.Upload) bool {
		check()
		return invalid == nil && p.mayDelete(u.Key)
	}
	var errMarkers error
	if !p.skipsMarkers {
		errMarkers = sweepMarkers(ctx, p.env, p.Repo.MarkerPrefix(), p.now, &p.report)
	}
	err := abortUploads(ctx, p.env, p.Repo.DataPrefix(), isDead, &p.report)
	return cmp.Or(errMarkers, err, invalid, p.abortIndexWrites(ctx), p.deleteHookMarkers(ctx))
}

func (p *sweepPlan) remove(ctx context.Context, keys ...string) error {
	var erased, deleted []string
	for _, key := range keys {
		if g, inLog := p.Repo.GenerationOf(key); g < p.eraseBefore && (inLog || p.eraseBefore == everyGeneration) {
			erased = append(erased, key)
		} else {
			deleted = append(deleted, key)
		}
	}
	if err := bucket.Erase(ctx, p.Bucket, erased...); err != nil || len(deleted) == 0 {
		return err
	}
	return p.Bucket.Delete(ctx, deleted...)
}

// deleteHookMarkers is for the hooks that have ended with a deleted repository. Any other's marker goes when it is removed.
func (p *sweepPlan) deleteHookMarkers(ctx context.Context) error {
	if p.state.Log.Deleted == 0 {
		return nil
	}
	isOutlived := func(o bucket.Info) bool { return p.state.HasOutlivedMarker(o.Key) }
	markers, err := bucket.ListAll(ctx, p.Bucket, p.Repo.HookKey(""))
	if err == nil && slices.ContainsFunc(markers, isOutlived) {
		err = p.checkStillValid(ctx)
	}
	return deleteWhere(ctx, p.env, func(yield func([]bucket.Info, error) bool) { yield(markers, err) }, isOutlived, &p.report)
}

// abortIndexWrites is for a folder, where a killed server can leave one, with small pushes in it. A writer that lives begins again.
func (p *sweepPlan) abortIndexWrites(ctx context.Context) error {
	if _, isFolder := bucket.As[interface{ RemoveUnfinished(time.Time) }](p.config.Bucket); !isFolder || p.report.DryRun {
		return nil
	}
	uploads, err := p.config.Bucket.Uploads(ctx, p.Repo.IndexKey())
	for _, u := range uploads {
		if u.Key == p.Repo.IndexKey() {
			err = errors.Join(err, p.config.Bucket.Abort(ctx, u))
		}
	}
	return err
}

// noteErasure leaves a sign of the index, if the sweep may take every other. It also leaves one that
// the name has had an earlier repository, in case an older build wrote the first checkpoint.
func (p *sweepPlan) noteErasure(ctx context.Context) error {
	isErased := p.state.Life != wal.Alive && p.state.Log.Purged > 0
	isReused := p.state.Life == wal.Alive && p.state.Log.Deleted > 0
	if (!isErased && !isReused) || p.report.DryRun {
		return nil
	}
	err := bucket.Look(ctx, p.Bucket, p.Repo.ErasedKey())
	if errors.Is(err, bucket.ErrNotFound) {
		_, err = bucket.Write(ctx, p.Bucket, p.Repo.ErasedKey(), nil)
	}
	return err
}

// sweepMarkers deletes old announcements.
func sweepMarkers(ctx context.Context, e *env, prefix string, now time.Time, r *Report) error {
	stale := func(o bucket.Info) bool { return now.Sub(o.Modified) > staleMarkerAge && wal.IsMarkerKey(o.Key) }
	return deleteWhere(ctx, e, bucket.Pages(ctx, e.config.Bucket, prefix, ""), stale, r)
}

// abortUploads may take only those whose keys the log can never name. An upload's age proves nothing, and an abort can destroy one as it completes.
func abortUploads(ctx context.Context, e *env, prefix string, isDead func(bucket.Upload) bool, r *Report) error {
	uploads, err := e.config.Bucket.Uploads(ctx, prefix)
	if err != nil {
		return fmt.Errorf("list uploads: %w", err)
	}
	for _, upload := range uploads {
		if !wal.IsDataKey(upload.Key) || !isDead(upload) {
			continue
		}
		r.AbortedUploads++
		if r.DryRun {
			continue
		}
		if err := e.config.Bucket.Abort(ctx, upload); err != nil {
			return fmt.Errorf("abort upload: %w", err)
		}
	}
	return nil
}

// pagesUnder lists the repository's data, and checks after each page that the plan
// is still valid. A restored log writes to generations that the plan takes for closed.
func (p *sweepPlan) pagesUnder(ctx context.Context) iter.Seq2[[]bucket.Info, error] {
	return func(yield func([]bucket.Info, error) bool) {
		for page, err := range bucket.Pages(ctx, p.config.Bucket, p.Repo.DataPrefix(), "") {
			if err == nil {
				err = p.heedAnswers(ctx, page)
			}
			if err == nil {
				err = p.checkStillValid(ctx)
			}
			if err == nil {
				err = p.checkRestated(ctx, page)
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

// checkStillValid fails unless the log continues the plan's. A checkpoint takes no position, so a restore can undo
// the plan's and leave such a log. A later checkpoint may then keep what the plan's had replaced, and forks pin it.
func (p *sweepPlan) checkStillValid(ctx context.Context) error {
	valid := false
	err := p.Step(ctx, jobs.TaskSweep, func(ctx context.Context, snap *replica.Snapshot) error {
		valid = snap.Continues(p.state) && !snap.Head.Index.Contradicts(p.index)
		checkpoint := snap.Head.Index.Checkpoint
		if !valid || checkpoint.Position == p.sparedAt {
			return nil
		}
		m, err := checkpoint.Manifest(ctx, p.Replica.ReadFile)
		if err != nil {
			return err
		}
		for _, link := range checkpoint.Links(m) {
			p.named[link.Key] = true
		}
		if err := p.spareForks(ctx, snap.State); err != nil {
			return err
		}
		p.sparedAt = checkpoint.Position
		return nil
	})
	if err == nil && !valid {
		return errOvertaken
	}
	return err
}

func deleteWhere(ctx context.Context, e *env, listing iter.Seq2[[]bucket.Info, error], shouldDelete func(bucket.Info) bool, r *Report) error {
	return removeWhere(ctx, e, listing, shouldDelete, e.config.Bucket.Delete, r)
}

func removeWhere(ctx context.Context, e *env, listing iter.Seq2[[]bucket.Info, error], shouldDelete func(bucket.Info) bool,
	remove func(context.Context, ...string) error, r *Report) error {
	for page, err := range listing {
		if err != nil {
			return err
		}
		var keys []string
		var size int64
		for _, o := range page {
			if shouldDelete(o) {
				keys, size = append(keys, o.Key), size+o.Size
			}
		}
		if len(keys) > 0 && !r.DryRun {
			if err := remove(ctx, keys...); err != nil {
				return fmt.Errorf("delete %s and others: %w", keys[0], err)
			}
			e.jobs.Metrics.DeletedBytes.Add(float64(size))
		}
		r.DeletedKeys += len(keys)
		r.DeletedBytes += size
	}
	return nil
}
