package maintain

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A fork takes its parent's catalog, but not the dropped values from which it could tell what to withhold. So its collections ask.

// toAsk returns the ancestors whose dropped values may have brought LFS objects. An earlier self has passed its values on to the next.
func toAsk(s *wal.Facts) []wal.Ancestor {
	if s.Life != wal.Alive || !hasLFS(s.LFS) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.Descent.Ancestors), func(a wal.Ancestor) bool { return a.Undeleted || a.Dropped == wal.NoneDropped })
}

// droppedByAncestors returns the inherited LFS objects that are to be withheld unless the fork itself points to them.
func (c collector) droppedByAncestors(ctx context.Context) (oids map[string]bool, _ error) {
	if _, seen := c.Replica.Latest(); c.Replica.Format() < wal.Format10 || (seen != nil && len(toAsk(&seen.Facts)) == 0) {
		return nil, nil
	}
	oids = map[string]bool{}
	return oids, c.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) (errs error) {
		for _, a := range toAsk(&snap.Facts) {
			if err := c.addDroppedBy(ctx, a.Incarnation, oids); err != nil && a.Dropped == wal.SomeDropped {
				errs = errors.Join(errs, fmt.Errorf("ask %s: %w", a.Repo, err))
			}
		}
		return errs
	})
}

// addDroppedBy adds the objects that an ancestor has withheld, or will once the window has passed. It asks a deleted one for as long as that can be undeleted.
// One that is gone adds none: to hide an object that the fork has accepted is worse than to serve one that was dropped.
func (c collector) addDroppedBy(ctx context.Context, ancestor wal.Incarnation, oids map[string]bool) error {
	theirs := collector{job: c.newJob(ancestor.Repo, jobs.BackgroundAttempts, nil)}
	defer theirs.Close()
	return theirs.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		isDeleted := func(d wal.DeletedRepo) bool { return slices.Contains(d.Line().Repos[0], ancestor) }
		if snap.Life == wal.Alive && slices.Contains(snap.Identity(), ancestor) {
			return theirs.addDroppedByLiving(ctx, snap, oids)
		} else if i := slices.IndexFunc(snap.Log.Recoverable, isDeleted); i >= 0 {
			return theirs.addDroppedByDeleted(ctx, snap, i, oids)
		}
		return nil
	})
}

func (c collector) addDroppedByLiving(ctx context.Context, snap *replica.Snapshot, oids map[string]bool) error {
	if snap.Dropped.From == 0 {
		return nil
	}
	if err := c.addHidden(ctx, snap.Lineage(), oids); err != nil {
		return err
	}
	source, chosen, err := c.onlyDropped(ctx, snap, snap.Position)
	if err != nil {
		return err
	}
	return addPointed(source, chosen, oids)
}

// addDroppedByDeleted goes by the last refs of the i'th recoverable repository. Its packs have what was withheld.
func (c collector) addDroppedByDeleted(ctx context.Context, snap *replica.Snapshot, i int, oids map[string]bool) error {
	d := snap.Log.Recoverable[i]
	if d.Fork.DroppedFrom == 0 {
		return nil
	}
	if err := c.addHidden(ctx, d.Fork.Ancestors, oids); err != nil {
		return err
	}
	return snap.WithDeleted(ctx, i, func(files []*pack.File, last *refs.Map) error {
		was := wal.NewState(snap.Repo)
		was.Refs, was.Dropped.From, was.Log.Banned.Objects = last, d.Fork.DroppedFrom, snap.Log.Banned.Objects
		list := c.listOf(files)
		mark := func(dropped ids) (*prune.Survey, error) {
			return prune.NewSurvey(ctx, list, 0, git.ID{}, c.retainedValues(ctx, was, list.Source, nil, 0, dropped))
		}
		public, err := mark(noIDs)
		if err != nil {
			return err
		}
		all, err := mark(droppedIDs(was))
		if err != nil {
			return err
		}
		return addPointed(list.Source, liveOnlyIn(all, public), oids)
	})
}

func (c collector) addHidden(ctx context.Context, lineage []wal.Ancestor, oids map[string]bool) error {
	keys, err := c.LFSKeys(ctx, lineage)
	for _, key := range keys {
		if key.Withheld.Stage == wal.Hidden {
			oids[key.OID] = true
		}
	}
	return err
}

func addPointed(source *pack.Set, objects iter.Seq2[pack.Object, error], oids map[string]bool) error {
	for o, err := range objects {
		var body []byte
		if err == nil && o.Type == git.TypeBlob && o.Size <= git.LFSPointerBytes {
			body, err = source.Body(o)
		}
		if err != nil {
			return err
		}
		if oid, _, isPointer := git.ParseLFSPointer(body); isPointer {
			oids[oid] = true
		}
	}
	return nil
}
