package packer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// A Trunk is stored packs that have exactly the objects which one commit reaches, each once. A day of other
// branches leaves those objects a few to each block of the repository's packs. A clone copies the trunk instead.
type Trunk struct {
	// Tip is zero if there is none.
	Tip git.ID
	// Open returns the packs once all their bytes are here to stay, or else nil.
	Open func() []*pack.File
}

const trunkCopyBytes = 32 << 10

// writeFromTrunk reports false, having written nothing, if the trunk is of no use. The rest of the
// pack is planned as for a client that has the trunk's tip.
func (j *job) writeFromTrunk(w io.Writer) (done bool, err error) {
	namesTree := slices.ContainsFunc(j.Named, func(n Named) bool { return n.Type == git.TypeTree })
	suits := j.isFullClone() && j.Filter == Filter{} && j.OffsetDeltas && !namesTree
	if j.Trunk.Tip.IsZero() || !suits || len(j.Span.Wants) > maxPlanCommits {
		return false, nil
	}
	if _, reaches, err := Beyond(j.ctx, j.Objects.Loosely(), j.Span.Wants, j.Trunk.Tip); !reaches {
		return false, err
	}
	files := j.Trunk.Open()
	if files == nil {
		return false, nil
	}
	rest := &job{Spec: j.Spec, ctx: j.ctx, trunk: pack.NewSet(j.Objects.Cache(), files...).For(j.ctx, nil)}
	rest.Objects = rest.trunk.Or(j.Objects.Loosely())
	rest.Graph = history.NewGraph(j.ctx, rest.Objects, nil)
	rest.Span.Haves = []git.ID{j.Trunk.Tip}
	rest.Thin = true
	p, err := rest.listPlan()
	if errors.Is(err, errTooLarge) || rest.trunkFailure != nil {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, j.writePlan(w, p.heapBytes()+trunkCopyBytes, rest.trunk.Len()+len(p.ids), func(out *stream) error {
		buffer := make([]byte, trunkCopyBytes)
		for _, f := range files {
			if err := f.WriteEntries(j.ctx, cost.Writer(j.ctx, out), buffer); err != nil {
				return err
			}
		}
		return p.write(out)
	})
}

// inTrunk reports whether an object is sent with the trunk. Check trunkFailure afterwards.
func (j *job) inTrunk(id git.ID) bool {
	if j.trunk == nil {
		return false
	}
	_, found, err := j.trunk.Find(id)
	j.trunkFailure = cmp.Or(j.trunkFailure, err)
	return found
}

// Beyond counts the commits that some reach and another does not, and reports whether they reach that one.
// It reports false if there are too many for a list, or if the other has been collected.
func Beyond(ctx context.Context, objects *pack.Set, commits []git.ID, other git.ID) (count int, reaches bool, err error) {
	old, found, err := objects.Find(other)
	if !found {
		return 0, false, err
	}
	err = history.NewGraph(ctx, objects, nil).Walk(history.Span{Wants: commits}, func(s history.Step) error {
		if reaches = s.ID == other; reaches || s.Level < old.Level || count == maxPlanCommits {
			return history.ErrStop
		}
		count++
		return nil
	})
	return count, reaches, err
}

// Missing returns, in the order in which they are best copied, the first forms of what a commit reaches and a trunk
// lacks. Since is the trunk's tip, or zero if it is empty. It fails with [ErrOver] if they take over limitBytes.
func Missing(ctx context.Context, objects *pack.Set, layers history.Layers, tip, since git.ID, trunk *pack.Set, limitBytes int64) (forms []pack.Object, _ error) {
	j := &job{Spec: Spec{Objects: objects, Graph: history.NewGraph(ctx, objects, layers), Span: history.Span{Wants: []git.ID{tip}}}, ctx: ctx}
	const leastBytes = 256 // So the limit bounds the result's memory too.
	add := func(o pack.Object, err error) error {
		if err := cmp.Or(err, j.step(0)); err != nil {
			return err
		}
		if _, has, err := trunk.Find(o.ID); has || err != nil {
			return err
		}
		limitBytes -= max(o.Length, leastBytes)
		if limitBytes < 0 {
			return ErrOver
		}
		forms = append(forms, o)
		return nil
	}
	if !since.IsZero() {
		j.Span.Haves = []git.ID{since}
		p, err := j.listPlan()
		for i := 0; err == nil && i < len(p.ids); i++ {
			err = add(objects.Oldest(p.ids[i]))
		}
		if !errors.Is(err, errTooLarge) {
			return forms, err
		}
	}
	p, err := j.bitmapPlan()
	if err != nil {
		return nil, err
	}
	p.send.Iterate(func(at uint32) bool {
		err = add(p.places.At(place(at)))
		return err == nil
	})
	return forms, err
}

// ErrOver means that a commit reaches too much for a trunk.
var ErrOver = errors.New("too large for a trunk")
