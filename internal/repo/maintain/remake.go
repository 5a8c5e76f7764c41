package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/rescue"
	"kedge.dev/kedge/internal/repo/verify"
)

// A sweep keeps what a lost repack has replaced (sweepguard.go), and a repair goes back to that. It is a collection: the lost packs are
// condemned, so that no new push rests on them, and the drop rescues from the unlinked files all that is still needed.

// remake is [verify.Service.Remake].
func (s *Service) remake(ctx context.Context, j *jobs.Job, lost []string) error {
	m := &remaker{collector: collector{job: &job{Job: j, env: s.env}}, lost: lost, space: j.NewSpace()}
	defer m.space.Close()
	for _, step := range []func(context.Context, *replica.Snapshot) error{m.condemn, m.drop, m.condemn, m.drop, m.withholdAgain} {
		if err := j.Step(ctx, jobs.TaskRescue, step); err != nil { // The first drop may only end a collection that was open.
			return err
		}
	}
	return j.Step(ctx, jobs.TaskRescue, func(_ context.Context, snap *replica.Snapshot) error {
		if m.run(snap.State) != nil {
			return fmt.Errorf("%w: other collections kept coming first", verify.ErrNotRemade)
		}
		return nil
	})
}

type remaker struct {
	collector
	lost  []string
	space *scratch.Space
	// unlinked has the packs that have been found under the names in searched. An object is known by its id, so one too many does no harm.
	unlinked []*pack.File
	searched []wal.Repo
}

func (m *remaker) isLost(p *wal.Pack) bool { return slices.Contains(m.lost, p.Link.Key) }

// run returns the packs from the first lost one to the last. Format 8 can condemn only a run.
func (m *remaker) run(s *wal.State) []*wal.Pack {
	lost := slices.DeleteFunc(slices.Clone(s.Packs), func(p *wal.Pack) bool { return !m.isLost(p) })
	if len(lost) == 0 {
		return nil
	}
	return s.Packs[slices.Index(s.Packs, lost[0]) : slices.Index(s.Packs, lost[len(lost)-1])+1]
}

// condemn fails unless all that is needed is there. Nothing is logged before that, so another copy can still be tried.
func (m *remaker) condemn(ctx context.Context, snap *replica.Snapshot) error {
	run := m.run(snap.State)
	if run == nil {
		return nil
	} else if snap.Life != wal.Alive {
		return fmt.Errorf("%w: the repository is deleted", verify.ErrNotRemade)
	}
	if _, err := m.gather(ctx, snap, m.neededIn(run)); err != nil || snap.Collecting() {
		return err
	}
	return m.Propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{Packs: wal.PackNames(run)}})
}

func (m *remaker) drop(ctx context.Context, snap *replica.Snapshot) error {
	run := snap.Condemned()
	if len(run) == 0 || m.run(snap.State) == nil {
		return nil
	}
	job, err := m.gather(ctx, snap, m.neededIn(run))
	if err != nil {
		return err
	}
	w := &rewriter{repack: &repack{base: snap.State, inputs: run}, job: m.job, ctx: ctx}
	if job.Count > 0 {
		m.Progressf("Writing %d objects again from the files that were replaced", job.Count)
		d, err := m.draftAlone(ctx, m.space, job, sum(sizes(run)))
		if err != nil {
			return err
		}
		w.drafts, w.outputs = []draft{d}, []*wal.Pack{{Repacked: true, Newest: snap.Position}}
	}
	defer func() { m.Replica.Withdraw(w.intended) }()
	return m.UntilNotStale(ctx, snap.State, w.uploadAndPropose)
}

// withholdAgain is for a lost withheld pack. The new one has what the dropped values reach, and the list lacks.
func (m *remaker) withholdAgain(ctx context.Context, snap *replica.Snapshot) error {
	if snap.Withheld == nil || !m.isLost(snap.Withheld) {
		return nil
	} else if snap.Collecting() {
		return fmt.Errorf("%w: a collection is open", verify.ErrNotRemade)
	}
	job, err := m.gather(ctx, snap, m.neededByDropped)
	if err != nil {
		return err
	} else if job.Count == 0 {
		return m.logWithheld(ctx, snap.State, nil)
	}
	d, err := m.draftAlone(ctx, m.space, job, snap.Withheld.Link.Size)
	if err != nil {
		return err
	}
	return m.logWithheld(ctx, snap.State, &d)
}

// A choice returns the job of a new pack. It fails with [pack.ErrMissing] if that would lack an object.
type choice func(context.Context, *replica.Snapshot) (rewrite.Job, error)

func (m *remaker) neededByDropped(ctx context.Context, snap *replica.Snapshot) (rewrite.Job, error) {
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return rewrite.Job{}, err
	}
	c := m.newClosure(ctx, files, nil)
	err = eachOf(c.add, droppedIDs(snap.State))
	return c.job(), err
}

func (m *remaker) neededIn(run []*wal.Pack) choice {
	return func(ctx context.Context, snap *replica.Snapshot) (rewrite.Job, error) {
		return m.needed(ctx, snap, run)
	}
}

