// Package prune finds which objects of a run of packs are still needed.
//
// A run is some consecutive packs of a repository's list. Every prefix of that list
// is closed: it holds whatever its objects name. So no object before the run names
// one that is only in the run, a walk can stop there, and its cost depends on the
// size of the run and not of the repository.
//
// Start with Marker, which produces a Selection. That has one bit for each object,
// at its row in the oldest pack of the run that holds it.
package prune

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// minPart is the fewest roots, or objects, that are worth a goroutine, and minColdPart that in a run of several windows,
// where each may wait for its block. No work is cut into more than maxParts, since each part begins with none of its
// deltas' bases at hand. A scan has fewer, since each reads ahead into the next.
const (
	minPart      = 64
	minColdPart  = 4
	maxParts     = 256
	maxScanParts = 32
	// rootsAtOnce bounds those that are held.
	rootsAtOnce = 1024 * maxParts
)

// windowBytes is about how much of a run is read at a time, in any order. So it should fit in a server's cache.
const windowBytes = 256 << 20

// A Runner calls work for each number below n, and returns when all have ended.
type Runner func(ctx context.Context, n int, work func(ctx context.Context, i int) error) error

// A Marker marks the objects of a run that are needed and that the packs before
// it cannot supply. Between calls, those packs and the marked objects are
// closed. After an error the Marker is useless.
type Marker struct {
	// InParallel is for walks, which mostly wait for blocks, and ScanInParallel for scans, which read ahead. By default they work in turn.
	InParallel, ScanInParallel Runner
	// WithBases, unless nil, returns a source that is quicker for the trees of some of the packs, until done is called.
	WithBases func(ctx context.Context, source *pack.Set, packs []*pack.File) (_ *pack.Set, done func())

	before, source *pack.Set
	run            []*pack.File
	// inRun finds the run's objects, and numbers has the number of each of its packs.
	inRun   *pack.Set
	numbers map[*pack.File]uint32
	// marks has those of each pack, and largeBlobs some of them again.
	marks, largeBlobs []rowMarks
	// unread has, for each pack, the marked commits and tags whose links are yet to be followed. UnreadTrees has the other such objects.
	unread      [][]place
	unreadTrees []place
	windowBytes int64
	minPart     int
	// keepsBases makes a delta need its base.
	keepsBases bool
}

type place struct{ file, row uint32 }

// rowMarks has a bit for each row of a pack, and the length of the marked entries.
type rowMarks struct {
	words []atomic.Uint32
	bytes atomic.Int64
}

func newMarks(run []*pack.File) []rowMarks {
	marks := make([]rowMarks, len(run))
	for i, f := range run {
		marks[i].words = make([]atomic.Uint32, (f.Len()+31)/32)
	}
	return marks
}

func (r *rowMarks) has(row uint32) bool { return r.words[row/32].Load()&(1<<(row%32)) != 0 }

// add reports whether it was the first to mark the object.
func (r *rowMarks) add(o pack.Object) bool {
	if bit := uint32(1) << (o.Row % 32); r.words[o.Row/32].Or(bit)&bit != 0 {
		return false
	}
	r.bytes.Add(o.Length)
	return true
}

func (r *rowMarks) set() rowSet {
	rows := roaring.New()
	for i := range r.words {
		for word := r.words[i].Load(); word != 0; word &= word - 1 {
			rows.Add(uint32(32*i + bits.TrailingZeros32(word)))
		}
	}
	return rowSet{rows, r.bytes.Load()}
}

// A walker does one part of a Marker's work. Whoever marks an object sees to it that its links are followed.
type walker struct {
	*Marker
	// These are the Marker's, but give up the walker's processor while they wait.
	source, inRun *pack.Set
	// It follows the commits and tags of the packs from window on. The others are put off, to be read in the order in which they are stored.
	window                       int
	commits, olderCommits, trees []place
	marked                       *atomic.Int64
}

