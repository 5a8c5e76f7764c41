package prune

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// Work is cut into up to maxParts, none with fewer than minPartItems lookups or reads.
	minPartItems = 64
	maxParts     = 256
	// idsAtOnce bounds the ids that are held, to be looked up in the order of their packs.
	idsAtOnce = 1 << 20
)

// A Runner calls work for each number below n, and returns when all have ended.
type Runner func(ctx context.Context, n int, work func(ctx context.Context, i int) error) error

// A List is all of a repository's packs.
type List struct {
	// Source has them, open and in their order.
	Source     *pack.Set
	InParallel Runner
	// KeepsPointer, unless nil, says which LFS pointers are needed though nothing reaches them.
	KeepsPointer func(blob git.ID, oid string, size int64) bool
}

// A marker marks the first forms of what some roots reach, in some of a list's packs. It stops at an
// object that any other pack is the first to hold, so its user has to see to what those packs need. After an error it is useless.
type marker struct {
	List
	files   []*pack.File
	numbers map[*pack.File]int
	// within has the packs in which it marks. Only those have an element of packs.
	within *pack.Set
	packs  []*packMarks
	// keepsBases makes a delta need its base.
	keepsBases bool
	// met says that something has needed the object watched.
	watched git.ID
	met     atomic.Bool
}

// packMarks is a marker's state for one pack.
type packMarks struct {
	marked rowBits
	// read has the trees whose entries have been followed, or are to be. A walk stops only at those. That a graph lists a tree is not
	// enough, since it leaves out what the commit's parent has, and this walk may be what is to mark that.
	read rowBits
	// repeats has the rows that are not first forms. If it is nil, the pack is read and its graph is not.
	repeats *roaring.Bitmap

	mu sync.Mutex
	// unfollowed has the marked commits and tags whose links are yet to be marked.
	unfollowed []uint32
	// unread has those of read that are yet to be.
	unread []uint32
}

type rowBits []atomic.Uint32

func (b rowBits) has(row uint32) bool { return b[row/32].Load()&(1<<(row%32)) != 0 }
func (b rowBits) remove(row uint32)   { b[row/32].And(^(1 << (row % 32))) }

// add reports whether the row was not there.
func (b rowBits) add(row uint32) bool {
	bit := uint32(1) << (row % 32)
	return b[row/32].Or(bit)&bit == 0
}

func (b rowBits) bitmap() *roaring.Bitmap {
	rows := roaring.New()
	for i := range b {
		for word := b[i].Load(); word != 0; word &= word - 1 {
			rows.Add(uint32(32*i + bits.TrailingZeros32(word)))
		}
	}
	return rows
}

func newRowBits(rows int) rowBits { return make(rowBits, (rows+31)/32) }

func newMarker(l List, marksIn func(n int) bool) *marker {
	m := &marker{List: l, files: l.Source.Files(), numbers: map[*pack.File]int{}}
	m.packs = make([]*packMarks, len(m.files))
	var within []*pack.File
	for n, f := range m.files {
		m.numbers[f] = n
		if marksIn(n) {
			m.packs[n] = &packMarks{marked: newRowBits(f.Len()), read: newRowBits(f.Len())}
			within = append(within, f)
		}
	}
	m.within = pack.NewSet(nil, within...)
	return m
}

// A walker does one goroutine's part of a marker's work. Its Sets give up that goroutine's processor while they wait.
type walker struct {
	*marker
	ctx            context.Context
	source, within *pack.Set
}

func (m *marker) walker(ctx context.Context) walker {
	return walker{m, ctx, m.Source.For(ctx, nil).Metered(nil), m.within.For(ctx, nil)}
}

// inParts calls work for each number below n. Neighbours go to one goroutine, since they mostly need the same blocks.
func (m *marker) inParts(ctx context.Context, n int, work func(w walker, i int) error) error {
	parts := min((n+minPartItems-1)/minPartItems, maxParts)
	return m.InParallel(ctx, parts, func(ctx context.Context, part int) (err error) {
		w := m.walker(ctx)
		for i := part * n / parts; i < (part+1)*n/parts && err == nil; i++ {
			if err = work(w, i); err == nil && i%minPartItems == 0 {
				err = cost.Check(ctx)
			}
		}
		return err
	})
}

