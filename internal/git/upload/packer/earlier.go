package packer

import (
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// An earlierGraph is that of the same objects before a merge gave them other places. What it says of
// them is still true, so a new layer can be had from it and the packs' indexes, with no tree read. Nil has nothing.
type earlierGraph struct {
	graph    *history.Graph
	from, to *history.Places
}

func newEarlierGraph(graph *history.Graph, to *history.Places) (*earlierGraph, error) {
	from, err := graph.Places()
	return &earlierGraph{graph, from, to}, err
}

func (e *earlierGraph) translate(at place) (place, error) {
	if at == history.Nowhere {
		return at, nil
	}
	object, err := e.from.At(at)
	if err != nil {
		return 0, err
	}
	return e.to.Find(object.ID)
}

// commit appends the changes of a commit. The commit is nil unless they are listed.
func (e *earlierGraph) commit(id git.ID, changes []history.Change) (*history.Commit, []history.Change, error) {
	if e == nil {
		return nil, changes, nil
	}
	commit, err := e.graph.StoredCommit(id)
	if err != nil || commit == nil || commit.Changes() == nil {
		return nil, changes, err
	}
	for c := range commit.Changes() {
		at, err := e.translate(c.At)
		previous, errPrevious := e.translate(c.Previous)
		if err := errors.Join(err, errPrevious); err != nil {
			return nil, changes, err
		}
		changes = append(changes, history.Change{At: at, Previous: previous})
	}
	return commit, changes, nil
}

// deltas returns the forward deltas of an object. It reports false unless that was whole, and covered.
func (e *earlierGraph) deltas(id git.ID) (deltas []history.Delta, known bool, err error) {
	if e == nil {
		return nil, false, nil
	}
	at, err := e.from.Find(id)
	if err != nil {
		return nil, false, err
	}
	old, err := e.from.At(at)
	prepared := e.graph.Deltas(at, id)
	if err != nil || old.Depth > 0 || prepared == nil {
		return nil, false, err
	}
	for d := range prepared {
		if d.Base, err = e.translate(d.Base); errors.Is(err, pack.ErrMissing) {
			continue // The earlier layer went on to later packs.
		} else if err != nil {
			return nil, false, err
		}
		d.Stream = slices.Clone(d.Stream)
		deltas = append(deltas, d)
	}
	return deltas, true, nil
}
