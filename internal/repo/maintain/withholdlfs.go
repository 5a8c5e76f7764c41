package maintain

import (
	"cmp"
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// An LFS object is withheld once a collection has left its pointers only in the withheld pack. See [wal.LFSMark].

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

// withholdLFS takes the keys of those objects through their stages, and a fork's that only an ancestor's dropped values had.
// It goes on with any key that an earlier collection, or a parent's, has left between two stages.
func (c collector) withholdLFS(ctx context.Context) error {
	// The collection has read the log, so most repositories are spared a read.
	if _, seen := c.Replica.Latest(); c.Replica.Format() < wal.Format10 || (seen != nil && !mayWithholdLFS(seen)) {
		return nil
	}
	var closing *wal.State
	err := c.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		closing = nil
		if snap.Life != wal.Alive || !hasLFS(snap.LFS) {
			return nil
		}
		depthFor, err := c.suspects(ctx, snap)
		if err != nil {
			return err
		}
		return c.advanceLFS(ctx, snap, func(key wal.LFSKey) wal.LFSMark {
			if depth := cmp.Or(key.Withheld.Depth, depthFor(key)); depth != 0 && key.Withheld.Stage != wal.Hidden {
				return wal.LFSMark{Stage: wal.Closing, Depth: depth, Size: key.Withheld.Size, Generation: snap.Generation}
			}
			return wal.LFSMark{}
		}, func() { closing = snap.State })
	})
	if err != nil || closing == nil {
		return err
	}
	// Any push that is logged after this is checked again.
	if err := c.LogEntry(ctx, jobs.TaskExpire, func(*wal.State) *wal.Entry { return &wal.Entry{Condemn: &wal.Condemn{}} }); err != nil {
		return err
	}
	return c.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive || snap.Born != closing.Born {
			return nil
		}
		return c.advanceLFS(ctx, snap, func(key wal.LFSKey) wal.LFSMark {
			if mark := key.Withheld; mark.Stage == wal.Closing && mark.Generation == closing.Generation {
				return wal.LFSMark{Stage: wal.Hidden, Depth: mark.Depth, Size: mark.Size}
			}
			return wal.LFSMark{}
		}, func() {})
	})
}

func mayWithhold(s *wal.Facts) bool { return s.Dropped.From != 0 || len(toAsk(s)) > 0 }

func mayWithholdLFS(s *wal.State) bool { return hasLFS(s.LFS) && mayWithhold(&s.Facts) }

// suspects returns what gives the depth at which a key is to be withheld, or zero. An upload that came after the values were dropped is not theirs.
func (c collector) suspects(ctx context.Context, snap *replica.Snapshot) (func(wal.LFSKey) wal.ForkDepth, error) {
	pointed, err := c.pointedByWithheld(ctx, snap)
	if err != nil {
		return nil, err
	}
	var lastDrop wal.Position
	for value, err := range snap.DroppedValues(wal.DroppedValue{}) {
		if err != nil {
			return nil, err
		}
		lastDrop = max(lastDrop, value.Position)
	}
	late := min(lastDrop, c.horizon(snap.State)+1)
	return func(key wal.LFSKey) wal.ForkDepth {
		isUpload := key.Repo == snap.Repo && key.Born >= snap.OldestLFSFolder() && key.Stamp > 0
		switch {
		case pointed[key.OID] && (!isUpload || key.Stamp < late):
			return snap.ForkDepth()
		case c.inherited[key.OID] && !isUpload:
			return snap.ForkDepth() - 1
		}
		return 0
	}, nil
}

// advanceLFS looks at each key for which next has a mark. It gives that to those with no pointer in the list, if any, after calling marking. The others are shown.
func (c collector) advanceLFS(ctx context.Context, snap *replica.Snapshot, next func(wal.LFSKey) wal.LFSMark, marking func()) error {
	keys, err := c.LFSKeys(ctx, snap.Lineage())
	chosen := slices.DeleteFunc(slices.Clone(keys), func(key wal.LFSKey) bool { return next(key).Stage == wal.Shown })
	if err != nil || len(chosen) == 0 {
		return err
	}
	unpointed := map[string]bool{}
	for _, key := range chosen {
		unpointed[key.OID] = true
	}
	if err := c.EachListedLFSPointer(ctx, snap, func(oid string) { delete(unpointed, oid) }); err != nil {
		return err
	}
	unsized := slices.DeleteFunc(chosen, func(key wal.LFSKey) bool { return !unpointed[key.OID] || key.Withheld.Stage != wal.Shown })
	objects, err := jobs.StatLFS(ctx, c.Bucket, unsized)
	if err != nil {
		return err
	}
	sizes := map[wal.LFSKey]int64{}
	for _, o := range objects {
		sizes[o.LFSKey] = o.Size
	}
	advanced := slices.Clone(keys)
	for i, key := range keys {
		switch mark := next(key); {
		case mark.Stage == wal.Shown:
		case unpointed[key.OID]:
			mark.Size = cmp.Or(mark.Size, sizes[key])
			advanced[i].Withheld = mark
			marking()
		default:
			advanced[i].Withheld = wal.LFSMark{}
		}
	}
	if slices.Equal(advanced, keys) {
		return nil
	}
	return c.ReplaceLFS(ctx, snap.State, advanced)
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