// eachID calls work for each of some ids, in an order that reads each index about once.
func (m *marker) eachID(ctx context.Context, ids iter.Seq2[git.ID, error], work func(walker, git.ID) error) error {
	var batch []git.ID
	flush := func() error {
		pack.SortByPack(m.within.For(ctx, nil), batch, func(id git.ID) git.ID { return id })
		return m.inParts(ctx, len(batch), func(w walker, i int) error { return work(w, batch[i]) })
	}
	for id, err := range cost.Each(ctx, ids) {
		if batch = append(batch, id); err == nil && len(batch) == idsAtOnce {
			err = flush()
			batch = batch[:0]
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

// addRoots notes some more objects that are needed. One that is not stored is passed over.
func (m *marker) addRoots(ctx context.Context, roots iter.Seq2[git.ID, error]) error {
	done := cost.Tally(ctx, "values of refs looked up", 0)
	return m.eachID(ctx, roots, func(w walker, id git.ID) error {
		done.Add(1)
		return w.need(id)
	})
}

// locate returns an object's first form, and the marks of its pack. Those are nil unless the marker marks there.
func (w walker) locate(id git.ID) (pack.Object, *packMarks, error) {
	// This spares the indexes of the other packs.
	if o, found, err := w.within.Find(id); !found {
		return o, nil, err
	}
	o, err := w.source.Oldest(id)
	if err != nil {
		return o, nil, err
	}
	return o, w.packs[w.numbers[o.File]], nil
}

// need sees to it that an object gets marked, with all that it reaches.
func (w walker) need(id git.ID) error { return w.mark(id, false) }

// needListed is need for what a graph lists. All that such a tree reaches is marked for that commit or for its ancestors.
func (w walker) needListed(id git.ID) error { return w.mark(id, true) }

func (w walker) mark(id git.ID, isListed bool) error {
	if id == w.watched {
		w.met.Store(true)
	}
	o, p, err := w.locate(id)
	if p == nil {
		return err
	}
	isNew := p.marked.add(o.Row)
	var queue *[]uint32
	switch {
	case o.Type == git.TypeCommit || o.Type == git.TypeTag:
		queue = &p.unfollowed
	case !isListed && (o.Type == git.TypeTree || w.keepsBases):
		isNew = p.read.add(o.Row)
		queue = &p.unread
	}
	if isNew && queue != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		*queue = append(*queue, o.Row)
	}
	return nil
}

// finish marks all that the roots reach. No object needs one of a later pack, so it takes the packs once, from the last.
func (m *marker) finish(ctx context.Context) error {
	done := cost.Tally(ctx, "packs marked", 0)
	for n, p := range slices.Backward(m.packs) {
		for p != nil && len(p.unfollowed) > 0 {
			rows := p.unfollowed
			p.unfollowed = nil
			slices.Sort(rows)
			var err error
			if p.repeats != nil {
				err = m.followGraph(ctx, n, rows)
			} else {
				err = m.inParts(ctx, len(rows), func(w walker, i int) error { return w.follow(n, rows[i]) })
			}
			if err != nil {
				return err
			}
		}
		done.Add(1)
	}
	return m.readTrees(ctx)
}

// followGraph marks what some marked commits and tags of the n'th pack reach. Within the pack that takes no lookup.
func (m *marker) followGraph(ctx context.Context, n int, rows []uint32) error {
	g, err := graph.Open(ctx, m.files[n])
	if err != nil {
		return err
	}
	p := m.packs[n]
	isFirstForm := func(ref graph.Ref) bool {
		row, own := g.Row(ref)
		return own && !p.repeats.Contains(row)
	}
	var needed, listed roaring.Bitmap
	for len(rows) > 0 {
		record, err := g.Record(rows[len(rows)-1])
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return err
		}
		rows = rows[:len(rows)-1]
		if !record.Listed {
			needed.Add(uint32(record.Target))
		}
		for _, parent := range record.Parents {
			if !isFirstForm(parent) {
				needed.Add(uint32(parent))
			} else if p.marked.add(uint32(parent)) {
				rows = append(rows, uint32(parent))
			}
		}
		for _, change := range record.Changes {
			if isFirstForm(change.At) {
				p.marked.add(uint32(change.At))
			} else {
				listed.Add(uint32(change.At))
			}
		}
	}
	if err := m.eachID(ctx, idsOf(g, &needed), walker.need); err != nil {
		return err
	}
	return m.eachID(ctx, idsOf(g, &listed), walker.needListed)
}

func idsOf(g *graph.Reader, refs *roaring.Bitmap) iter.Seq2[git.ID, error] {
	return func(yield func(git.ID, error) bool) {
		for ref := range roaring.Values(refs) {
			if !yield(g.ID(graph.Ref(ref))) {
				return
			}
		}
	}
}

// readTrees begins with the first pack, since what a tree shares with a base that is read needs no lookup.
func (m *marker) readTrees(ctx context.Context) error {
	done := cost.Tally(ctx, "trees read", 0)
	for again := true; again; {
		again = false
		for n, p := range m.packs {
			for p != nil && len(p.unread) > 0 {
				again = true
				rows := p.unread
				p.unread = nil
				slices.Sort(rows)
				if err := m.inParts(ctx, len(rows), func(w walker, i int) error { return w.follow(n, rows[i]) }); err != nil {
					return err
				}
				done.Add(int64(len(rows)))
			}
		}
	}
	return nil
}

// follow marks the links of a marked object, from its body.
func (w walker) follow(n int, row uint32) error {
	o, err := w.source.At(w.files[n], int(row))
	if err != nil {
		return err
	}
	base, err := w.coveredBase(o)
	if err != nil {
		return err
	}
	return w.eachLink(o, base, w.need)
}

// coveredBase returns the base of a delta, if all that the base reaches is kept anyway, and otherwise zero.
// Two trees cannot each rely on the other: o is a first form, so its base's first form lies before it.
func (w walker) coveredBase(o pack.Object) (git.ID, error) {
	if o.Depth == 0 || (o.Type != git.TypeTree && !w.keepsBases) {
		return git.ID{}, nil
	}
	e, err := w.source.Entry(o)
	if err != nil || !e.IsDelta() {
		return git.ID{}, err
	}
	if w.keepsBases {
		return e.BaseID, w.need(e.BaseID)
	}
	base, p, err := w.locate(e.BaseID)
	if err != nil || (p != nil && !p.read.has(base.Row)) {
		return git.ID{}, err
	}
	return e.BaseID, nil
}

// eachLink calls fn for all that o names. If o is a tree, it skips the entries that it shares with base, which may be zero.
func (w walker) eachLink(o pack.Object, base git.ID, fn func(git.ID) error) error {
	if o.Type == git.TypeBlob {
		return nil
	}
	body, err := w.source.Body(o)
	var shared []byte
	if err == nil && o.Type == git.TypeTree && !base.IsZero() {
		_, shared, err = w.source.Read(base)
	}
	if err = cmp.Or(err, cost.Check(w.ctx)); err == nil {
		err = Links(o.ID.Hash(), o.Type, shared, body, fn)
	}
	if err != nil {
		return fmt.Errorf("%v %v: %w", o.Type, o.ID, err)
	}
	return nil
}
