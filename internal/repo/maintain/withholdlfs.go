package maintain

import (
	"context"
	"errors"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// An LFS object is withheld once a collection has left its pointers only in the withheld pack. See [wal.LFSKey.WithheldAt].

type pointerRule = func(blob git.ID, oid string, size int64) bool

// listToCollect is listToMark for a repository's present packs. They need not keep a pointer that is withheld, here or by an ancestor.
func (c collector) listToCollect(ctx context.Context, files []*pack.File, snap *replica.Snapshot) prune.List {
	list := c.listToMark(files, snap.LFS, snap.Log.Banned)
	if keeps, withheld := list.KeepsPointer, snap.WithheldFile(); keeps != nil && withheld != nil && withheld.Open(ctx) == nil {
		list.KeepsPointer = func(blob git.ID, oid string, size int64) bool {
			_, isWithheld, _ := withheld.Find(blob) // In doubt it stays.
			return !isWithheld && keeps(blob, oid, size)
		}
	}
	if keeps := list.KeepsPointer; keeps != nil && len(c.inherited) > 0 {
		list.KeepsPointer = func(blob git.ID, oid string, size int64) bool { return !c.inherited[oid] && keeps(blob, oid, size) }
	}
	return list
}

// oddlyWithheld narrows a rule to the pointers of a withheld pack, if there is one, from whose ids a purge could not tell their objects.
// They stay there when their values are forgotten.
func oddlyWithheld(keeps pointerRule, withheld []*pack.File) pointerRule {
	if keeps == nil || len(withheld) == 0 {
		return nil
	}
	return func(blob git.ID, oid string, size int64) bool {
		_, isWithheld, err := withheld[0].Find(blob)
		return (isWithheld || err != nil) && keeps(blob, oid, size) && !slices.Contains(git.LFSPointerIDs(oid, size), blob)
	}
}

// withholdLFS marks those objects, and a fork's that only an ancestor's dropped values had. The latter are not even for its administrators.
func (c collector) withholdLFS(ctx context.Context) (err error) {
	// The collection has read the log since it withheld anything, so most repositories are spared a read.
	if _, seen := c.Replica.Latest(); seen == nil || seen.Withheld != nil {
		err = c.markUnlisted(ctx, 0, c.pointedByWithheld)
	}
	if len(c.inherited) == 0 {
		return err
	}
	inherited := func(context.Context, *replica.Snapshot) (map[string]bool, error) { return c.inherited, nil }
	return errors.Join(err, c.markUnlisted(ctx, 1, inherited))
}

// markUnlisted marks, for the repository that is some forks above this one, those suspects to which the list has no pointer.
// A push that was checked before that may bring one. So it then closes the generation, which has any later push checked
// again, and takes the mark from what the earlier ones have pointed to.
func (c collector) markUnlisted(ctx context.Context, above wal.ForkDepth, suspects func(context.Context, *replica.Snapshot) (map[string]bool, error)) error {
	marked := map[string]bool{}
	err := c.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		if !hasLFS(snap.LFS) {
			return nil
		}
		oids, err := suspects(ctx, snap)
		if err == nil {
			oids, err = c.unmarkedOf(ctx, snap, oids)
		}
		if err == nil {
			err = c.strikeListed(ctx, snap, oids)
		}
		if err != nil {
			return err
		}
		maps.Copy(marked, oids) // An attempt that fails may have been logged.
		return c.markLFS(ctx, snap, oids, 0, snap.ForkDepth()-above)
	})
	if len(marked) == 0 {
		return err
	}
	if err := c.LogEntry(ctx, jobs.TaskExpire, func(*wal.State) *wal.Entry { return &wal.Entry{Condemn: &wal.Condemn{}} }); err != nil {
		return err
	}
	errBack := c.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		unlisted, listed := maps.Clone(marked), maps.Clone(marked)
		if err := c.strikeListed(ctx, snap, unlisted); err != nil || snap.Life != wal.Alive {
			return err
		}
		maps.DeleteFunc(listed, func(oid string, _ bool) bool { return unlisted[oid] })
		return c.markLFS(ctx, snap, listed, snap.ForkDepth()-above, 0)
	})
	return errors.Join(err, errBack)
}

// pointedByWithheld returns the objects to which the withheld pack points.
func (c collector) pointedByWithheld(ctx context.Context, snap *replica.Snapshot) (map[string]bool, error) {
	file, pointed := snap.WithheldFile(), map[string]bool{}
	if file == nil {
		return nil, nil
	}
	if err := file.Open(ctx); err != nil {
		return nil, err
	}
	return pointed, jobs.EachLFSPointerIn(ctx, c.NewSource([]*pack.File{file}), file, func(oid string) { pointed[oid] = true })
}

// unmarkedOf returns those of some objects which have a key with no mark.
func (c collector) unmarkedOf(ctx context.Context, snap *replica.Snapshot, suspects map[string]bool) (map[string]bool, error) {
	oids := map[string]bool{}
	if len(suspects) == 0 {
		return oids, nil
	}
	keys, err := c.LFSKeys(ctx, snap.Lineage())
	for _, key := range keys {
		if suspects[key.OID] && key.WithheldAt == 0 {
			oids[key.OID] = true
		}
	}
	return oids, err
}

// strikeListed removes the objects to which a pack of the list points.
func (c collector) strikeListed(ctx context.Context, snap *replica.Snapshot, oids map[string]bool) error {
	if len(oids) == 0 {
		return nil
	}
	return c.EachLFSPointer(ctx, snap, snap.Incarnation(), func(oid string) { delete(oids, oid) })
}

// markLFS changes one mark to another, on the keys of some objects.
func (c collector) markLFS(ctx context.Context, snap *replica.Snapshot, oids map[string]bool, from, to wal.ForkDepth) error {
	if len(oids) == 0 {
		return nil
	}
	keys, err := c.LFSKeys(ctx, snap.Lineage())
	if err != nil {
		return err
	}
	for i, key := range keys {
		if oids[key.OID] && key.WithheldAt == from {
			keys[i].WithheldAt = to
		}
	}
	return c.ReplaceLFS(ctx, snap.State, keys)
}