// NewMarker returns a Marker for run, which follows the packs before. Source
// resolves the deltas of every pack that the Marker is shown.
func NewMarker(before *pack.Set, run []*pack.File, source *pack.Set) *Marker {
	m := &Marker{InParallel: inTurn, ScanInParallel: inTurn, before: before, source: source, run: run, windowBytes: windowBytes, minPart: minPart}
	m.unread = make([][]place, len(run))
	m.inRun, m.numbers = pack.NewSet(nil, run...), make(map[*pack.File]uint32, len(run))
	var bytes int64
	for i, f := range slices.Backward(run) {
		m.numbers[f] = uint32(i)
		bytes += f.Size()
	}
	if bytes > windowBytes {
		m.minPart = minColdPart
	}
	m.marks, m.largeBlobs = newMarks(run), newMarks(run)
	return m
}

// KeepWithin says that only so many bytes of the packs can be read to and fro without fetching them again.
func (m *Marker) KeepWithin(roomBytes int64) { m.windowBytes = min(m.windowBytes, roomBytes) }

func inTurn(ctx context.Context, n int, work func(context.Context, int) error) (err error) {
	for i := 0; i < n && err == nil; i++ {
		err = work(ctx, i)
	}
	return err
}

// Marked returns the objects marked so far.
func (m *Marker) Marked() (marked Selection) {
	for i, f := range m.run {
		marked.shares = append(marked.shares, share{f, m.marks[i].set(), m.largeBlobs[i].set()})
	}
	return marked
}

// Reach marks the roots and all that they lead to. It does not look into later
// packs, so a root that is only there marks nothing.
func (m *Marker) Reach(ctx context.Context, roots iter.Seq2[git.ID, error]) error {
	var batch []git.ID
	done := cost.Tally(ctx, "values of refs looked up", 0)
	need := oneByOne(func(w *walker, i int) error {
		done.Add(1)
		return w.need(batch[i])
	})
	lookUp := func() error {
		pack.SortByPack(m.inRun.For(ctx, nil), batch, func(id git.ID) git.ID { return id })
		return m.step(ctx, len(m.unread), len(batch), need)
	}
	for id, err := range cost.Each(ctx, roots) {
		if batch = append(batch, id); err == nil && len(batch) == rootsAtOnce {
			err = lookUp()
			batch = batch[:0]
		}
		if err != nil {
			return err
		}
	}
	if err := lookUp(); err != nil {
		return err
	}
	return m.finish(ctx)
}

// ReachLine is Reach for a few commits that are spread along one line of history. That is a long chain of reads, each of
// which may wait for its block. So the stretches between them are followed side by side, through all the packs at once.
func (m *Marker) ReachLine(ctx context.Context, commits []git.ID) error {
	need := oneByOne(func(w *walker, i int) error { return w.need(commits[i]) })
	if err := m.stepInParts(ctx, m.InParallel, 0, len(commits), len(commits), need); err != nil {
		return err
	}
	return m.finish(ctx)
}

// A task is one walker's work on the numbers from first up to end.
type task func(ctx context.Context, w *walker, first, end int) error

func oneByOne(work func(*walker, int) error) task {
	return func(ctx context.Context, w *walker, first, end int) (err error) {
		for i := first; i < end && err == nil; i++ {
			err = cmp.Or(work(w, i), w.drain(ctx))
		}
		return err
	}
}

// finish follows the links that have been put off. No tree leads to a commit.
func (m *Marker) finish(ctx context.Context) error {
	if err := m.finishCommits(ctx); err != nil {
		return err
	}
	return m.finishTrees(ctx)
}

// finishCommits takes a window of packs at a time, newest first. No object names one of a later pack, so it never returns to one.
func (m *Marker) finishCommits(ctx context.Context) error {
	for window := len(m.unread); window > 0; {
		for bytes := int64(0); window > 0 && bytes < m.windowBytes; window-- {
			bytes += m.run[window-1].Size()
		}
		next := inStoredOrder(slices.Concat(m.unread[window:]...))
		clear(m.unread[window:])
		if err := m.step(ctx, window, len(next), visiting(next)); err != nil {
			return err
		}
	}
	return nil
}

// finishTrees takes a window at a time too, but oldest first. What a tree shares with older ones is then marked already, and its
// base is among what was just read. So it seldom leads out of the window. Within one it goes a level at a time.
func (m *Marker) finishTrees(ctx context.Context) (err error) {
	for roots := inStoredOrder(m.unreadTrees); len(roots) > 0 && err == nil; {
		first, end := roots[0].file, roots[0].file+1
		for bytes := m.run[first].Size(); int(end) < len(m.run) && bytes+m.run[end].Size() <= m.windowBytes; end++ {
			bytes += m.run[end].Size()
		}
		count := sort.Search(len(roots), func(i int) bool { return roots[i].file >= end })
		err = m.finishWindow(ctx, m.run[first:end], roots[:count])
		roots = roots[count:]
	}
	return err
}

