package ingest

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// maxWorkers bounds the cores that one push takes.
	maxWorkers = 8
	// bytesPerWorker is the amount of pack that justifies another worker.
	bytesPerWorker = 256 << 10
	// maxPendingBases bounds the bases that one worker keeps because further
	// deltas wait for them. Git's default packs need at most 50.
	maxPendingBases = 1024
)

// A resolver shares the entries among workers.
type resolver struct {
	*sentPack
	workers        []*worker
	resolved       atomic.Int64
	hasLFSPointers atomic.Bool
	// rewritten counts the bytes of the deltas' results that are stored whole, and
	// baseBytes those of the stored objects that the deltas rest on.
	rewritten, baseBytes atomic.Int64
}

// resolve gives every entry its id. Entries form trees: a whole entry or a
// stored object is a root, and deltas hang under their bases. An entry in a
// cycle is under no root, and is caught as unresolved.
func resolve(p *sentPack) (hasLFSPointers bool, err error) {
	r := &resolver{sentPack: p}
	if len(p.entries) > 0 {
		err = r.resolveAll()
	}
	return r.hasLFSPointers.Load(), err
}

func (r *resolver) resolveAll() error {
	// One worker has all of an entry. Others would be idle, and yet keep processors from other requests.
	share := bytesPerWorker
	for i := range r.entries {
		share = max(share, int(r.entries[i].end-r.entries[i].start))
	}
	r.startWorkers(min(max(1, len(r.input)/share), runtime.GOMAXPROCS(0), maxWorkers))
	defer r.releaseWorkers()
	bases := make([]git.ID, min(r.refBases.Len(), pack.MaxGathered))
	for n := range bases {
		bases[n] = r.refBases.At(n)
	}
	r.expectParents()
	if err := r.Live.Gather(bases); err != nil {
		return err
	}
	if err := r.each(len(r.entries), (*worker).fromEntry); err != nil {
		return err
	}
	// An unresolved base may be a delta of this very pack, so copy from
	// condemned packs only when all else has been tried.
	for _, mayCopy := range []bool{false, true} {
		err := r.each(r.refBases.Len(), func(w *worker, n int) error { return w.fromStored(n, mayCopy) })
		if err != nil {
			return err
		}
	}
	for n := range r.refBases.Len() {
		if r.refDeltas[n].Load() != 0 {
			return refuse("the pack has a delta against %v, which neither it nor the repository holds; "+
				withoutDeltas, r.refBases.At(n))
		}
	}
	for _, w := range r.workers {
		if _, err := w.spool.Finish(); err != nil {
			return err
		}
		r.spools = append(r.spools, w.spool)
	}
	return nil
}

// expectParents is for the checks that follow a small push's, which read its commits' parents.
func (r *resolver) expectParents() {
	if !r.isSmall() || !r.Live.Borrows() {
		return
	}
	var parents []git.ID
	for i := range r.entries {
		if h, _ := r.parse(&r.entries[i]); h.Kind == pack.Kind(git.TypeCommit) && r.inflated[i] != nil {
			commit, _ := git.ParseCommit(r.inflated[i]) // Examine will report any fault.
			parents = append(parents, commit.Parents[:min(len(commit.Parents), 2)]...)
		}
	}
	r.Live.Expect(func() []git.ID { return parents }, nil)
}

// each shares the numbers below count among the workers.
func (r *resolver) each(count int, fn func(*worker, int) error) error {
	var next atomic.Int64
	run := func(w *worker) error {
		for n := next.Add(1); n <= int64(count); n = next.Add(1) {
			if err := fn(w, int(n-1)); err != nil {
				next.Store(int64(count))
				return err
			}
		}
		return nil
	}
	if len(r.workers) == 1 {
		return run(r.workers[0])
	}
	var group errgroup.Group
	for _, w := range r.workers {
		group.Go(guard.Func(func() error { return run(w) }))
	}
	return group.Wait()
}

// A base is a resolved object, and the deltas that still wait for it.
type base struct {
	typ   git.Type
	body  buffer
	depth int
	// ref is none unless the base is an entry of this pack.
	ref entryRef
	// condemned means that nothing may be built on the base.
	condemned      bool
	byOffset, byID entryRef
}

func (b *base) done() bool { return b.byOffset == 0 && b.byID == 0 }

func (r *resolver) nextDelta(b *base) (ref entryRef) {
	list := &b.byOffset
	if *list == 0 {
		list = &b.byID
	}
	ref, *list = *list, r.entry(*list).sibling
	return ref
}

// asBase takes the deltas that wait for a resolved entry. If an object is in
// the pack twice, only the first to be resolved gets those that name its id.
func (r *resolver) asBase(ref entryRef, body buffer) base {
	e := r.entry(ref)
	b := base{typ: e.typ, body: body, depth: int(e.depth), ref: ref, byOffset: e.child}
	if n, ok := r.refBases.Find(e.id); ok {
		b.byID = entryRef(r.refDeltas[n].Swap(0))
	}
	return b
}

