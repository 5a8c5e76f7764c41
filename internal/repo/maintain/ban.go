package maintain

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

// This file has a purge's steps on one repository. purge.go takes them on a repository and its forks.

const (
	// maxNamedRefs bounds those that a refusal names in one repository.
	maxNamedRefs = 100
	// banPasses bounds a purge's collections. One leaves an object if a push has come to rest on it meanwhile, or a rival has staged it.
	banPasses = 6
)

// A remover rids one name of some objects.
type remover struct {
	collector
	PurgeRequest
	lfs *lfsFindings
	// kinOf says which of the name's repositories are meant.
	kinOf func(context.Context, *replica.Snapshot) (kinfolk, error)
}

// kinfolk is the repositories of one name that a purge is for.
type kinfolk struct {
	lines []wal.Line
	// isWhole says that the name itself is to have the ban. Otherwise only some deleted repositories are.
	isWhole bool
}

func (k kinfolk) deletions() (positions []wal.Position) {
	for _, line := range k.lines {
		if line.Deleted != 0 {
			positions = append(positions, line.Deleted)
		}
	}
	return positions
}

// A stock is what some repositories have of the objects.
type stock struct {
	objects []git.ID
	// deleted is the positions of the deletions that have kept any.
	deleted []wal.Position
	// keys is the files that have them, which may be another repository's. Searched is all of their files.
	keys, searched []string
}