func (m *Marker) finishWindow(ctx context.Context, packs []*pack.File, roots []place) (err error) {
	if m.WithBases != nil && len(roots) >= minPart {
		whole := m.source
		source, done := m.WithBases(ctx, whole, packs)
		m.source = source
		defer done()
		defer func() { m.source = whole }()
	}
	for level := roots; len(level) > 0 && err == nil; level = inStoredOrder(m.unreadTrees) {
		m.unreadTrees = nil
		err = m.step(ctx, 0, len(level), visiting(level))
	}
	return err
}

func inStoredOrder(places []place) []place {
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.file, b.file), cmp.Compare(a.row, b.row)) })
	return places
}

func visiting(places []place) task {
	return oneByOne(func(w *walker, i int) error { return w.visit(places[i]) })
}

// step does a task for the numbers below n, side by side, and notes what the walkers have put off.
func (m *Marker) step(ctx context.Context, window, n int, do task) error {
	return m.stepInParts(ctx, m.InParallel, window, n, min(max(n/m.minPart, 1), maxParts), do)
}

func (m *Marker) stepInParts(ctx context.Context, run Runner, window, n, parts int, do task) error {
	putOff, trees := make([][]place, parts), make([][]place, parts)
	marked := cost.Tally(ctx, "objects marked", 0)
	err := run(ctx, parts, func(ctx context.Context, part int) error {
		w := walker{Marker: m, source: m.source.For(ctx, nil).Metered(nil), inRun: m.inRun.For(ctx, nil), window: window}
		w.marked = marked
		err := do(ctx, &w, part*n/parts, (part+1)*n/parts)
		putOff[part], trees[part] = w.olderCommits, w.trees
		return err
	})
	for part, places := range putOff {
		m.unreadTrees = append(m.unreadTrees, trees[part]...)
		for _, at := range places {
			m.unread[at.file] = append(m.unread[at.file], at)
		}
	}
	return err
}

// WithBases returns s, which is closed together with the packs before, and also the stored bases of
// its deltas and all that those need. Such a Selection can be copied without rebuilding anything.
func WithBases(ctx context.Context, s Selection, before, source *pack.Set) (Selection, error) {
	var run []*pack.File
	for f := range s.Packs() {
		run = append(run, f)
	}
	m := NewMarker(before, run, source)
	m.keepsBases = true
	err := m.Reach(ctx, func(yield func(git.ID, error) bool) {
		for o, err := range s.All() {
			if !yield(o.ID, err) {
				return
			}
		}
	})
	return m.Marked(), err
}

// Support marks all that the packs after the run need from it: whatever any of
// their objects names, reachable or not, and the bases of their deltas. It must
// be given all of those packs.
func (m *Marker) Support(ctx context.Context, later []*pack.File) error {
	// Ends has the number of objects up to the end of each pack.
	ends, total := make([]int, len(later)), 0
	for i, f := range later {
		if err := f.Open(ctx); err != nil {
			return err
		}
		total += f.Len()
		ends[i] = total
	}
	done := cost.Tally(ctx, "later objects read", total)
	scan := func(ctx context.Context, w *walker, first, end int) error {
		scanner := w.source.Scan()
		for i, _ := slices.BinarySearch(ends, first+1); first < end; i++ {
			start := ends[i] - later[i].Len()
			for o, err := range later[i].Rows(ctx, first-start, min(end, ends[i])-start) {
				if err == nil {
					err = cmp.Or(w.support(o, scanner), w.drain(ctx))
				}
				if err != nil {
					return err
				}
			}
			done.Add(int64(min(end, ends[i]) - first))
			first = ends[i]
		}
		return nil
	}
	if err := m.stepInParts(ctx, m.ScanInParallel, len(m.unread), total, min(max(total/minPart, 1), maxScanParts), scan); err != nil {
		return err
	}
	return m.finish(ctx)
}

