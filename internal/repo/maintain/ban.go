package maintain

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// This file has a purge's steps on one repository. purge.go takes them on a repository and its forks.

const (
	// maxNamedRefs bounds those that a refusal names in one repository.
	maxNamedRefs = 100
	// banPasses bounds a purge's collections. One leaves an object if a push has come to rest on it meanwhile, or a rival has staged it.
	banPasses = 6
)

// roots is [history.Roots] without the old values that a ban has given up. Source has all the state's packs.
// A present value is a root whatever it reaches, so no ban can break a ref.
func (c collector) roots(ctx context.Context, s *wal.State, source *pack.Set, from wal.Position) iter.Seq2[git.ID, error] {
	return func(yield func(git.ID, error) bool) {
		tracer, err := prune.NewTracer(source, s.Log.Banned.Objects)
		if err != nil {
			yield(git.ID{}, err)
			return
		}
		if tracer == nil {
			history.Roots(ctx, s, c.Replica.ReadFile, from)(yield)
			return
		}
		for id, err := range history.Roots(ctx, s, c.Replica.ReadFile, from) {
			isBanned := false
			if err == nil {
				isBanned, err = tracer.Reaches(ctx, id)
			}
			if !isBanned && !yield(id, err) {
				return
			}
		}
		history.Roots(ctx, s, c.Replica.ReadFile, max(from, s.Log.Banned.Position))(yield)
	}
}

// A remover rids one repository of some objects.
type remover struct {
	collector
	PurgeRequest
}

// A stock is what a name has of the objects.
type stock struct {
	objects []git.ID
	// deleted, unless zero, is the position of the last deletion that has kept any.
	deleted wal.Position
	// keys is the files that have them, which may be another repository's.
	keys []string
}

func (r remover) takeStock(ctx context.Context, snap *replica.Snapshot) (has stock, _ error) {
	search := func(packs []*wal.Pack, files []*pack.File, deleted wal.Position) error {
		for i, f := range files {
			for _, id := range r.Objects {
				if _, found, err := f.Find(id); err != nil {
					return err
				} else if found {
					has.objects = including(has.objects, id)
					has.keys = including(has.keys, packs[i].Link.Key)
					has.deleted = max(has.deleted, deleted)
				}
			}
			if err := cost.Check(ctx); err != nil {
				return err
			}
		}
		return nil
	}
	for i, d := range snap.Log.Recoverable {
		err := snap.WithDeleted(ctx, i, func(files []*pack.File, _ *refs.Map) error { return search(d.Fork.Packs, files, d.Position) })
		if err != nil {
			return has, err
		}
	}
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return has, err
	}
	var deleted wal.Position
	if snap.Life == wal.Deleted {
		deleted = snap.Log.Deleted
	}
	err = search(snap.Packs, files, deleted)
	return has, err
}

func including[T comparable](set []T, item T) []T {
	if slices.Contains(set, item) {
		return set
	}
	return append(set, item)
}

// checkUnused returns an [ErrInUse] if a ref reaches one of the objects, or a deleted repository has one and must be kept.
func (r remover) checkUnused(ctx context.Context, snap *replica.Snapshot, has stock) error {
	var uses []string
	if names, err := r.reachingRefs(ctx, snap); err != nil {
		return err
	} else if len(names) > 0 {
		uses = append(uses, fmt.Sprintf("%s: reached from %s", r.Repo, strings.Join(names, ", ")))
	}
	var kept []string
	for _, d := range snap.Log.Recoverable {
		if d.Position <= has.deleted && !r.ForgetDeleted {
			kept = append(kept, fmt.Sprint(d.Position))
		}
	}
	if len(kept) > 0 {
		uses = append(uses, fmt.Sprintf("%s: kept for undeleting; --forget-deleted gives up for good what was deleted at position %s",
			r.Repo, strings.Join(kept, " and ")))
	}
	if len(uses) > 0 {
		return inUse(uses)
	}
	return nil
}

func (r remover) reachingRefs(ctx context.Context, snap *replica.Snapshot) (names []string, _ error) {
	if snap.Life != wal.Alive {
		return nil, nil
	}
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return nil, err
	}
	tracer, err := prune.NewTracer(r.NewSource(files), r.Objects)
	if tracer == nil {
		return nil, err
	}
	snap.NoteScan()
	r.Progressf("Looking for the objects under %d refs", snap.RefStats.Count)
	for ref, err := range cost.Each(ctx, snap.Refs.Scan("", "")) {
		reaches := false
		if err == nil {
			reaches, err = tracer.Reaches(ctx, ref.ID)
		}
		switch {
		case err != nil:
			return nil, err
		case reaches && len(names) == maxNamedRefs:
			return append(names, "and more"), nil
		case reaches:
			names = append(names, strings.Clone(ref.Name))
		}
	}
	return names, nil
}

// A clearance says which files cannot have the objects: those in keys, and the repository's own from a generation on.
type clearance struct {
	keys []string
	from wal.Generation
}

// remove bans the objects, and returns once no file that the log names has one. It can stop anywhere.
func (r remover) remove(ctx context.Context) (cleared clearance, err error) {
	defer r.unreserve()
	for pass := 0; cleared.from == 0; pass++ {
		if cleared, err = r.removeOnce(ctx, pass == banPasses); err != nil {
			return cleared, err
		}
	}
	err = derive.DropBad(ctx, r.Job, func(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, d wal.Derived) error {
		err := derive.IsOfStored(ctx, j, snap, d)
		if err == nil {
			cleared.keys = append(cleared.keys, d.Link.Key)
		}
		return err
	})
	if err != nil {
		return cleared, err
	}
	// A record that is kept for one push's pack also has those of the pushes that were refused beside it.
	if err := r.Step(ctx, jobs.TaskFold, r.foldIfAlive); err != nil {
		return cleared, err
	}
	return cleared, r.closeGeneration(ctx)
}

