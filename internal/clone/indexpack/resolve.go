package indexpack

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/clone/parallel"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// maxHeldBytes bounds the bases that one core keeps for their later deltas. Beyond it they are built again.
	maxHeldBytes = 32 << 20
	// maxChainDeltas bounds the stack. Git makes no chain of over 4,095.
	maxChainDeltas = 100_000
)

// A resolver builds each delta from its base, depth first, so that each is applied once.
type resolver struct {
	*Pack
	ctx   context.Context
	group *errgroup.Group
}

// A chain is what lies above an object in the search.
type chain struct{ deltas, heldBytes int }

// A buffer is the body of a delta's result. A history's add up to many times the size of memory, so they are used again.
type buffer struct{ bytes []byte }

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func (p *Pack) resolve(ctx context.Context, roots []number) error {
	r := &resolver{Pack: p}
	r.group, r.ctx = parallel.Group(ctx)
	parallel.Start(r.ctx, r.group, roots, r.resolveRoot)
	return r.group.Wait()
}

func (r *resolver) resolveRoot(n number) (err error) {
	body := r.keptOf(n)
	if e := r.entry(n); e.kind == 0 {
		h, _ := r.header(n)
		e.kind = git.Type(h.Kind)
		if body == nil && e.kind != git.TypeBlob {
			body, err = r.build(n)
		}
		if err == nil {
			err = r.admit(n, body, nil)
		}
	}
	if err == nil {
		_, err = r.resolveChildren(n, body, chain{})
	}
	return err
}

// resolveChildren resolves all that is built on n, whose body may be nil. It gives deltas that have deltas of their
// own to idle cores, and then reports that body is shared.
func (r *resolver) resolveChildren(n number, body []byte, above chain) (shared bool, err error) {
	e := r.entry(n)
	for e.child != 0 && err == nil {
		child := e.child
		e.child = r.entry(child).sibling
		if body == nil {
			if body, err = r.build(n); err != nil {
				break
			}
		}
		base, below := body, chain{above.deltas + 1, above.heldBytes + len(body)}
		if e.child != 0 && r.group.TryGo(func() error { return r.resolveDelta(child, n, base, chain{deltas: below.deltas}) }) {
			shared = true
			continue
		}
		if below.heldBytes > maxHeldBytes && r.entry(child).child != 0 {
			body = nil
		}
		err = r.resolveDelta(child, n, base, below)
	}
	return shared, err
}

func (r *resolver) resolveDelta(n, baseNumber number, base []byte, above chain) (err error) {
	if above.deltas > maxChainDeltas {
		return fmt.Errorf("the pack has a chain of over %d deltas", maxChainDeltas)
	}
	b := buffers.Get().(*buffer)
	if b.bytes, err = r.apply(n, base, b.bytes); err != nil {
		return err
	}
	if e := r.entry(n); e.kind == 0 {
		e.base, e.kind = baseNumber, r.entry(baseNumber).kind
		sum := newHasher(r.options.Hash, e.kind, int64(len(b.bytes)))
		_, _ = sum.Write(b.bytes) // A hash takes anything.
		if e.id, err = sum.finish(); err == nil {
			err = r.admit(n, b.bytes, base)
		}
	}
	if err := cmp.Or(err, r.ctx.Err()); err != nil {
		return err
	}
	if above.heldBytes+len(b.bytes) > maxHeldBytes { // Nothing here may keep the body alive.
		_, err = r.resolveChildren(n, b.bytes, above)
		return err
	}
	shared, err := r.resolveChildren(n, b.bytes, above)
	if !shared {
		buffers.Put(b)
	}
	return err
}

// admit enters a hashed object in the table, with what it names. A blob's body may be nil, and so may the base.
func (r *resolver) admit(n number, body, base []byte) error {
	e := r.entry(n)
	waiting, err := r.table.add(e.id, e.kind, n)
	if err != nil {
		return err
	}
	for waiting != 0 {
		w := r.entry(waiting)
		e.child, w.sibling, waiting = waiting, e.child, w.sibling
	}
	if e.kind == git.TypeBlob {
		return r.options.Listener.BlobArrived(e.id, func(w io.Writer) error { return r.copyBody(w, n, body) })
	}
	if err := r.needLinks(e, body, base); err != nil {
		return fmt.Errorf("%s %s: %w", e.kind, e.id, err)
	}
	return nil
}

func (r *resolver) needLinks(e *entry, body, base []byte) error {
	switch e.kind {
	case git.TypeTree: // What its base names is needed already.
		return git.ChangedEntries(e.id.Hash(), base, body, func(named git.TreeEntry) error {
			if t := named.Mode.Type(); t != git.TypeCommit {
				return r.table.need(named.ID, t)
			}
			return nil
		})
	case git.TypeTag:
		tag, err := git.ParseTag(body)
		if err != nil {
			return err
		}
		return r.table.need(tag.Object, tag.Type)
	}
	commit, err := git.ParseCommit(body)
	if err != nil {
		return err
	}
	if !r.options.Shallow[e.id] {
		for _, parent := range commit.Parents {
			err = cmp.Or(err, r.table.need(parent, git.TypeCommit))
		}
	}
	return cmp.Or(err, r.table.need(commit.Tree, git.TypeTree))
}

// apply builds a delta's result, in dst if that is large enough.
func (p *Pack) apply(n number, base, dst []byte) ([]byte, error) {
	delta, err := p.inflated(n)
	if err != nil {
		return nil, err
	}
	_, size, err := pack.DeltaSizes(delta)
	if err = cmp.Or(err, checkFits(size)); err == nil {
		dst = slices.Grow(dst[:0], int(size)+1)[:size] // An empty body is not nil.
		err = pack.ApplyDelta(dst, base, delta)
	}
	if err != nil {
		return nil, damagedAt(p.entry(n).offset, err)
	}
	return dst, nil
}
