package pack

import (
	"context"
	"io"
	"iter"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/scratch"
)

// A Plan describes a pack that is to replace others.
type Plan struct {
	// Inputs are the packs that the objects are taken from.
	Inputs []*File
	// Keep yields the ids to take, in the order wanted; repeats are ignored.
	// If it is nil, every object of Inputs is taken, in their order.
	Keep iter.Seq2[git.ID, error]
	// Source resolves the deltas of Inputs.
	Source *Set
	// Before is what will precede the new pack, and so may hold its delta
	// bases. If it is nil the new pack is self-contained.
	Before *Set
	// Space holds about 100 bytes for each object. Nil means the heap.
	Space *scratch.Space
}

// Rewrite writes one stored pack by copying compressed bytes, and returns its
// number of objects. No object ends up deeper than its shallowest form in the
// inputs. Only a delta whose base is in neither the new pack nor those before
// it is inflated, to be stored whole. That the objects kept are closed is the
// caller's concern.
func Rewrite(ctx context.Context, out io.Writer, p Plan) (int, error) {
	r := rewriter{Plan: p, inputs: NewSet(nil, p.Inputs...)}
	if err := r.choose(ctx); err != nil {
		return 0, err
	}
	var err error
	if r.w, err = NewWriter(out, r.kept.Len(), p.Space); err != nil {
		return 0, err
	}
	for n := range r.kept.Len() {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		if err := r.copy(r.kept.At(n), anyDepth); err != nil {
			return 0, err
		}
	}
	return r.kept.Len(), r.w.Close()
}

type rewriter struct {
	Plan
	inputs *Set
	kept   *scratch.IDs
	w      *Writer
}

func (r *rewriter) choose(ctx context.Context) (err error) {
	total := 0
	for _, f := range r.Inputs {
		total += f.Len()
	}
	if r.kept, err = scratch.NewIDs(r.Space, total); err != nil {
		return err
	}
	keep := r.Keep
	if keep == nil {
		keep = r.everything
	}
	for id, err := range keep {
		if err == nil {
			err = ctx.Err()
		}
		if err == nil && r.kept.Len() == total {
			// There is no room for a new id, so this had better be a repeat.
			if _, ok := r.kept.Find(id); !ok {
				err = missing(id)
			}
		}
		if err != nil {
			return err
		}
		r.kept.Add(id)
	}
	return nil
}

func (r *rewriter) everything(yield func(git.ID, error) bool) {
	for _, f := range r.Inputs {
		for o, err := range f.All() {
			if !yield(o.ID, err) {
				return
			}
		}
	}
}

// copy writes id, after its base, unless it has been written or has no form
// with a depth below the given one.
func (r *rewriter) copy(id git.ID, below int) error {
	if _, done := r.w.Depth(id); done {
		return nil
	}
	o, ok, err := r.inputs.Shallowest(id)
	switch {
	case err != nil:
		return err
	case !ok:
		return missing(id)
	case o.Depth >= below:
		return nil
	case o.Depth > 0:
		e, err := o.Entry()
		if err != nil {
			return err
		}
		if _, kept := r.kept.Find(e.BaseID); kept {
			if err := r.copy(e.BaseID, o.Depth); err != nil {
				return err
			}
		}
	}
	return r.w.Copy(o, r.Source, r.Before)
}