// takeStock searches the packs of some of a snapshot's lines.
func (r remover) takeStock(ctx context.Context, snap *replica.Snapshot, lines []wal.Line) (has stock, _ error) {
	for _, line := range lines {
		deleted := line.Deleted
		if deleted == 0 && snap.Life == wal.Deleted {
			deleted = snap.Log.Deleted
		}
		if d, found := snap.Log.FindDeleted(line.Deleted); found {
			has.searched = append(has.searched, wal.DerivedKeys(d.Fork.Derived)...)
		} else {
			has.searched = append(has.searched, wal.DerivedKeys(snap.Derived)...)
		}
		err := fork.WithPacks(ctx, snap, line, func(packs []*wal.Pack, files []*pack.File) error {
			for i, f := range files {
				if err := cmp.Or(has.search(f, packs[i].Link.Key, r.Objects, deleted), cost.Check(ctx)); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return has, err
		}
	}
	return has, nil
}

// search adds what one pack has. Deleted is zero if its repository lives.
func (s *stock) search(f *pack.File, key string, objects []git.ID, deleted wal.Position) error {
	s.searched = append(s.searched, key)
	for _, id := range objects {
		if _, found, err := f.Find(id); err != nil {
			return err
		} else if !found {
			continue
		}
		s.objects = including(s.objects, id)
		s.keys = including(s.keys, key)
		if deleted != 0 {
			s.deleted = including(s.deleted, deleted)
		}
	}
	return nil
}

// lenders returns the other names in whose files the objects are.
func (s stock) lenders(own wal.Repo) (names []wal.Repo) {
	for _, key := range s.keys {
		if owner := wal.OwnerOf(key); owner != own {
			names = including(names, owner)
		}
	}
	return names
}

func including[T comparable](set []T, item T) []T {
	if slices.Contains(set, item) {
		return set
	}
	return append(set, item)
}

// checkUnused returns an [ErrInUse] if a ref reaches one of the objects, or a deleted repository has one and must be kept.
func (r remover) checkUnused(ctx context.Context, snap *replica.Snapshot, k kinfolk, has stock) error {
	var uses, kept []string
	if k.isWhole {
		if names, err := r.reachingRefs(ctx, snap); err != nil {
			return err
		} else if len(names) > 0 {
			uses = append(uses, fmt.Sprintf("%s: reached from %s", r.Repo, strings.Join(names, ", ")))
		}
	}
	for _, d := range snap.Log.Recoverable {
		if slices.Contains(has.deleted, d.Position) && !r.ForgetDeleted {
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

// remove bans the objects, and returns once no file that the log names for kin has one. It can stop anywhere.
func (r remover) remove(ctx context.Context) (cleared clearance, err error) {
	defer r.unreserve()
	var k kinfolk
	for pass := 0; cleared.from == 0; pass++ {
		if k, cleared, err = r.removeOnce(ctx, pass >= banPasses); err != nil {
			return cleared, err
		}
	}
	if !k.isWhole {
		return cleared, nil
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
func (r remover) removeOnce(ctx context.Context, isLast bool) (k kinfolk, cleared clearance, _ error) {
	var has stock
	look := func(ctx context.Context, snap *replica.Snapshot) (err error) {
		if k, err = r.kinOf(ctx, snap); err == nil {
			has, err = r.takeStock(ctx, snap, k.lines)
		}
		return err
	}
	err := r.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		if err := look(ctx, snap); err != nil {
			return err
		}
		switch err := r.checkUnused(ctx, snap, k, has); {
		case err != nil:
			return err
		case len(has.objects) == 0:
			cleared = clearance{keys: wal.SharedKeys(snap.Packs, nil, nil)}
		case r.keptGarbage > 0:
			return fmt.Errorf("%w: the deltas on the objects are too costly for a server to make again; purge with --bucket URL", ErrGarbageKept)
		case isLast:
			return fmt.Errorf("%w: pushes or another collection have kept saving the objects; purge again", ErrGarbageKept)
		}
		if err := r.ban(ctx, snap.State, k, has); err != nil || len(has.objects) > 0 {
			return err
		}
		// Until a first ban, a push or a fork can bring the objects.
		return r.Confirmed(ctx, func(ctx context.Context, now *replica.Snapshot) error {
			before := k
			if err := look(ctx, now); err != nil || len(has.objects) > 0 || k.isWhole != before.isWhole {
				return cmp.Or(err, errOvertaken)
			}
			if !k.isWhole {
				cleared.keys = nil // They are a stranger's.
			}
			derived := wal.DerivedKeys(now.Derived)
			cleared.keys = append(cleared.keys, slices.DeleteFunc(has.searched, func(key string) bool { return slices.Contains(derived, key) })...)
			cleared.from = now.Generation
			return nil
		})
	})
	if err != nil || cleared.from > 0 {
		return k, cleared, err
	}
	for _, deleted := range has.deleted {
		if err := r.giveUpDeleted(ctx, deleted); err != nil {
			return k, cleared, err
		}
	}
	if len(has.deleted) > 0 {
		return k, cleared, nil
	}
	if err := r.Step(ctx, jobs.TaskFold, r.foldIfAlive); err != nil {
		return k, cleared, err
	}
	if err := r.Step(ctx, jobs.TaskCollect, r.renewWithheld); err != nil {
		return k, cleared, err
	}
	if err := r.Step(ctx, jobs.TaskCollect, r.condemnHolders); err != nil {
		return k, cleared, err
	}
	return k, cleared, r.Step(ctx, jobs.TaskRescue, r.drop)
}

// ban logs one for the name, or for those of its deleted repositories that are kin.
func (r remover) ban(ctx context.Context, s *wal.State, k kinfolk, has stock) error {
	ban := &wal.Ban{Objects: r.Objects, Gone: len(has.objects) == 0}
	switch {
	case k.isWhole:
		ban.Lenders = has.lenders(r.Repo)
		ban.Pointers = r.lfs.pointers()
	case len(k.lines) == 0:
		return r.Propose(ctx, s, wal.Entry{Condemn: &wal.Condemn{}})
	default:
		ban.Only = k.deletions()
	}
	code, err := r.Submit(ctx, s, wal.Entry{Ban: ban})
	switch {
	case err != nil || code == wal.Accepted:
		return err
	case code == wal.Full:
		return ErrTooManyBans
	}
	return errOvertaken
}

// giveUpDeleted ends the retention of the repository that was deleted at a position.
func (r remover) giveUpDeleted(ctx context.Context, deleted wal.Position) error {
	return r.Step(ctx, jobs.TaskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		look, err := r.trail().KeepDeleted(ctx, snap, deleted, deleted)
		if err != nil {
			return err
		}
		if snap.Life != wal.Deleted || snap.Log.Deleted != deleted {
			return cmp.Or(r.Propose(ctx, snap.State, wal.Entry{Forget: &wal.Forget{Through: deleted, Alone: true}}), look(ctx))
		}
		_, err = r.Submit(ctx, snap.State, wal.Entry{Purge: &wal.Purge{Deleted: snap.Changed, Alone: true}})
		return cmp.Or(look(ctx), err, errOvertaken) // That entry forgets its own verdict.
	})
}

// renewWithheld leaves in that pack nothing that reaches a ban.
func (r remover) renewWithheld(ctx context.Context, snap *replica.Snapshot) error {
	if snap.Withheld == nil {
		return nil
	}
	return r.withhold(ctx, snap, history.Oldest(snap.State))
}

// condemnHolders begins a collection of the packs that have one of the objects, and of those that depend on them.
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
	v, err := r.survey(ctx, snap, first, history.Oldest(snap.State))
	if err != nil {
		return err
	}
	holds := make([]bool, len(files))
	for n := first; n < len(files); n++ {
		at, err := prune.FirstWith(files[n:n+1], r.Objects)
		if err != nil {
			return err
		}
		holds[n] = at == 0
	}
	chosen, err := v.choose(ctx, len(files), func(n int) bool { return holds[n] })
	if err != nil {
		return err
	}
	return r.condemn(ctx, v, chosen)
}

// closeGeneration lets the next sweep take all that has been replaced so far.
// A rollup copies the packs that the checkpoint names, so the next generation must begin with one that names none of those.
func (r remover) closeGeneration(ctx context.Context) error {
	if err := r.Checkpoint(ctx); err != nil {
		return err
	}
	if err := r.LogEntry(ctx, jobs.TaskExpire, func(*wal.State) *wal.Entry { return &wal.Entry{Condemn: &wal.Condemn{}} }); err != nil {
		return err
	}
	return r.Checkpoint(ctx)
}

// sweepNow erases the files that neither the repository nor a fork uses, and returns the note that is to tell of that.
// If it is hasty, the forks that are being made have to begin again.
func (r remover) sweepNow(ctx context.Context, hasty bool) (note wal.PurgeNote, err error) {
	if hasty {
		err = r.Forks.ReleaseNow(ctx, r.Job)
	} else {
		err = r.Forks.Release(ctx, r.Job, true)
	}
	if err != nil {
		return note, err
	}
	open, err := r.sweepPurged(ctx, everyGeneration)
	return wal.PurgeNote{Objects: r.Objects, LFS: r.lfs.objects(), Open: open}, err
}
