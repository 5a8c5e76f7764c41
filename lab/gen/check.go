package gen

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/lab/wire"
)

// InfiniteDepth is the depth that git fetch --unshallow asks for.
const InfiniteDepth = math.MaxInt32

// Fetches of over manyBlobs are checkouts, which repeat each other.
const manyBlobs = 1000

// A Fetch is what a client has and what it asks for.
type Fetch struct {
	Want *Commit
	// AllRefs also asks for every branch and tag that was loaded, as a clone does
	// without --single-branch.
	AllRefs bool
	// Have is the client's newest commit, or nil for a clone. The client has its
	// whole history, unless HaveShallow says that it is a depth-1 clone.
	Have        *Commit
	HaveShallow bool
	// Depth counts commits from Want, and Since is the time of the oldest commit
	// wanted. Both are zero for no limit. To deepen a depth-1 clone by n commits
	// is to fetch at depth n+1.
	Depth int
	Since time.Time
	// Filter is as for git --filter: blob:none, blob:limit=BYTES, tree:DEPTH,
	// object:type=TYPE or, for a depth-1 clone, that of a [Sparse].
	Filter string
	// Tags also asks for each annotated tag of an object in the pack, as include-tag does.
	Tags bool
}

// An Answer is what a server sent for a fetch.
type Answer struct {
	Pack []byte
	// The ids on its "shallow" and "unshallow" lines.
	Shallow, Unshallow []wire.ID
}

// Check checks that an answer's pack is sound, holds every object that the
// client lacks and none twice, and that history is cut where the client asked.
// Like Git, it accepts objects that were not needed.
func (r *Repository) Check(f Fetch, a Answer) error {
	return r.check(f, a, func(held wire.Held, memo *wire.Memo) ([]wire.ID, error) { return wire.IndexPack(a.Pack, held, memo) })
}

func (r *Repository) check(f Fetch, a Answer, index func(wire.Held, *wire.Memo) ([]wire.ID, error)) error {
	c := &checker{index: r.index, client: holdings{index: r.index, tip: f.Have, shallow: f.HaveShallow}}
	var err error
	if c.filter, err = parseFilter(f.Filter); err != nil {
		return err
	}
	commits, err := c.walkCommits(f, a)
	if err != nil {
		return err
	}
	var (
		held wire.Held
		memo *wire.Memo
	)
	if f.Have != nil {
		held = c.client.read
	}
	if f.Have == nil || f.Depth == InfiniteDepth { // Only such packs repeat each other.
		memo = &r.memo
	}
	if c.received, err = setOf(index(held, memo)); err != nil {
		return err
	}
	switch {
	case c.filter.folders != nil:
		c.requireFolders(f.Want)
	case commits != nil:
		c.requireSnapshots(commits)
	default:
		c.requireHistory(f.Want)
	}
	if f.AllRefs {
		c.requireRange(r.Tip().objects, len(r.objects))
		for batch := range r.oldRefBatches() {
			c.requireOldRefs(batch)
		}
	}
	if f.Tags {
		for _, a := range r.annotations() {
			if c.received[a.peeled] {
				c.require(a.tag, wire.Tag, nil)
			}
		}
	}
	return c.missing
}

