package prune

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/pack"
)

// Rescue returns what has to take the place of the condemned packs: all that the roots and the other
// packs need of them, unless an earlier pack that stays has it. The Selection has a share for every pack.
//
// It reads each object that it saves. A graph would leave out what a commit's parent reaches, and the
// pack that keeps that for the parent may come after the one in whose place the commit's tree goes.
func Rescue(ctx context.Context, l List, condemned []bool, roots iter.Seq2[git.ID, error]) (Selection, error) {
	m := newMarker(l, func(n int) bool { return condemned[n] })
	if err := m.addRoots(ctx, roots); err != nil {
		return Selection{}, err
	}
	first := slices.Index(condemned, true)
	done := cost.Tally(ctx, "later packs looked through", len(m.files)-first)
	for n := first; n < len(m.files); n++ {
		if !condemned[n] {
			if err := m.eachNeed(ctx, n, walker.need); err != nil {
				return Selection{}, err
			}
		}
		done.Add(1)
	}
	if err := m.finish(ctx); err != nil {
		return Selection{}, err
	}
	if err := m.markPointers(ctx); err != nil {
		return Selection{}, err
	}
	return m.selection(ctx)
}

// CheckRescue fails with [pack.ErrUnsound] if a pack that stays needs an object of the condemned ones, and will no longer
// have it in its prefix. Outputs returns the packs that are to go just before the n'th. It does not depend on any marks.
func CheckRescue(ctx context.Context, l List, condemned []bool, outputs func(n int) []*pack.File) error {
	m, first := newMarker(l, func(n int) bool { return condemned[n] }), slices.Index(condemned, true)
	prefix := pack.NewSet(nil, m.files[:first]...)
	isKept := func(w walker, id git.ID) error {
		if _, goes, err := w.within.Find(id); !goes {
			return err
		}
		if _, stays, err := prefix.For(w.ctx, nil).Find(id); stays || err != nil {
			return err
		}
		return fmt.Errorf("%w: a later pack needs %v, which it lacks", pack.ErrUnsound, id)
	}
	for n := first; n < len(m.files); n++ {
		prefix = prefix.With(outputs(n)...)
		if !condemned[n] {
			prefix = prefix.With(m.files[n])
			if err := m.eachNeed(ctx, n, isKept); err != nil {
				return err
			}
		}
	}
	return nil
}

// WithBases returns what must be kept of the condemned packs for some of their objects to be copied without rebuilding anything:
// those objects, the stored bases of their deltas, and all that those need. It leaves out the selections that have been copied.
func WithBases(ctx context.Context, l List, condemned []bool, wanted, copied []Selection) (Selection, error) {
	m := newMarker(l, func(n int) bool { return condemned[n] })
	m.keepsBases = true
	for _, s := range copied {
		for _, h := range s.shares {
			for row := range roaring.Values(h.rows) {
				m.packs[m.numbers[h.file]].marked.add(row)
				m.packs[m.numbers[h.file]].read.add(row)
			}
		}
	}
	err := m.addRoots(ctx, func(yield func(git.ID, error) bool) {
		for _, s := range wanted {
			for o, err := range s.All() {
				if !yield(o.ID, err) {
					return
				}
			}
		}
	})
	if err == nil {
		err = m.finish(ctx)
	}
	if err != nil {
		return Selection{}, err
	}
	for _, s := range copied {
		for _, h := range s.shares {
			for row := range roaring.Values(h.rows) {
				m.packs[m.numbers[h.file]].marked.remove(row)
			}
		}
	}
	return m.selection(ctx)
}

// eachNeed calls fn, with repeats, for objects that together reach all that the n'th pack needs of earlier ones:
// whatever any of its objects names, reachable or not, and the bases of its deltas.
func (m *marker) eachNeed(ctx context.Context, n int, fn func(walker, git.ID) error) error {
	f := m.files[n]
	if !f.HasGraph() {
		return m.inParts(ctx, f.Len(), func(w walker, row int) error { return w.readNeeds(f, row, fn) })
	}
	g, err := graph.Open(ctx, f)
	if err != nil {
		return err
	}
	needs := func(yield func(git.ID, error) bool) {
		for need, err := range g.Needs() {
			if !yield(need.ID, err) {
				return
			}
		}
	}
	if err := m.eachID(ctx, needs, fn); err != nil {
		return err
	}
	unlisted, err := g.Strays()
	if err != nil {
		return err
	}
	for record, err := range cost.Each(ctx, g.Records()) {
		if err != nil {
			return err
		}
		if row, own := g.Row(record.Target); own && !record.Listed && !record.Tag {
			unlisted = append(unlisted, row)
		}
	}
	return m.walker(ctx).eachNeedUnder(f, unlisted, fn)
}

// eachNeedUnder is eachNeed for some of a pack's trees, and for all its trees under them, listed or not.
func (w walker) eachNeedUnder(f *pack.File, trees []uint32, fn func(walker, git.ID) error) error {
	seen := roaring.BitmapOf(trees...)
	for trees = seen.ToArray(); len(trees) > 0; trees = trees[1:] {
		o, err := w.source.At(f, int(trees[0]))
		if err != nil {
			return err
		}
		err = w.eachLink(o, git.ID{}, func(id git.ID) error {
			own, isOwn, err := f.Find(id)
			if !isOwn && err == nil {
				return fn(w, id)
			}
			if own.Type == git.TypeTree && seen.CheckedAdd(own.Row) {
				trees = append(trees, own.Row)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readNeeds is eachNeed for one object of a pack whose objects are all read. What a tree shares with its base is needed by that.
func (w walker) readNeeds(f *pack.File, row int, fn func(walker, git.ID) error) error {
	o, err := w.source.At(f, row)
	var e pack.Entry
	if err == nil && o.Depth > 0 {
		e, err = o.Entry()
	}
	if err == nil && e.Kind == pack.KindRefDelta {
		err = fn(w, e.BaseID)
	}
	if err != nil {
		return err
	}
	return w.eachLink(o, e.BaseID, func(id git.ID) error {
		if _, isOwn, err := f.Find(id); isOwn || err != nil {
			return err
		}
		return fn(w, id)
	})
}

// selection returns the marked objects.
func (m *marker) selection(ctx context.Context) (Selection, error) {
	s := Selection{shares: make([]share, len(m.files))}
	return s, m.InParallel(ctx, len(m.files), func(ctx context.Context, n int) (err error) {
		rows := roaring.New()
		if p := m.packs[n]; p != nil {
			rows = p.marked.bitmap()
		}
		s.shares[n], err = newShare(ctx, m.files[n], rows)
		return err
	})
}