// fromEntry resolves entry i, if it is whole, and the deltas under it.
func (w *worker) fromEntry(i int) error {
	e, ref := &w.entries[i], entryRef(i+1)
	if e.isDelta {
		return nil
	}
	h, stream := w.parse(e)
	e.typ, e.size = git.Type(h.Kind), uint32(h.Size)
	// A large blob is hashed as a stream, and inflated into memory only if a delta needs it.
	streamed := e.typ == git.TypeBlob && h.Size > maxFreeBufferBytes && !w.isKept(ref)
	var body buffer
	var err error
	if streamed {
		err = w.examineStream(e, stream)
	} else if body, err = w.inflate(ref); err == nil {
		err = w.examine(e, body, nil)
	}
	if err != nil {
		return err
	}
	root := w.asBase(ref, body)
	if streamed && !root.done() {
		if root.body, err = w.inflateBlob(ref); err != nil {
			return err
		}
	}
	return w.descend(root)
}

// fromStored resolves the deltas on ref base n, if the repository holds it.
func (w *worker) fromStored(n int, mayCopy bool) error {
	if w.refDeltas[n].Load() == 0 {
		return nil
	}
	id, condemned := w.refBases.At(n), false
	o, ok, err := w.Live.First(id)
	if mayCopy {
		o, ok, condemned, err = w.findStored(id)
	}
	if !ok {
		return err
	}
	root := base{typ: o.Type, depth: o.Depth, condemned: condemned, byID: entryRef(w.refDeltas[n].Swap(0))}
	if !condemned {
		w.needs.add(id)
	}
	if err := w.spend(git.TypeBlob, min(o.Size, w.Limits.ObjectBytes)); err != nil {
		return err
	}
	w.baseBytes.Add(o.Length)
	if root.body, err = w.readStored(o); err != nil {
		return err
	}
	return w.descend(root)
}

// descend resolves everything under root, depth first. A base is released as soon
// as its last delta is applied, so a plain chain of any length holds only one.
func (w *worker) descend(root base) error {
	pending := append(make([]base, 0, 4), root)
	for len(pending) > 0 {
		b := &pending[len(pending)-1]
		if b.done() {
			w.release(b.body)
			pending = pending[:len(pending)-1]
			continue
		}
		ref := w.nextDelta(b)
		body, err := w.apply(ref, b)
		if err != nil {
			return err
		}
		if b.done() {
			pending = pending[:len(pending)-1]
		}
		pending = append(pending, w.asBase(ref, body))
		if len(pending) > maxPendingBases {
			return refuse("the pack's deltas branch more than %d deep; "+withoutDeltas, maxPendingBases)
		}
	}
	return nil
}

// apply resolves one delta, and decides whether it can be stored as one. If that was the last on its base, it
// releases the base before it stores the result, so that a large file is never on the disk three times.
func (w *worker) apply(ref entryRef, b *base) (buffer, error) {
	e := w.entry(ref)
	body, err := w.patch(ref, b)
	if err != nil {
		return buffer{}, err
	}
	e.typ, e.size, e.base = b.typ, uint32(body.size()), b.ref
	whole := b.condemned || b.depth >= pack.MaxDepth || max(b.body.size(), body.size()) > pack.MaxDeltaBytes ||
		body.size() < b.body.size()/pack.MaxShrinkage || body.size() == 0 // See [pack.Object.IsEmptyDelta].
	if !whole {
		e.depth = uint8(b.depth + 1)
	}
	checkedBase := b.body.data
	if b.condemned {
		checkedBase = nil
	}
	if err := w.examine(e, body, checkedBase); err != nil {
		return buffer{}, err
	}
	if b.done() {
		w.release(b.body)
	}
	if whole && !e.live {
		e.whole.start = w.spool.Len()
		err = pack.DeflateFrom(rewriter{w}, body.copyAll)
		e.whole.end = w.spool.Len()
	}
	return body, err
}

func (w *worker) patch(ref entryRef, b *base) (buffer, error) {
	if w.compact && b.typ == git.TypeBlob {
		return w.patchAsStream(ref, b)
	}
	delta, err := w.inflate(ref)
	if err != nil {
		return buffer{}, err
	}
	defer w.release(delta)
	_, size, err := pack.DeltaSizes(delta.data)
	if err != nil {
		return buffer{}, corruptAt(w.entry(ref).start, err)
	}
	if err := w.spend(b.typ, size); err != nil {
		return buffer{}, err
	}
	body, err := w.alloc(int(size))
	if err != nil {
		return buffer{}, err
	}
	if err := pack.ApplyDelta(body.data, b.body.data, delta.data); err != nil {
		return buffer{}, corruptAt(w.entry(ref).start, err)
	}
	return body, nil
}

// A rewriter is where the result of a delta is compressed to be stored whole. It
// counts those bytes as they are made, since the client never sent them.
type rewriter struct{ *worker }

func (w rewriter) Write(p []byte) (int, error) {
	sent, made := int64(len(w.input)), w.rewritten.Add(int64(len(p)))
	allowed := w.Limits.RewriteBytes + rewriteRatio*sent + w.baseBytes.Load()
	switch {
	case sent+made > w.Limits.PackBytes:
		return 0, refuse("as it would be stored, the pack is over the limit of %s; "+InParts, inUnits(w.Limits.PackBytes))
	case made > allowed:
		return 0, refuse("the pack's %s would take over %s to store; %s, or %s", inUnits(sent), inUnits(allowed), InParts, withoutDeltas)
	}
	if err := cost.Check(w.ctx); err != nil {
		return 0, err
	}
	return w.spool.Write(p)
}