// gather looks in the files of ancestors only if it must.
func (m *remaker) gather(ctx context.Context, snap *replica.Snapshot, choose choice) (job rewrite.Job, err error) {
	snap.NoteScan()
	names := []wal.Repo{m.Repo}
	for _, a := range snap.Descent.Ancestors {
		names = append(names, a.Repo)
	}
	for _, name := range names {
		if !slices.Contains(m.searched, name) {
			m.Progressf("Reading the files of %s that the log no longer names", name)
			found, err := rescue.UnlinkedPacks(ctx, m.Bucket, name, snap.PacksWithWithheld(), m.space)
			if err != nil {
				return job, err
			}
			found = slices.DeleteFunc(found, func(f *pack.File) bool { return f.Hash() != snap.ObjectHash })
			m.searched, m.unlinked = append(m.searched, name), append(found, m.unlinked...)
		}
		if job, err = choose(ctx, snap); !errors.Is(err, pack.ErrMissing) {
			return job, err
		}
	}
	return job, fmt.Errorf("%w: %v", verify.ErrNotRemade, err) //nolint:errorlint // No newer snapshot would have the object.
}

// needed chooses, for the place of the first of some packs, what the retained values and the later packs need, and no pack that stays has in time.
func (m *remaker) needed(ctx context.Context, snap *replica.Snapshot, going []*wal.Pack) (job rewrite.Job, _ error) {
	intact := slices.DeleteFunc(slices.Clone(snap.Packs), m.isLost)
	files, err := snap.Files(ctx, intact)
	if err != nil {
		return job, err
	}
	start := len(slices.DeleteFunc(slices.Clone(snap.Packs[:slices.Index(snap.Packs, going[0])]), m.isLost))
	c := m.newClosure(ctx, files[:start], files[start:])
	stays := pack.NewSet(nil).For(ctx, nil)
	need := func(id git.ID) error {
		if _, has, err := stays.Find(id); has || err != nil {
			return err
		}
		return c.add(id)
	}
	for i, f := range files[start:] {
		if slices.Contains(going, intact[start+i]) {
			continue
		}
		stays = stays.With(f)
		if err := cmp.Or(eachBase(f, need), eachNamed(ctx, c.source, f, need)); err != nil {
			return job, err
		}
	}
	if err = eachOf(need, m.allRoots(ctx, snap, c.source)...); err == nil && snap.LFS.HasPrivate {
		err = eachKeptPointer(ctx, m.listToCollect(ctx, c.source.Files(), snap), c.rest, need)
	}
	return c.job(), err
}

// eachKeptPointer visits the pointers that show private LFS objects, reached or not. It leaves a pack at a delta whose base is gone.
func eachKeptPointer(ctx context.Context, list prune.List, files []*pack.File, visit func(git.ID) error) error {
	for _, f := range files {
		err := list.Source.EachLFSPointer(ctx, f, func(blob git.ID, oid string) error {
			if list.KeepsPointer == nil || !list.KeepsPointer(blob, oid, 0) {
				return nil
			}
			return visit(blob)
		})
		if err != nil && !errors.Is(err, pack.ErrMissing) {
			return err
		}
	}
	return nil
}

func eachOf(visit func(git.ID) error, lists ...ids) error {
	for _, list := range lists {
		for id, err := range list {
			if err == nil {
				err = visit(id)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// allRoots has those of a collection, which passes over an old value that is not stored. Only a purge can excuse that here.
func (m *remaker) allRoots(ctx context.Context, snap *replica.Snapshot, source *pack.Set) []ids {
	roots := []ids{m.roots(ctx, snap, source, nil, history.Oldest(snap.State))}
	if len(snap.Log.Banned.Objects) == 0 {
		roots = append(roots, droppedRoots(snap.State, snap.OrWithheld(ctx, nil)))
	}
	return roots
}

func eachBase(f *pack.File, visit func(git.ID) error) error {
	for o, err := range f.All() {
		var e pack.Entry
		if err == nil && o.Depth > 0 {
			e, err = o.Entry()
		}
		if err == nil && e.Kind == pack.KindRefDelta {
			err = visit(e.BaseID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A closure is some objects with all that they reach, but for what the packs before them have.
type closure struct {
	source, before *pack.Set
	// rest is the packs of source that are not before.
	rest   []*pack.File
	chosen map[git.ID]bool
}

func (m *remaker) newClosure(ctx context.Context, before, after []*pack.File) closure {
	rest := slices.Concat(m.unlinked, after)
	return closure{
		source: m.NewSource(slices.Concat(before, rest)).For(ctx, nil), before: pack.NewSet(nil, before...).For(ctx, nil),
		rest: rest, chosen: map[git.ID]bool{},
	}
}

func (c closure) job() rewrite.Job {
	return rewrite.Job{Forms: c.forms, Count: len(c.chosen), Source: c.source, Before: pack.NewSet(nil)}
}

func (c closure) add(id git.ID) error {
	next := []git.ID{id}
	follow := func(link git.ID) error {
		next = append(next, link)
		return nil
	}
	for len(next) > 0 {
		id, next = next[len(next)-1], next[:len(next)-1]
		if _, has, err := c.before.Find(id); err != nil {
			return err
		} else if has || c.chosen[id] {
			continue
		}
		o, found, err := c.source.First(id)
		if err != nil || !found {
			return cmp.Or(err, fmt.Errorf("%w: %v", pack.ErrMissing, id))
		}
		c.chosen[id] = true
		if o.Type == git.TypeBlob {
			if err := c.source.CheckChain(o); err != nil {
				return err
			}
			continue
		}
		body, err := c.source.Body(o)
		if err == nil {
			err = prune.Links(id.Hash(), o.Type, nil, body, follow)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// forms yields the first form of each chosen object.
func (c closure) forms(yield func(pack.Object, error) bool) {
	seen := make(map[git.ID]bool, len(c.chosen))
	for _, f := range c.rest {
		for o, err := range f.All() {
			if err == nil && (!c.chosen[o.ID] || seen[o.ID]) {
				continue
			}
			seen[o.ID] = true
			if !yield(o, err) {
				return
			}
		}
	}
}
