package gen

import (
	"math/rand/v2"
	"sync"
	"time"

	"kedge.dev/kedge/lab/wire"
)

// Apart makes commits on one parent, no two of which change the same file. So they merge in any order, to one tree.
type Apart struct {
	model  *Repository
	parent *Commit

	mu      sync.Mutex
	touched map[string]bool
	puts    map[*Commit][]written
}

// written is a file that a commit has changed. With no mode, it was removed.
type written struct {
	path, mode string
	id         wire.ID
}

// NewApart starts from the loaded history's tip.
func (r *Repository) NewApart() *Apart {
	return &Apart{model: r, parent: r.Tip(), touched: map[string]bool{}, puts: map[*Commit][]written{}}
}

// Edit is [Repository.Edit].
func (a *Apart) Edit(random *rand.Rand) *Commit {
	a.mu.Lock()
	defer a.mu.Unlock()
	p, e := a.model.drawPattern(random), a.model.newEditor(random, a.parent)
	e.touched = a.touched
	for _, c := range p.changes {
		e.apply(c)
	}
	commit := e.commit(p.message, time.Now())
	a.puts[commit] = e.puts
	return commit
}

// Merged returns the tree that has the changes of some of the commits.
func (a *Apart) Merged(commits []*Commit) wire.ID {
	a.mu.Lock()
	defer a.mu.Unlock()
	draft := wire.NewDraft(a.parent.tree, a.model.newReader(a.parent).body)
	for _, c := range commits {
		for _, p := range a.puts[c] {
			draft.Put(p.path, p.mode, p.id)
		}
	}
	return draft.Write(func(body []byte, _ wire.ID) wire.ID { return wire.Hash(wire.Tree, body) })
}
