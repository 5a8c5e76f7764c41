package pack

import (
	"cmp"
	"context"
	"io"
	"iter"

	"kedge.dev/kedge/internal/git/scratch"
)

// A Merger holds the objects of some packs, in their order and in their shallowest
// forms. Its cost follows the number of objects, however many packs they are in.
type Merger struct {
	inputs []*File
	space  *scratch.Space
	// best has the shallowest form of each of ids, by its number.
	ids  *scratch.IDs
	best []formPlace
}

type formPlace struct {
	file, row uint32
	depth     uint8
}

// NewMerger reads the indexes of the inputs. With a nil space it works on the heap.
func NewMerger(ctx context.Context, inputs []*File, space *scratch.Space) (m *Merger, err error) {
	forms := 0
	for _, f := range inputs {
		forms += f.count
	}
	m = &Merger{inputs: inputs, space: space}
	if m.ids, err = scratch.NewIDs(space, forms); err != nil {
		return nil, err
	}
	if m.best, err = scratch.Make[formPlace](space, forms); err != nil {
		return nil, err
	}
	for i, f := range inputs {
		for o, err := range f.All() {
			if err != nil {
				return nil, err
			}
			if n, added := m.ids.Add(o.ID); added || o.Depth < int(m.best[n].depth) {
				m.best[n] = formPlace{uint32(i), o.Row, uint8(o.Depth)}
			}
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// at checks the id, since the scratch space may be on a disk that is not trusted.
func (m *Merger) at(n int) (Object, error) {
	if p := m.best[n]; int(p.file) < len(m.inputs) {
		if o, err := m.inputs[p.file].At(int(p.row)); err != nil || o.ID == m.ids.At(n) {
			return o, err
		}
	}
	return Object{}, scratch.ErrDamaged
}

// All yields each object once, and stops after an error.
func (m *Merger) All() iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for n := range m.ids.Len() {
			if o, err := m.at(n); !yield(o, err) || err != nil {
				return
			}
		}
	}
}

// Write writes one stored pack, by copying compressed bytes. It leaves out the
// objects that omit, if not nil, picks: they must go into an earlier pack, or else
// be nothing that the others need.
//
// It looks at no other pack. A delta whose base is elsewhere keeps its depth
// even if a shallower base exists. So the result depends on no form in another
// pack that the inputs did not depend on, and stays valid if those packs are
// replaced meanwhile.
func (m *Merger) Write(ctx context.Context, out io.Writer, omit func(Object) bool) (err error) {
	if omit == nil {
		omit = func(Object) bool { return false }
	}
	count := 0
	for o, err := range m.All() {
		if err != nil {
			return err
		}
		if !omit(o) {
			count++
		}
	}
	w := mergeWriter{Merger: m, omit: omit}
	if w.out, err = NewWriter(out, count, m.space); err != nil {
		return err
	}
	for n := range m.ids.Len() {
		if err := cmp.Or(ctx.Err(), w.copy(n, anyDepth)); err != nil {
			return err
		}
	}
	return w.out.Close()
}

type mergeWriter struct {
	*Merger
	omit func(Object) bool
	out  *Writer
}

// copy writes object n, after its base, unless it has been written or is deeper
// than maxDepth.
func (w mergeWriter) copy(n, maxDepth int) error {
	if _, done := w.out.Depth(w.ids.At(n)); done {
		return nil
	}
	o, err := w.at(n)
	if err != nil || o.Depth > maxDepth || w.omit(o) {
		return err
	}
	e, err := o.Entry()
	if err != nil {
		return err
	}
	if !e.IsDelta() {
		return w.out.copyWhole(o, e)
	}
	base := Object{ID: e.BaseID, Depth: o.Depth - 1}
	if n, ok := w.ids.Find(base.ID); ok {
		if err := w.copy(n, base.Depth); err != nil {
			return err
		}
	}
	return w.out.CopyDelta(o, base, e)
}
