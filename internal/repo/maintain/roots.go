package maintain

import (
	"context"
	"iter"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// heldByPurge is one of [Report.HeldBack].
const heldByPurge = "a purge has taken an old value of a ref, so nothing tells what that reached; collect again once the window has passed since the purge"

type ids = iter.Seq2[git.ID, error]

// roots is what a collection keeps. Source has all the state's packs, and run is those that are being marked.
func (c collector) roots(ctx context.Context, snap *replica.Snapshot, source *pack.Set, run []*pack.File, from wal.Position) iter.Seq2[git.ID, error] {
	if snap.Withheld == nil {
		return c.retainedValues(ctx, snap.State, source, run, from, droppedIDs(snap.State))
	}
	withheld := c.NewSource([]*pack.File{snap.WithheldFile()}).For(ctx, nil)
	return func(yield func(git.ID, error) bool) {
		for id, err := range namedOutside(ctx, withheld) {
			if !yield(id, err) {
				return
			}
		}
		c.retainedValues(ctx, snap.State, source, run, from, droppedRoots(snap.State, withheld))(yield)
	}
}

// listToMark is listOf for a repository's marking. That keeps two kinds of LFS pointer for good, unless they are banned. If an object may
// be private, it keeps all, since only a pointer shows its object to others. Otherwise it keeps those from whose id a purge could not tell the object.
func (c collector) listToMark(files []*pack.File, lfs wal.Catalog, bans wal.Bans) prune.List {
	list := c.listOf(files)
	if hasLFS(lfs) {
		list.KeepsPointer = func(blob git.ID, oid string, size int64) bool {
			_, isBanned := slices.BinarySearchFunc(bans.Objects, blob, git.ID.Compare)
			return !isBanned && (lfs.HasPrivate || !slices.Contains(git.LFSPointerIDs(oid, size), blob))
		}
	}
	return list
}

func hasLFS(c wal.Catalog) bool { return len(c.Tables)+len(c.Recent) > 0 || c.Partial }

// retainedValues is [history.Roots] and what a mirror has dropped, without the old values that a ban has given up.
// A present value is a root whatever it reaches, so no ban can break a ref.
//
// What such an old value reached is still retained, unless it reaches a ban too. Once the value is gone, nothing
// leads there. So until the window has passed since the ban, every object that reaches no ban is a root.
func (c collector) retainedValues(ctx context.Context, s *wal.State, source *pack.Set, run []*pack.File, from wal.Position, dropped ids) ids {
	since := func(p wal.Position) iter.Seq2[git.ID, error] { return history.Roots(ctx, s, c.Replica.ReadFile, p) }
	isBanRecent := s.Log.Banned.Position > from
	if !isBanRecent && s.Dropped.From == 0 {
		return since(from)
	}
	return func(yield func(git.ID, error) bool) {
		tracer, err := prune.NewTracer(source, s.Log.Banned.Objects)
		if err != nil {
			yield(git.ID{}, err)
			return
		}
		anyPurged := false
		yieldClean := func(values ids) bool {
			for id, err := range cost.Each(ctx, values) {
				isClean := true
				if err == nil {
					isClean, err = isStoredAndClean(ctx, source, tracer, id)
				}
				anyPurged = anyPurged || !isClean
				if (isClean || err != nil) && (!yield(id, err) || err != nil) {
					return false
				}
			}
			return true
		}
		if !yieldClean(dropped) {
			return
		}
		if isBanRecent {
			if !yieldClean(since(from)) || (anyPurged && !yieldClean(objectsOf(run))) {
				return
			}
			c.keptForPurge = anyPurged && (from > history.Oldest(s) || s.Expired > 0)
		}
		since(max(from, s.Log.Banned.Position))(yield)
	}
}

func droppedIDs(s *wal.State) iter.Seq2[git.ID, error] {
	return func(yield func(git.ID, error) bool) {
		for value, err := range s.DroppedValues(wal.DroppedValue{}) {
			if !yield(value.ID, err) {
				return
			}
		}
	}
}

// isStoredAndClean takes a nil tracer if no banned object is stored.
func isStoredAndClean(ctx context.Context, source *pack.Set, tracer *prune.Tracer, id git.ID) (bool, error) {
	if _, stored, err := source.First(id); err != nil || !stored || tracer == nil {
		return stored, err
	}
	reaches, err := tracer.Reaches(ctx, id)
	return !reaches, err
}

// objectsOf yields the commits first, since a tree is traced soonest against its parent commit's.
func objectsOf(files []*pack.File) iter.Seq2[git.ID, error] {
	return func(yield func(git.ID, error) bool) {
		for _, commits := range []bool{true, false} {
			for _, f := range slices.Backward(files) {
				for o, err := range f.All() {
					if (err != nil || (o.Type == git.TypeCommit) == commits) && !yield(o.ID, err) {
						return
					}
				}
			}
		}
	}
}
