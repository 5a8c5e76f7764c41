package packer

import (
	"cmp"
	"context"
	"math"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// CheckLayer reports whether all that data says, as the layer of the packs from the first'th on, is true of them.
func CheckLayer(ctx context.Context, objects *pack.Set, first int, partial bool, data []byte) (right bool, err error) {
	j := &job{Spec: Spec{Objects: objects, Graph: history.NewGraph(ctx, objects, nil)}, ctx: ctx}
	places, err := j.Graph.Places()
	if err != nil {
		return false, err
	}
	read := func() (history.LayerFile, error) { return history.LayerFile{Bytes: data, Packs: objects.Files()}, nil }
	c := layerCheck{&lister{job: j, places: places}, history.NewGraph(ctx, objects, func() []history.Layer {
		return []history.Layer{{First: first, End: len(objects.Files()), Partial: partial, Read: read}}
	})}
	if _, err := c.stored.Places(); err != nil {
		return false, err
	}
	for at := places.Start(first); int(at) < places.Len(); at++ {
		object, err := places.At(at)
		switch {
		case err != nil:
		case object.Type != git.TypeCommit:
			right, err = c.deltas(object, at)
		case partial && !c.stored.Stores(object.ID, at):
			right = true
		default:
			right, err = c.commit(object.ID, at)
		}
		if err := cmp.Or(err, cost.Check(ctx)); err != nil || !right {
			return false, err
		}
	}
	return true, nil
}

type layerCheck struct {
	*lister
	// stored reads the layer, and the lister's graph the packs.
	stored *history.Graph
}

func (c layerCheck) commit(id git.ID, at place) (right bool, err error) {
	if first, err := c.places.Find(id); err != nil || first != at {
		return true, err
	}
	want, err := c.Graph.Commit(id)
	if err != nil {
		return false, err
	}
	got, err := c.stored.Commit(id)
	if err != nil {
		return false, err
	}
	if _, has := got.Stored(); !has || got.Tree != want.Tree || got.Time != want.Time || !slices.Equal(got.Parents, want.Parents) {
		return false, nil
	}
	if got.Changes() == nil {
		return true, nil
	}
	said := placesOf(slices.Collect(got.Changes()))
	c.allowance = math.MaxInt // Whoever listed these could afford to.
	if changes, listed, err := c.list(want); err != nil || (listed && slices.Equal(said, placesOf(changes))) {
		return true, err
	}
	all, err := c.listTree(want)
	return slices.Equal(said, placesOf(all)), err
}

func placesOf(changes []history.Change) (all []place) {
	for _, c := range changes {
		all = append(all, c.At)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (c layerCheck) deltas(whole pack.Object, at place) (right bool, err error) {
	for n := 0; ; n++ {
		skipped := 0
		d, _ := c.stored.Delta(at, whole.ID, func(place) bool {
			skipped++
			return skipped > n
		})
		if d.Base == history.Nowhere {
			return true, nil
		}
		if int(d.Base) >= c.places.Len() || d.Size < 0 || d.Size > 2*whole.Size+math.MaxUint16 {
			return false, nil
		}
		old, err := c.places.At(d.Base)
		if err != nil {
			return false, err
		}
		base, err := c.Objects.Body(old)
		if err != nil {
			return false, err
		}
		delta, body := make([]byte, d.Size), make([]byte, whole.Size)
		_, errStream := pack.Inflate(delta, d.Stream)
		applies := errStream == nil && pack.ApplyDelta(body, base, delta) == nil
		if !applies || git.Hash(old.Type, body) != whole.ID {
			return false, nil
		}
	}
}
