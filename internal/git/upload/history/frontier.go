package history

import (
	"container/heap"

	"kedge.dev/kedge/internal/git"
)

// A frontier holds the commits that a walk has reached and not yet taken, each
// with what the walk has learnt of it, and gives them out highest first. Its
// size depends on their number alone, however many parents each has.
type frontier[State any] struct {
	graph *Graph
	byID  map[git.ID]*node[State]
	order byLevel[State]
}

type node[State any] struct {
	id    git.ID
	level uint32
	// commit is nil for an octopus merge, which is read again when it is taken.
	commit *Commit
	state  State
}

func newFrontier[State any](g *Graph) *frontier[State] {
	return &frontier[State]{graph: g, byID: map[git.ID]*node[State]{}}
}

// reach returns the state of a commit, adding the commit if it is new.
func (f *frontier[State]) reach(id git.ID) (*State, error) {
	n, ok := f.byID[id]
	if !ok {
		commit, err := f.graph.Commit(id)
		if err != nil {
			return nil, err
		}
		n = &node[State]{id: id, level: commit.Level}
		if len(commit.Parents) <= 2 {
			n.commit = commit
		}
		f.byID[id] = n
		heap.Push(&f.order, n)
	}
	return &n.state, nil
}

// update reaches each of ids and passes its state to change.
func (f *frontier[State]) update(ids []git.ID, change func(*State)) error {
	for _, id := range ids {
		state, err := f.reach(id)
		if err != nil {
			return err
		}
		change(state)
	}
	return nil
}

func (f *frontier[State]) empty() bool { return len(f.order) == 0 }

func (f *frontier[State]) take() (commit *Commit, state State, err error) {
	n := heap.Pop(&f.order).(*node[State])
	delete(f.byID, n.id)
	commit = n.commit
	if commit == nil {
		commit, err = f.graph.Commit(n.id)
	}
	return commit, n.state, err
}

type byLevel[State any] []*node[State]

func (h byLevel[State]) Len() int           { return len(h) }
func (h byLevel[State]) Less(i, j int) bool { return h[i].level > h[j].level }
func (h byLevel[State]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byLevel[State]) Push(n any)        { *h = append(*h, n.(*node[State])) }

func (h *byLevel[State]) Pop() any {
	last := len(*h) - 1
	n := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return n
}
