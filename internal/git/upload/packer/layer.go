package packer

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// changesPerObject bounds the changes of many commits, for each object that is stored.
// Real histories have under two. But small commits that add and remove one large tree in
// turn have any number, and a marker does better with those.
const changesPerObject = 8

// A lister works out the changes of commits from their trees.
type lister struct {
	*job
	places *history.Places
	// allowance is how many more changes it will list.
	allowance int
	changes   []history.Change
	earlier   *earlierGraph
}

func (j *job) newLister(places *history.Places, objects int) *lister {
	j.rereads = pack.NewRereads(j.Objects)
	return &lister{job: j, places: places, allowance: 2*maxPlanChanges + changesPerObject*objects}
}

func (l *lister) isSpent() bool { return l.allowance <= 0 || l.rereads.Spent() }

// list returns the changes of a commit, which are valid until the next call. It reports false
// if there are too many.
func (l *lister) list(commit *history.Commit) (_ []history.Change, listed bool, err error) {
	if l.isSpent() {
		return nil, false, nil
	}
	c := comparison{tree: commit.Tree}
	if c.olds, err = l.parentTrees(commit); err != nil {
		return nil, false, err
	}
	found, err := l.changesOf(c)
	if errors.Is(err, errTooLarge) {
		l.allowance -= maxPlanChanges
		return nil, false, nil
	}
	l.allowance -= len(found)
	l.changes = l.changes[:0]
	for i := 0; i < len(found) && err == nil; i++ {
		change := history.Change{Previous: history.Nowhere}
		change.At, err = l.places.Find(found[i].id)
		if err == nil && !found[i].previous.IsZero() {
			change.Previous, err = l.places.Find(found[i].previous)
		}
		l.changes = append(l.changes, change)
	}
	return l.changes, err == nil, err
}

// listTree returns all of a commit's tree as its changes.
func (l *lister) listTree(commit *history.Commit) ([]history.Change, error) {
	l.changes = l.changes[:0]
	m := &marker{job: l.job, places: l.places, bitmap: history.NewBitmap(l.places.Len()), marked: func(at place, _ git.ID) error {
		l.changes = append(l.changes, history.Change{At: at, Previous: history.Nowhere})
		return nil
	}}
	err := m.markTree(commit.Tree)
	l.allowance -= len(l.changes)
	return l.changes, err
}

// WriteLayer writes the [history.Layer] of the packs from the first'th on. Every prefix of them must be closed.
// How much it lists, and which deltas it makes, depends on the build and on what was cached.
func WriteLayer(ctx context.Context, w io.Writer, objects *pack.Set, first int) error {
	return RewriteLayer(ctx, w, objects, first, nil)
}

// RewriteLayer is WriteLayer, and takes what it can from a graph, unless nil, of the same objects in other packs.
func RewriteLayer(ctx context.Context, w io.Writer, objects *pack.Set, first int, earlier *history.Graph) error {
	return writeLayer(ctx, w, objects, first, earlier, func(yield func(pack.Object, error) bool) {
		for _, f := range objects.Files()[first:] {
			for o, err := range cost.Each(ctx, f.All()) {
				if (err != nil || o.Type == git.TypeCommit) && !yield(o, err) {
					return
				}
			}
		}
	})
}

// WritePartialLayer is RewriteLayer for some of the commits of those packs.
func WritePartialLayer(ctx context.Context, w io.Writer, objects *pack.Set, first int, earlier *history.Graph, commits []git.ID) error {
	return writeLayer(ctx, w, objects, first, earlier, func(yield func(pack.Object, error) bool) {
		for _, id := range commits {
			if !yield(objects.Oldest(id)) {
				return
			}
		}
	})
}

func writeLayer(ctx context.Context, w io.Writer, objects *pack.Set, first int, earlier *history.Graph, commits iter.Seq2[pack.Object, error]) error {
	j := &job{Spec: Spec{Objects: objects, Graph: history.NewGraph(ctx, objects, nil)}, ctx: ctx}
	places, err := j.Graph.Places()
	if err != nil {
		return err
	}
	// Most of what is read is in the run, so the older packs need not be ruled out for that.
	places.Remember()
	run := objects.Files()[first:]
	if len(run) == 1 {
		j.Objects = objects.PreferringFiles(slices.Concat(run, objects.PreferredFiles()))
	}
	var storedBytes int64
	for _, f := range run {
		storedBytes += f.Size() - f.IndexBytes()
	}
	var order []place
	var topLevel uint32
	for commit, err := range commits {
		if err != nil {
			return err
		}
		order = append(order, places.Of(commit))
		topLevel = max(topLevel, commit.Level)
	}
	slices.Sort(order)
	start := places.Start(first)
	l, layer := j.newLister(places, objects.Len()-int(start)), history.NewLayerWriter(w, places)
	if earlier != nil {
		if l.earlier, err = newEarlierGraph(earlier, places); err != nil {
			return err
		}
	}
	forward := forwarder{job: j, places: places, earlier: l.earlier}
	if len(objects.PreferredFiles()) > 0 { // It has a copy of its bases, since the older packs cannot be read to and fro.
		forward.keepNear(objects.Files(), first)
	}
	for _, at := range order {
		object, err := places.At(at)
		if err != nil {
			return err
		}
		changes, err := l.addCommit(layer, at, object.ID)
		if err != nil {
			return err
		}
		if topLevel-object.Level < forwardLevels {
			forward.note(changes)
		}
	}
	if err := forward.write(layer, start, storedBytes); err != nil {
		return err
	}
	return layer.Close()
}

// addCommit returns the changes, as list does.
func (l *lister) addCommit(layer *history.LayerWriter, at place, id git.ID) ([]history.Change, error) {
	if first, err := l.places.Find(id); err != nil || first != at {
		return nil, err
	}
	commit, changes, err := l.earlier.commit(id, l.changes[:0])
	if commit != nil {
		l.changes = changes
		return changes, errors.Join(layer.Add(at, commit, changes, true), cost.Check(l.ctx))
	}
	if err == nil {
		commit, err = l.Graph.Commit(id)
	}
	if err != nil {
		return nil, err
	}
	changes, listed, err := l.list(commit)
	if err == nil && !listed && !l.isSpent() {
		changes, err = l.listTree(commit)
		listed = true
	}
	if err != nil {
		return nil, err
	}
	return changes, errors.Join(layer.Add(at, commit, changes, listed), cost.Check(l.ctx))
}
