package rewrite

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

// sections is the order of the types in a pack.
var sections = [...]uint64{git.TypeCommit: 0, git.TypeTag: 1, git.TypeTree: 2, git.TypeBlob: 3}

func (p *plan) write(out io.Writer) error {
	made, err := p.spool.Finish()
	if err != nil {
		return err
	}
	w, err := pack.NewWriter(out, len(p.nodes), p.space)
	if err != nil {
		return err
	}
	p.sort(func(n *node) [2]uint64 { return [2]uint64{sections[n.typ]<<8 | uint64(n.class), uint64(^n.born)} })
	done := cost.Tally(p.ctx, "objects written", len(p.order))
	for _, n := range p.order {
		done.Add(1)
		if err := p.writeOne(w, made, n, 0); err != nil {
			return err
		}
	}
	return w.Close()
}

// writeOne writes an object after its base, unless it has been written. Waiting counts the deltas that wait for it.
func (p *plan) writeOne(w *pack.Writer, made []byte, n number, waiting int) error {
	if waiting > pack.MaxDepth {
		return fmt.Errorf("%w: the chain of deltas on %v is too long", pack.ErrUnsound, p.id(n))
	}
	if _, done := w.Depth(p.id(n)); done {
		return nil
	}
	o, err := p.form(n)
	if err != nil {
		return err
	}
	at := p.node(n)
	base := pack.Object{ID: at.previous, Depth: int(at.thinDepth) - 1}
	if at.base != 0 {
		if err := p.writeOne(w, made, at.base, waiting+1); err != nil {
			return err
		}
		base.ID = p.id(at.base)
		base.Depth, _ = w.Depth(base.ID)
	}
	stream := made[at.start:][:at.length]
	switch {
	case at.length == 0, base.Depth >= pack.MaxDepth: // A base that is stored twice can be deeper than was planned.
		return w.Copy(o, p.Source, p.Before)
	case base.Depth < 0:
		return w.AddCompressed(o, int64(at.size), stream)
	}
	return w.AddDelta(o, base, int64(at.size), stream)
}

// Extract writes the objects of f that are chosen, as they are and in their order. Whatever
// else of f they rest on must be in an earlier pack.
func Extract(ctx context.Context, out io.Writer, space *scratch.Space, f *pack.File, chosen func(pack.Object) bool) error {
	count := 0
	for o, err := range f.All() {
		if err != nil {
			return err
		}
		if chosen(o) {
			count++
		}
	}
	w, err := pack.NewWriter(out, count, space)
	if err != nil {
		return err
	}
	source := pack.NewSet(nil, f)
	for o, err := range f.All() {
		if err == nil && chosen(o) {
			err = w.Keep(o, source)
		}
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return err
		}
	}
	return w.Close()
}