func (w *walker) support(o pack.Object, scanner *pack.Scanner) error {
	if o.Depth == 0 {
		return w.followWhole(o, scanner)
	}
	e, err := o.Entry()
	if err != nil {
		return err
	}
	if e.Kind == pack.KindRefDelta {
		if err := w.need(e.BaseID); err != nil {
			return err
		}
	}
	// An earlier form of the base is now marked, or before the run, or in a
	// later pack. In each case its own links are, or will be, followed.
	return w.follow(o, e.BaseID)
}

// followWhole is follow for one of many objects that lie side by side, and are not worth caching.
func (w *walker) followWhole(o pack.Object, scanner *pack.Scanner) error {
	if o.Type == git.TypeBlob {
		return nil
	}
	if body, ok := scanner.Body(o); ok {
		return w.needLinks(o, nil, body)
	}
	return w.follow(o, git.ID{})
}

// need marks id, unless the run lacks it or the packs before have it.
func (w *walker) need(id git.ID) error {
	at, o, inRun, err := w.locate(id)
	if !inRun || w.isMarked(at) {
		return err
	}
	if _, supplied, err := w.before.Find(id); supplied || err != nil {
		return err
	}
	if !w.marks[at.file].add(o) {
		return nil // Another walker was first.
	}
	w.marked.Add(1)
	switch {
	case o.IsLargeBlob():
		w.largeBlobs[at.file].add(o)
	case (o.Type == git.TypeCommit || o.Type == git.TypeTag) && int(at.file) >= w.window:
		w.commits = append(w.commits, at)
	case o.Type == git.TypeCommit || o.Type == git.TypeTag:
		w.olderCommits = append(w.olderCommits, at)
	case o.Type != git.TypeBlob || w.keepsBases:
		w.trees = append(w.trees, at)
	}
	return nil
}

// locate finds the oldest form of id in the run.
func (w *walker) locate(id git.ID) (place, pack.Object, bool, error) {
	o, found, err := w.inRun.First(id)
	if !found {
		return place{}, o, false, err
	}
	return place{file: w.numbers[o.File], row: o.Row}, o, true, nil
}

func (m *Marker) isMarked(at place) bool { return m.marks[at.file].has(at.row) }

func (w *walker) drain(ctx context.Context) error {
	for len(w.commits) > 0 && cost.Check(ctx) == nil {
		at := w.commits[len(w.commits)-1]
		w.commits = w.commits[:len(w.commits)-1]
		if err := w.visit(at); err != nil {
			return err
		}
	}
	return cost.Check(ctx)
}

// visit follows the links of a marked object.
func (w *walker) visit(at place) error {
	o, err := w.inRun.At(w.run[at.file], int(at.row))
	if err != nil {
		return err
	}
	baseTree, err := w.coveredBase(o)
	if err != nil {
		return err
	}
	return w.follow(o, baseTree)
}

// coveredBase returns the delta base of a tree of the run, if the base's links are
// followed anyway, and otherwise zero. Two trees cannot each rely on the other: o is
// the oldest form, so its base's oldest form lies before it.
func (w *walker) coveredBase(o pack.Object) (git.ID, error) {
	if o.Depth == 0 || (o.Type != git.TypeTree && !w.keepsBases) {
		return git.ID{}, nil
	}
	e, err := w.source.Entry(o)
	if err != nil {
		return git.ID{}, err
	}
	if w.keepsBases {
		return e.BaseID, w.need(e.BaseID)
	}
	at, _, inRun, err := w.locate(e.BaseID)
	if err != nil || (inRun && !w.isMarked(at)) {
		return git.ID{}, err
	}
	return e.BaseID, nil
}

// follow calls need for all that o names. If o is a tree, it skips the entries that
// it shares with baseTree, which may be zero.
func (w *walker) follow(o pack.Object, baseTree git.ID) error {
	if o.Type == git.TypeBlob {
		return nil
	}
	body, err := w.source.Body(o)
	if err != nil {
		return err
	}
	var shared []byte
	if o.Type == git.TypeTree && !baseTree.IsZero() {
		if _, shared, err = w.source.Read(baseTree); err != nil {
			return err
		}
	}
	return w.needLinks(o, shared, body)
}

func (w *walker) needLinks(o pack.Object, shared, body []byte) error {
	if err := Links(o.Type, shared, body, w.need); err != nil {
		return fmt.Errorf("%v %v: %w", o.Type, o.ID, err)
	}
	return nil
}
