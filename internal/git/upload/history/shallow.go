package history

import (
	"cmp"
	"errors"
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
	Depth    int  // commits along the shortest path from a want
	Relative bool // count Depth from the client's shallow commits
	// ClientHas are commits that the client has. A relative Depth cuts nothing off them.
	ClientHas []git.ID
	Since     int64    // no commit older than this, in Unix seconds
	Not       []git.ID // no commit behind one of these
}

// IsRelative reports whether the client ran `git fetch --deepen`.
func (d Deepen) IsRelative() bool { return d.Relative && d.Depth > 0 && d.Depth != AllHistory }

// A Boundary is where a client's history ends after a fetch.
type Boundary struct {
	// Shallow lists the commits whose parents are left out.
	Shallow []git.ID
	// Unshallow lists the client's shallow commits whose parents are now sent, and
	// Resumed lists those parents.
	Unshallow, Resumed []git.ID
}

// Boundary works out the effect of deepen on a client. wants and shallows must
// be commits of the repository.
func (g *Graph) Boundary(wants, shallows []git.ID, deepen Deepen) (Boundary, error) {
	b := &boundaryWalk{graph: g, wasShallow: make(map[git.ID]bool, len(shallows)), resumed: map[git.ID]bool{}}
	for _, id := range shallows {
		b.wasShallow[id] = true
	}
	var err error
	switch {
	case deepen.Depth == AllHistory:
		err = b.openAll(shallows)
	case deepen.IsRelative():
		err = b.byRelativeDepth(wants, deepen)
	case deepen.Depth > 0:
		err = b.byDepth(wants, nil, deepen.Depth)
	default:
		err = b.byExclusion(wants, deepen)
	}
	return b.Boundary, err
}

type boundaryWalk struct {
	Boundary
	graph               *Graph
	wasShallow, resumed map[git.ID]bool
}

// open notes that the parents of commit are inside the boundary.
func (b *boundaryWalk) open(commit *Commit) {
	if !b.wasShallow[commit.ID] {
		return
	}
	b.Unshallow = append(b.Unshallow, commit.ID)
	delete(b.wasShallow, commit.ID)
	for _, parent := range commit.Parents {
		if !b.resumed[parent] {
			b.resumed[parent], b.Resumed = true, append(b.Resumed, parent)
		}
	}
}

func (b *boundaryWalk) openAll(shallows []git.ID) error {
	for _, id := range shallows {
		commit, err := b.graph.Commit(id)
		if err != nil {
			return err
		}
		b.open(commit)
	}
	return nil
}

// byRelativeDepth counts as Git does: from the wants, to beyond the nearest of the
// client's shallow commits. If the wants reach none, there is nothing to deepen.
func (b *boundaryWalk) byRelativeDepth(wants []git.ID, deepen Deepen) error {
	// A commit's state is the number of commits on the shortest path to it.
	f, nearest := newFrontier[int](b.graph), math.MaxInt
	err := f.update(wants, func(depth *int) { *depth = 1 })
	for err == nil && !f.empty() {
		var commit *Commit
		var depth int
		commit, depth, err = f.take()
		switch {
		case err != nil:
		case b.wasShallow[commit.ID]:
			nearest = min(nearest, depth)
		case depth+1 < nearest:
			err = f.update(commit.Parents, func(d *int) { *d = min(cmp.Or(*d, math.MaxInt), depth+1) })
		}
	}
	if err != nil || nearest == math.MaxInt {
		return err
	}
	return b.byDepth(wants, deepen.ClientHas, nearest+deepen.Depth)
}

// A reach is what byDepth knows of a commit.
type reach struct {
	left      int  // how many commits may still be taken from it on
	clientHas bool // the client has it, and must keep it
}

// byDepth cuts at a distance from the tips, except within the client's history of
// the commits that it has.
func (b *boundaryWalk) byDepth(tips, clientHas []git.ID, depth int) error {
	f := newFrontier[reach](b.graph)
	err := errors.Join(f.update(tips, func(r *reach) { r.left = depth }), f.update(clientHas, func(r *reach) { r.clientHas = true }))
	for err == nil && !f.empty() {
		commit, at, errTake := f.take()
		if errTake != nil {
			return errTake
		}
		hasParents := at.clientHas && !b.wasShallow[commit.ID] && len(commit.Parents) > 0
		if at.left == 1 && !hasParents {
			b.Shallow = append(b.Shallow, commit.ID)
		}
		if at.left > 1 {
			b.open(commit)
		}
		if at.left > 1 || hasParents {
			err = f.update(commit.Parents, func(r *reach) { *r = reach{max(r.left, at.left-1), r.clientHas || hasParents} })
		}
	}
	return err
}

// byExclusion makes shallow each selected commit that has a parent which is not.
// It walks twice, so as to remember only the commits just beyond the boundary.
func (b *boundaryWalk) byExclusion(wants []git.ID, deepen Deepen) error {
	span, excluded, selected := Span{Wants: wants, Haves: deepen.Not}, map[git.ID]bool{}, false
	err := b.graph.Walk(span, func(s Step) error {
		if s.ClientHas || s.Time < deepen.Since {
			excluded[s.ID] = true
			return ErrSkipParents
		}
		selected = true
		return nil
	})
	if err != nil {
		return err
	}
	if !selected {
		return ErrNoCommits
	}
	err = b.graph.Walk(Span{Wants: wants}, func(s Step) error {
		switch {
		case excluded[s.ID]:
			return ErrSkipParents
		case slices.ContainsFunc(s.Parents, func(parent git.ID) bool { return excluded[parent] }):
			b.Shallow = append(b.Shallow, s.ID)
			// None of its parents is sent. Git would record a shallow commit behind them, and then die when that is opened.
			return ErrSkipParents
		default:
			b.open(s.Commit)
		}
		return nil
	})
	slices.SortFunc(b.Shallow, git.ID.Compare)
	return err
}
