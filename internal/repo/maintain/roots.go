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
)

// heldByPurge is one of [Report.HeldBack].
const heldByPurge = "a purge has taken an old value of a ref, so nothing tells what that reached; collect again once the window has passed since the purge"

// roots is [history.Roots] without the old values that a ban has given up. Source has all the state's packs, and run is those that are being marked.
// A present value is a root whatever it reaches, so no ban can break a ref.
//
// What such an old value reached is still retained, unless it reaches a ban too. Once the value is gone, nothing
// leads there. So for as long as its event is retained, every object that reaches no ban is a root.
func (c collector) roots(ctx context.Context, s *wal.State, source *pack.Set, run []*pack.File, from wal.Position) iter.Seq2[git.ID, error] {
	since := func(p wal.Position) iter.Seq2[git.ID, error] { return history.Roots(ctx, s, c.Replica.ReadFile, p) }
	if s.Log.Banned.Position <= from {
		return since(from)
	}
	return func(yield func(git.ID, error) bool) {
		tracer, err := prune.NewTracer(source, s.Log.Banned.Objects)
		if err != nil {
			yield(git.ID{}, err)
			return
		}
		anyPurged := false
		yieldClean := func(ids iter.Seq2[git.ID, error]) bool {
			for id, err := range cost.Each(ctx, ids) {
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
		if !yieldClean(since(from)) || (anyPurged && !yieldClean(objectsOf(run))) {
			return
		}
		c.keptForPurge = anyPurged && (from > history.Oldest(s) || s.Expired > 0)
		since(s.Log.Banned.Position)(yield)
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