// Interruptible calls do, but returns as soon as ctx ends, and leaves do running. It
// is for work that ends in Check, which takes minutes over a huge pack.
func Interruptible(ctx context.Context, do func() error) error {
	done := make(chan error, 1)
	go func() { done <- do() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// CheckBlobs checks the pack that answers a fetch of these objects by id.
func (r *Repository) CheckBlobs(ids []wire.ID, pack []byte) error {
	var memo *wire.Memo
	if len(ids) > manyBlobs {
		memo = &r.memo
	}
	received, err := setOf(wire.IndexPack(pack, nil, memo))
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(ids, func(id wire.ID) bool { return !received[id] }); i >= 0 {
		return fmt.Errorf("object %s is missing", ids[i])
	}
	return nil
}

func setOf(ids []wire.ID, err error) (map[wire.ID]bool, error) {
	received := make(map[wire.ID]bool, len(ids))
	for i, id := range ids {
		received[id] = true
		if len(received) == i {
			return nil, fmt.Errorf("object %s is in the pack twice", id)
		}
	}
	return received, err
}

// A filter says what a client can do without.
type filter struct {
	// Blobs of blobBytes or more are left out, and what lies treeDepth or more
	// below a commit's tree.
	blobBytes, treeDepth int
	only                 string // the name of a type
	folders              []string
}

func parseFilter(text string) (f filter, err error) {
	f = filter{blobBytes: math.MaxInt, treeDepth: math.MaxInt}
	if folders, ok := strings.CutPrefix(text, foldersFilter); ok {
		f.folders, err = parseFolders(folders)
		return f, err
	}
	kind, value, _ := strings.Cut(strings.Replace(text, "tree:", "tree=", 1), "=")
	switch kind {
	case "":
	case "blob:none":
		f.blobBytes = 0
	case "blob:limit":
		f.blobBytes, err = strconv.Atoi(value)
	case "tree":
		f.treeDepth, err = strconv.Atoi(value)
	case "object:type":
		f.only = value
	default:
		err = fmt.Errorf("unknown filter %q", text)
	}
	return f, err
}

// omits reports whether the filter leaves out every object of a type.
func (f filter) omits(kind wire.Type) bool {
	switch {
	case f.only != "":
		return f.only != kind.String()
	case kind == wire.Blob:
		return f.blobBytes == 0 || f.treeDepth <= 1
	}
	return kind == wire.Tree && f.treeDepth == 0
}

// needsDepths reports whether it matters where in a tree an object lies.
func (f filter) needsDepths() bool { return f.treeDepth > 0 && f.treeDepth < math.MaxInt }

// A checker checks one answer.
type checker struct {
	*index
	client   holdings
	filter   filter
	received map[wire.ID]bool
	// missing is about the first object that should have been sent and was not.
	missing error
}

// walkCommits checks where the answer cuts history, and returns the commits
// that the client is to end up with. It returns none if they are all of Want's
// history, and there is no need to walk their trees.
func (c *checker) walkCommits(f Fetch, a Answer) ([]*Commit, error) {
	boundary := map[wire.ID]bool{}
	if f.HaveShallow {
		boundary[f.Have.ID] = true
	}
	for _, id := range a.Shallow {
		boundary[id] = true
	}
	for _, id := range a.Unshallow {
		delete(boundary, id)
	}
	limited := f.Depth != 0 || !f.Since.IsZero()
	if !limited && len(boundary) == 0 && !c.filter.needsDepths() {
		return nil, nil
	}
	commits, depths, anyCut := []*Commit{f.Want}, map[*Commit]int{f.Want: 1}, false
	for i := 0; i < len(commits); i++ {
		commit, parents := commits[i], commits[i].parents()
		tooOld := slices.ContainsFunc(parents, func(p *Commit) bool { return p.Time.Before(f.Since) })
		staysCut := !limited && f.HaveShallow && commit == f.Have
		switch last := depths[commit] == f.Depth || tooOld || staysCut; {
		case parents == nil:
		case last && !boundary[commit.ID]:
			return nil, fmt.Errorf("history is not cut at %s", commit.ID)
		case last:
			anyCut, parents = true, nil
		case boundary[commit.ID]:
			return nil, fmt.Errorf("history is cut too early, at %s", commit.ID)
		}
		for _, parent := range parents {
			if depths[parent] == 0 {
				commits, depths[parent] = append(commits, parent), depths[commit]+1
			}
		}
	}
	if !anyCut && !c.filter.needsDepths() {
		return nil, nil
	}
	return commits, nil
}

// require notes an object that the client needs and neither has nor was sent.
func (c *checker) require(id wire.ID, kind wire.Type, body func() []byte) {
	if c.missing != nil || c.filter.omits(kind) || c.received[id] || c.client.has(id) {
		return
	}
	if kind != wire.Blob || c.filter.blobBytes == math.MaxInt || len(body()) < c.filter.blobBytes {
		c.missing = fmt.Errorf("%s %s is missing", kind, id)
	}
}

func (c *checker) requireRange(start, end int) {
	for _, o := range c.objects[min(start, end):end] {
		c.require(o.id, o.kind, func() []byte { return c.body(o.id) })
	}
}

func (c *checker) requireMade(objects []*object) {
	for _, o := range objects {
		c.require(o.id, o.kind, func() []byte { return o.body(c.index) })
	}
}

func (c *checker) requireHistory(want *Commit) {
	have, start := c.client.tip, 0
	if c.client.shallow {
		have = nil
	} else if have != nil {
		start = have.objects
	}
	c.requireRange(start, want.objects)
	for ; want.made != nil; want = want.Parent {
		for have != nil && have.made != nil && have.height > want.height {
			have = have.Parent
		}
		if want == have {
			return
		}
		c.requireMade(want.made)
	}
}

func (c *checker) requireOldRefs(batch oldRefBatch) {
	for i, ref := range batch.refs {
		if !strings.HasPrefix(ref.Name, "refs/pull/") {
			c.requireMade(batch.objects[i])
		}
	}
}

func (c *checker) requireSnapshots(commits []*Commit) {
	in := c.newReader(commits...)
	walked := map[wire.ID]int{} // the most levels that were wanted of each tree
	var walk func(tree wire.ID, levels int)
	walk = func(tree wire.ID, levels int) {
		if levels <= walked[tree] {
			return
		}
		walked[tree] = levels
		c.require(tree, wire.Tree, nil)
		if levels == 1 {
			return
		}
		if c.filter.needsDepths() {
			levels--
		}
		for e := range wire.TreeEntries(in.body(tree)) {
			if e.Type() == wire.Tree {
				walk(e.ID, levels)
			} else if e.Type() == wire.Blob {
				c.require(e.ID, wire.Blob, func() []byte { return in.body(e.ID) })
			}
		}
	}
	for _, commit := range commits {
		c.require(commit.ID, wire.Commit, nil)
		walk(commit.tree, c.filter.treeDepth)
	}
}