func (r remover) foldIfAlive(ctx context.Context, snap *replica.Snapshot) error {
	if snap.Life != wal.Alive {
		return nil
	}
	return merger{r.job}.fold(ctx, snap)
}

// removeOnce logs the ban. If the objects were gone before that it returns a clearance, and otherwise it tries to drop them.
func (r remover) removeOnce(ctx context.Context, isLast bool) (cleared clearance, _ error) {
	var has stock
	err := r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		if has, err = r.takeStock(ctx, snap); err != nil {
			return err
		}
		ban := &wal.Ban{Objects: r.Objects, Gone: len(has.objects) == 0}
		switch err := r.checkUnused(ctx, snap, has); {
		case err != nil:
			return err
		case len(snap.Log.Banned.With(r.Objects)) > wal.MaxBanned:
			return ErrTooManyBans
		case ban.Gone:
			cleared = clearance{keys: wal.SharedKeys(snap.KeptPacks(), nil, nil)}
		case r.keptGarbage > 0:
			return fmt.Errorf("%w: the deltas on the objects are too costly for a server to make again; purge with --bucket URL", ErrGarbageKept)
		case isLast:
			return fmt.Errorf("%w: pushes or another collection have kept saving the objects; purge again", ErrGarbageKept)
		}
		if err := r.Propose(ctx, snap.State, wal.Entry{Ban: ban}); err != nil || !ban.Gone {
			return err
		}
		// Until a first ban, a push or a fork can bring the objects.
		return r.Confirmed(ctx, func(ctx context.Context, now *replica.Snapshot) error {
			if since, err := r.takeStock(ctx, now); err != nil || len(since.objects) > 0 {
				return cmp.Or(err, errOvertaken)
			}
			cleared.keys = append(cleared.keys, wal.SharedKeys(now.KeptPacks(), nil, nil)...)
			cleared.from = now.Generation
			return nil
		})
	})
	if err != nil || cleared.from > 0 {
		return cleared, err
	}
	if has.deleted > 0 {
		return cleared, r.giveUpDeleted(ctx, has.deleted)
	}
	if err := r.Step(ctx, jobs.TaskFold, r.foldIfAlive); err != nil {
		return cleared, err
	}
	if err := r.Step(ctx, jobs.TaskCollect, r.condemnHolders); err != nil {
		return cleared, err
	}
	return cleared, r.Step(ctx, jobs.TaskRescue, r.drop)
}

// giveUpDeleted ends the retention of the repositories that were deleted up to a position.
func (r remover) giveUpDeleted(ctx context.Context, through wal.Position) error {
	return r.Step(ctx, jobs.TaskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Deleted || snap.Log.Deleted != through {
			return r.Propose(ctx, snap.State, wal.Entry{Forget: &wal.Forget{Through: through}})
		}
		_, err := r.Submit(ctx, snap.State, wal.Entry{Purge: &wal.Purge{Deleted: snap.Changed}})
		return cmp.Or(err, errOvertaken) // That entry forgets its own verdict.
	})
}

// condemnHolders begins a collection of the packs from the first that has one of the objects. Any later one may have a delta on it.
func (r remover) condemnHolders(ctx context.Context, snap *replica.Snapshot) error {
	if snap.Collecting() {
		return cmp.Or(r.drop(ctx, snap), errOvertaken)
	}
	if err := r.reserve(ctx, snap.State, snap.Position); err != nil {
		return err
	}
	files, err := snap.Files(ctx, snap.Mergeable())
	if err != nil {
		return err
	}
	first, err := prune.FirstWith(files, r.Objects)
	if err != nil || first == len(files) {
		return err
	}
	v, err := r.survey(ctx, snap, first, len(files), history.Oldest(snap.State))
	if err != nil {
		return err
	}
	return r.condemn(ctx, v, 0, len(v.packs))
}

// closeGeneration lets the next sweep take all that has been replaced so far.
func (r remover) closeGeneration(ctx context.Context) error {
	if err := r.LogEntry(ctx, jobs.TaskExpire, func(*wal.State) *wal.Entry { return &wal.Entry{Condemn: &wal.Condemn{}} }); err != nil {
		return err
	}
	return r.Checkpoint(ctx)
}

// sweepNow deletes the files that neither the repository nor a fork uses, and tells the copies of the bucket.
func (r remover) sweepNow(ctx context.Context) error {
	if err := r.Forks.Release(ctx, r.Job, true); err != nil {
		return err
	}
	plan, err := planSweep(ctx, r.job)
	if err == nil {
		err = plan.sweep(ctx)
	}
	if err == nil {
		_, err = bucket.Write(ctx, r.Bucket, r.Repo.NewPurgeNote(), nil)
	}
	return err
}

// countUncleared counts the files, from before a generation, that may still have the objects.
func (r remover) countUncleared(ctx context.Context, before wal.Generation, cleared map[string]bool) (count int, _ error) {
	for o, err := range bucket.Objects(ctx, r.Bucket, r.Repo.DataPrefix(), "") {
		if err != nil {
			return 0, err
		}
		if g, inLog := r.Repo.GenerationOf(o.Key); inLog && g < before && wal.MayHoldObjects(o.Key) && !cleared[o.Key] {
			count++
		}
	}
	return count, nil
}
