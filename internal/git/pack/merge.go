package pack

import (
	"context"
	"io"

	"kedge.dev/kedge/internal/git/scratch"
)

// Merge writes one stored pack that holds the objects of the inputs, in their
// order and in their shallowest forms, by copying compressed bytes. It leaves out
// those forms that omit, if not nil, picks: they must go into an earlier pack, or
// else be nothing that the others need.
//
// It looks at no other pack. A delta whose base is elsewhere keeps its depth
// even if a shallower base exists, so the result asks nothing of the other
// packs that the inputs did not, whatever becomes of those meanwhile.
func Merge(ctx context.Context, out io.Writer, inputs []*File, omit func(Object) bool, space *scratch.Space) error {
	if omit == nil {
		omit = func(Object) bool { return false }
	}
	m := merger{inputs: NewSet(nil, inputs...), omit: omit}
	distinct := 0
	err := eachObject(ctx, inputs, omit, func(o Object) error {
		best, _, err := m.inputs.Shallowest(o.ID)
		if best.File == o.File {
			distinct++
		}
		return err
	})
	if err != nil {
		return err
	}
	if m.out, err = NewWriter(out, distinct, space); err != nil {
		return err
	}
	if err := eachObject(ctx, inputs, omit, func(o Object) error { return m.copy(Object{ID: o.ID, Depth: anyDepth}) }); err != nil {
		return err
	}
	return m.out.Close()
}

func eachObject(ctx context.Context, files []*File, omit func(Object) bool, fn func(Object) error) error {
	for _, f := range files {
		for o, err := range f.All() {
			if err == nil {
				err = ctx.Err()
			}
			if err == nil && !omit(o) {
				err = fn(o)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

type merger struct {
	inputs *Set
	omit   func(Object) bool
	out    *Writer
}

// copy writes want.ID, after its base, unless it has been written or the inputs
// have it only at more than want.Depth.
func (m *merger) copy(want Object) error {
	if _, done := m.out.Depth(want.ID); done {
		return nil
	}
	o, ok, err := m.inputs.Shallowest(want.ID)
	if !ok || o.Depth > want.Depth || m.omit(o) {
		return err
	}
	e, err := o.Entry()
	if err != nil {
		return err
	}
	if !e.IsDelta() {
		return m.out.AddCompressed(o, e.Size, e.Data)
	}
	base := Object{ID: e.BaseID, Depth: o.Depth - 1}
	if err := m.copy(base); err != nil {
		return err
	}
	return m.out.AddDelta(o, base, e.Size, e.Data)
}
