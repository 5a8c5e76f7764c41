package history

import (
	"errors"
	"maps"
	"math"
	"slices"

	"kedge.dev/kedge/internal/git"
)

// AllHistory is the depth that `git fetch --unshallow` asks for.
const AllHistory = math.MaxInt32

// ErrNoCommits reports limits that leave out every wanted commit.
var ErrNoCommits = errors.New("no commits selected for shallow requests")

// Deepen says how much history a client wants: by Depth, or else by Since and Not.
type Deepen struct {
	Depth    int      // commits along the shortest path from a want
	Relative bool     // count Depth from the client's shallow commits
	Since    int64    // no commit older than this, in Unix seconds
	Not      []git.ID // no commit behind one of these
}

// A Boundary is where a client's history ends after a fetch.
type Boundary struct {
	// Shallow lists the commits whose parents are left out.
	Shallow []git.ID
	// Unshallow lists the client's shallow commits whose parents are now sent.
	Unshallow []*Commit
}

// Boundary works out the effect of deepen on a client. wants and shallows must
// be commits of the repository.
func (g *Graph) Boundary(wants, shallows []git.ID, deepen Deepen) (Boundary, error) {
	b := &survey{graph: g, wasShallow: make(map[git.ID]bool, len(shallows))}
	for _, id := range shallows {
		b.wasShallow[id] = true
	}
	var err error
	switch {
	case deepen.Depth == AllHistory:
		err = b.openAll(shallows)
	case deepen.Depth > 0 && deepen.Relative:
		err = b.byDepth(shallows, deepen.Depth+1)
	case deepen.Depth > 0:
		err = b.byDepth(wants, deepen.Depth)
	default:
		err = b.byExclusion(wants, deepen)
	}
	return b.Boundary, err
}

type survey struct {
	Boundary
	graph      *Graph
	wasShallow map[git.ID]bool
}

// open notes that the parents of commit are inside the boundary.
func (b *survey) open(commit *Commit) {
	if b.wasShallow[commit.ID] {
		b.Unshallow = append(b.Unshallow, commit)
		delete(b.wasShallow, commit.ID)
	}
}

func (b *survey) openAll(shallows []git.ID) error {
	for _, id := range shallows {
		commit, err := b.graph.Commit(id)
		if err != nil {
			return err
		}
		b.open(commit)
	}
	return nil
}

func (b *survey) byDepth(tips []git.ID, depth int) error {
	// A commit's state is how many commits may still be taken from it on.
	f := newFrontier[int](b.graph)
	err := f.update(tips, func(left *int) { *left = depth })
	for err == nil && !f.empty() {
		commit, left := f.take()
		if left == 1 {
			b.Shallow = append(b.Shallow, commit.ID)
			continue
		}
		b.open(commit)
		err = f.update(commit.Parents, func(l *int) { *l = max(*l, left-1) })
	}
	return err
}

// byExclusion makes shallow each selected commit that has a parent which is not.
func (b *survey) byExclusion(wants []git.ID, deepen Deepen) error {
	var (
		children = map[git.ID][]git.ID{} // the selected children of commits not yet visited
		cut      = map[git.ID]bool{}
		shallows []*Commit // the client's, that are selected
		selected bool
	)
	err := b.graph.Walk(Span{Wants: wants, Haves: deepen.Not}, func(s Step) error {
		defer delete(children, s.ID)
		if s.Held || s.Time < deepen.Since {
			for _, child := range children[s.ID] {
				cut[child] = true
			}
			return ErrSkipParents
		}
		for _, parent := range s.Parents {
			children[parent] = append(children[parent], s.ID)
		}
		if selected = true; b.wasShallow[s.ID] {
			shallows = append(shallows, s.Commit)
		}
		return nil
	})
	if err == nil && !selected {
		return ErrNoCommits
	}
	for _, commit := range shallows {
		if !cut[commit.ID] {
			b.open(commit)
		}
	}
	b.Shallow = slices.SortedFunc(maps.Keys(cut), git.ID.Compare)
	return err
}
