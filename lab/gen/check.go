package gen

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kedge.dev/kedge/lab/wire"
)

// InfiniteDepth is the depth that git fetch --unshallow asks for.
const InfiniteDepth = math.MaxInt32

// A Fetch is what a client has and what it asks for.
type Fetch struct {
	Want *Commit
	// Have is the client's newest commit, or nil for a clone. The client has its
	// whole history, unless HaveShallow says that it is a depth-1 clone.
	Have        *Commit
	HaveShallow bool
	// Depth counts commits from Want, and Since is the time of the oldest commit
	// wanted. Both are zero for no limit. To deepen a depth-1 clone by n commits
	// is to fetch at depth n+1.
	Depth int
	Since time.Time
	// Filter is as for git --filter: blob:none, blob:limit=BYTES or tree:DEPTH.
	Filter string
}

// An Answer is what a server sent for a fetch.
type Answer struct {
	Pack []byte
	// The ids on its "shallow" and "unshallow" lines.
	Shallow, Unshallow []wire.ID
}

// Check checks that an answer's pack is sound, holds every object that the
// client lacks and none twice, and that history is cut where the client asked.
// Like Git, it accepts objects that were not needed. It may be called
// concurrently.
func (r *Repository) Check(f Fetch, a Answer) error {
	oldest := f.Want
	for depth := 1; oldest.Parent != nil && depth != f.Depth && !oldest.Parent.Time.Before(f.Since); depth++ {
		oldest = oldest.Parent
	}
	if oldest.Parent != nil && !slices.Contains(a.Shallow, oldest.ID) {
		return fmt.Errorf("history is not cut at %s", oldest.ID)
	}
	if f.Have == nil {
		return CheckPack(a.Pack, func(yield func(wire.ID) bool) { f.yieldFrom(oldest, yield) }, nil, &r.memo)
	}
	if f.HaveShallow && f.Have == f.Want {
		return CheckPack(a.Pack, deepening(f.Want, oldest), f.Have.find, nil)
	}
	since := f.Have
	for tip := f.Want; tip != since; {
		if tip.Number > since.Number {
			tip = tip.Parent
		} else {
			since = since.Parent
		}
	}
	return CheckPack(a.Pack, History(since, f.Want), Held(f.Have, since, f.Want), nil)
}

func (f Fetch) yieldFrom(oldest *Commit, yield func(wire.ID) bool) {
	for c := f.Want; c != oldest.Parent; c = c.Parent {
		before := c.parentRoot()
		if c == oldest {
			before = nil
		}
		if !yield(c.ID) {
			return
		}
		for node := range Diff(before, c.Root) {
			if (f.Filter == "" || node.Type() == wire.Tree) && !yield(node.ID) {
				return
			}
		}
	}
}

func deepening(tip, oldest *Commit) iter.Seq[wire.ID] {
	return func(yield func(wire.ID) bool) {
		for c := tip; c != oldest && yield(c.Parent.ID); c = c.Parent {
			for node := range Diff(c.Root, c.Parent.Root) {
				if !yield(node.ID) {
					return
				}
			}
		}
	}
}

// Blobs returns the ids of at most count files of c that lie near each other,
// as a blobless clone would fetch them to check out a folder.
func (r *Repository) Blobs(random *rand.Rand, c *Commit, count int) []wire.ID {
	var ids []wire.ID
	first := random.IntN(max(1, len(r.paths)-count))
	for _, p := range r.paths[first:min(first+count, len(r.paths))] {
		node := c.Root
		for _, step := range p {
			node = node.kids[step]
		}
		ids = append(ids, node.ID)
	}
	return ids
}

// CheckBlobs checks the pack that answers a fetch of these objects by id.
func (r *Repository) CheckBlobs(ids []wire.ID, pack []byte) error {
	return CheckPack(pack, slices.Values(ids), nil, nil)
}

// Behind returns the newest commit of the loaded default branch that lacks at
// least so many of the tip's commits, or its first commit.
func (r *Repository) Behind(commits int) *Commit { return r.history[max(0, len(r.history)-1-commits)] }

// Aged returns the newest commit of the loaded default branch that is at least
// so much older than its tip, or its first commit.
func (r *Repository) Aged(age time.Duration) *Commit {
	return r.Behind(int((age + commitGapSeconds*time.Second - 1) / (commitGapSeconds * time.Second)))
}
