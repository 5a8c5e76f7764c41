package history

import (
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/pack"
)

// A Change is a tree or blob of a commit that its parents may lack. Previous is what had
// its path in one of them, or [Nowhere].
type Change struct{ At, Previous Place }

// A Delta is another form of an object. Stream is zlib's, and inflates to Size bytes.
type Delta struct {
	Base   Place
	Size   int64
	Stream []byte
}

// A packGraph is the graph of one pack, for the life of one request.
type packGraph struct {
	*graph.Reader
	file *pack.File
	// number is that of the pack among the places, or -1.
	number int
}

// graphOf returns that of a pack, or nil if it has none.
func (g *Graph) graphOf(f *pack.File) (*packGraph, error) {
	if g.last != nil && g.last.file == f {
		return g.last, nil
	}
	if !f.HasGraph() {
		return nil, nil
	}
	if g.graphs[f] == nil {
		if err := g.indexes.use(f); err != nil {
			return nil, err
		}
		r, err := graph.Open(g.ctx, f)
		if err != nil {
			return nil, err
		}
		number, listed := g.indexes.numbers[f]
		if !listed || g.places == nil {
			number = -1
		}
		g.graphs[f] = &packGraph{r, f, number}
	}
	g.last = g.graphs[f]
	return g.last, nil
}

// stored returns a commit from the graph of its pack, or nil if that has none.
func (g *Graph) stored(o pack.Object) (*Commit, error) {
	from, err := g.graphOf(o.File)
	if from == nil {
		return nil, err
	}
	record, err := from.Record(o.Row)
	if err != nil {
		return nil, err
	}
	var e graph.Entry
	err = from.Entry(&graph.Record{Target: record.Target, Parents: record.Parents}, &e)
	return &Commit{ID: o.ID, Tree: e.Target, Parents: e.Parents, Time: record.Time, Level: o.Level, from: from, row: o.Row}, err
}

// Stored reports whether the commit came from the graph of a pack.
func (c *Commit) Stored() bool { return c.from != nil }

// Changes returns at least every tree and blob of a stored commit that none of its parents has, unless they are not listed.
// Each Previous costs a lookup, so it is [Nowhere] unless asked for. It must come after [Graph.Places], and uses the room of changes.
func (g *Graph) Changes(c *Commit, withPrevious bool, changes []Change) (_ []Change, listed bool, _ error) {
	record, err := c.from.Record(c.row)
	if err != nil {
		return nil, false, err
	}
	changes = changes[:0]
	for _, stored := range record.Changes {
		change := Change{Previous: Nowhere}
		if change.At, err = g.places.of(c.from, stored.At); err == nil && withPrevious && stored.Previous != graph.None {
			change.Previous, err = g.places.of(c.from, stored.Previous)
		}
		if err != nil {
			return nil, false, err
		}
		changes = append(changes, change)
	}
	return changes, record.Listed, nil
}

// Delta returns the first prepared delta of a whole object whose base suits. Its Base is [Nowhere] if there is none.
// It must come after [Graph.Places], and is valid until the next use of the Graph.
func (g *Graph) Delta(whole pack.Object, suits func(Place) bool) (Delta, error) {
	none := Delta{Base: Nowhere}
	from, err := g.graphOf(whole.File)
	if from == nil {
		return none, err
	}
	deltas, err := from.Deltas(whole.Row)
	for i := 0; i < len(deltas) && err == nil; i++ {
		var base Place
		if base, err = g.places.of(from, graph.Ref(deltas[i].Base)); err == nil && suits(base) {
			return Delta{base, deltas[i].Size, deltas[i].Stream}, nil
		}
	}
	return none, err
}
