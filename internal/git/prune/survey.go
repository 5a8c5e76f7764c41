package prune

import (
	"context"
	"errors"
	"iter"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// ErrUnreached means that the roots do not lead to the object that was to vouch for the first packs.
var ErrUnreached = errors.New("nothing reaches the tip of the packs that were taken for live")

// errDepends ends the search for what a pack depends on.
var errDepends = errors.New("it needs a dead object")

// A Survey says which objects some roots reach.
type Survey struct {
	// Live has a share for every pack. Those of the packs that were not surveyed are empty.
	Live Selection
	// Dead counts each pack's objects that are live in no pack. Its other rows, unless they are in Live, repeat an earlier pack's.
	Dead []int

	marker *marker
}

// NewSurvey marks in the packs from first on, and takes all of the earlier ones for live. If tip is not
// zero, that is only because it reaches them. Then it fails with [ErrUnreached] unless a root or a later pack leads to tip.
func NewSurvey(ctx context.Context, l List, first int, tip git.ID, roots iter.Seq2[git.ID, error]) (_ *Survey, err error) {
	m := newMarker(l, func(n int) bool { return n >= first })
	m.watched = tip
	if err := m.findRepeats(ctx); err != nil {
		return nil, err
	}
	if err := m.addRoots(ctx, roots); err != nil {
		return nil, err
	}
	if err := m.finish(ctx); err != nil {
		return nil, err
	}
	if !tip.IsZero() && !m.met.Load() {
		return nil, ErrUnreached
	}
	if err := m.markPointers(ctx); err != nil {
		return nil, err
	}
	v := &Survey{Dead: make([]int, len(m.files)), marker: m}
	if v.Live, err = m.selection(ctx); err != nil {
		return nil, err
	}
	return v, m.InParallel(ctx, len(m.files)-first, func(ctx context.Context, i int) error { return v.countDead(ctx, first+i) })
}

// findRepeats prepares to follow the graphs, which name an object by their own pack's row even if an earlier pack has it too.
func (m *marker) findRepeats(ctx context.Context) error {
	done := cost.Tally(ctx, "objects looked for in earlier packs", 0)
	return m.InParallel(ctx, len(m.files), func(ctx context.Context, n int) error {
		f, p := m.files[n], m.packs[n]
		if p == nil || !f.HasGraph() {
			return nil
		}
		p.repeats = roaring.New()
		earlier := pack.NewSet(nil, m.files[:n]...).For(ctx, nil)
		for o, err := range cost.Each(ctx, f.Rows(ctx, 0, f.Len())) {
			var repeats bool
			if err == nil {
				_, repeats, err = earlier.Find(o.ID)
			}
			if err != nil {
				return err
			}
			if repeats {
				p.repeats.Add(o.Row)
			}
		}
		done.Add(int64(f.Len()))
		return nil
	})
}

func (v *Survey) countDead(ctx context.Context, n int) error {
	w := v.marker.walker(ctx)
	f, p := w.files[n], w.packs[n]
	for row := range uint32(f.Len()) {
		switch {
		case p.marked.has(row):
		case p.repeats != nil && !p.repeats.Contains(row):
			v.Dead[n]++
		default:
			o, err := w.source.At(f, int(row))
			if err != nil {
				return err
			}
			first, in, err := w.locate(o.ID)
			if err := errors.Join(err, cost.Check(ctx)); err != nil {
				return err
			}
			if in != nil && !in.marked.has(first.Row) {
				v.Dead[n]++
			}
		}
	}
	return nil
}

// AddDependents also chooses each pack that needs a dead object of a chosen one, if only as the base of a delta.
// Otherwise the rescue would have to keep that object. Chosen may be of only the first packs.
func (v *Survey) AddDependents(ctx context.Context, chosen []bool) error {
	m, dying := v.marker, pack.NewSet(nil)
	for n := range chosen {
		if !chosen[n] && dying.Len() > 0 {
			err := m.eachNeed(ctx, n, func(w walker, id git.ID) error {
				if _, found, err := dying.For(w.ctx, nil).Find(id); !found {
					return err
				}
				o, in, err := w.locate(id)
				if in != nil && chosen[w.numbers[o.File]] && !in.marked.has(o.Row) {
					return errDepends
				}
				return err
			})
			if chosen[n] = errors.Is(err, errDepends); err != nil && !chosen[n] {
				return err
			}
		}
		if chosen[n] && v.Dead[n] > 0 {
			dying = dying.With(m.files[n])
		}
	}
	return nil
}
