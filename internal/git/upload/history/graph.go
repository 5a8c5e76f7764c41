// Package history answers the questions that a fetch asks of the commit graph:
// where a shallow history ends, whether negotiation may stop, and which commits
// to send. Start with Graph.Walk.
//
// Walks take commits in descending order of Level, which is Git's generation
// number. Every child is then taken before its parents, so what is known about a
// commit is final when it is taken, whatever the dates say, and a walk need
// remember only its frontier.
//
// A long walk takes its commits from the stored layers of the graph (layer.go), as far as
// there are any. The others are parsed from their packs, with the same result.
package history

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A request reads fewReads commits before it turns to the layers, so a small fetch downloads none. The
// turn costs in proportion to the stored objects, so it reads one more for each objectsPerRead.
const (
	fewReads       = 256
	objectsPerRead = 1 << 14
)

// A Commit is what walks need to know of a commit.
type Commit struct {
	ID, Tree git.ID
	// Parents are distinct, and in the commit's order.
	Parents []git.ID
	Time    int64
	Level   uint32
	// ParsedBytes is the length of the body, if that had to be read.
	ParsedBytes int

	// These are set for a commit from a Layer: its place, and the rest of its record.
	at      Place
	changes varints
}

// A Graph is the commits of one snapshot, for the life of one request.
type Graph struct {
	ctx     context.Context
	objects *pack.Set
	layers  Layers
	// reads counts the commits that have been asked for, and turn is the one at which the layers are opened.
	reads, turn int
	// places and open are set together, by Places.
	places *Places
	open   []openLayer
}

// NewGraph returns the graph of the commits in objects. layers may be nil.
func NewGraph(ctx context.Context, objects *pack.Set, layers Layers) *Graph {
	if layers == nil {
		layers = func() []Layer { return nil }
	}
	return &Graph{ctx: ctx, objects: objects, layers: sync.OnceValue(layers)}
}

// Places reads every pack's index, and numbers the objects. From then on, commits come from the layers that cover them.
func (g *Graph) Places() (*Places, error) {
	if g.places != nil {
		return g.places, nil
	}
	objects, err := g.objects.Complete()
	if err != nil {
		return nil, err
	}
	g.objects = objects
	if g.places, err = newPlaces(objects); err != nil {
		return nil, err
	}
	for _, layer := range g.layers() {
		if layer.End <= len(g.places.files) {
			g.open = append(g.open, openLayer{Layer: layer})
		}
	}
	return g.places, nil
}

// stored returns a commit from a layer, or nil.
func (g *Graph) stored(id git.ID) (*Commit, error) {
	g.reads++
	if g.reads == fewReads {
		g.turn = fewReads + g.objects.Len()/objectsPerRead
	}
	if g.reads == g.turn && len(g.layers()) > 0 {
		if _, err := g.Places(); err != nil {
			return nil, err
		}
	}
	if len(g.open) == 0 {
		return nil, nil
	}
	object, at, err := g.places.find(id)
	if errors.Is(err, pack.ErrMissing) {
		return nil, nil
	}
	if err != nil || object.Type != git.TypeCommit {
		return nil, err
	}
	if record := g.record(id, at); record != nil {
		return record.commit(g.places, object, at)
	}
	return nil, nil
}

// layerOf returns the one that covers a place, or nil if there is none or it cannot be read.
func (g *Graph) layerOf(at Place) *openLayer {
	for i := range g.open {
		if l := &g.open[i]; g.places.Start(l.First) <= at && at < g.places.Start(l.End) && l.load(g.places) {
			return l
		}
	}
	return nil
}

// record returns nil if no layer can supply the commit. It is valid until the next use of the Graph.
func (g *Graph) record(id git.ID, at Place) varints {
	if l := g.layerOf(at); l != nil {
		return l.record(id, at)
	}
	return nil
}

// Stores reports whether a layer has a commit. It must come after [Graph.Places].
func (g *Graph) Stores(id git.ID, at Place) bool { return g.record(id, at) != nil }

// Delta returns the first prepared delta of a whole object whose base suits. It is valid until the next use of the
// Graph. Its Base is [Nowhere] if there is none, and then covered says whether a layer has had the chance to make one.
func (g *Graph) Delta(at Place, id git.ID, suits func(Place) bool) (_ Delta, covered bool) {
	deltas := g.Deltas(at, id)
	if deltas == nil {
		return Delta{Base: Nowhere}, false
	}
	for d := range deltas {
		if suits(d.Base) {
			return d, true
		}
	}
	return Delta{Base: Nowhere}, true
}

// Deltas is [Graph.Delta] for them all. It returns nil unless the object is covered.
func (g *Graph) Deltas(at Place, id git.ID) iter.Seq[Delta] {
	l := g.layerOf(at)
	if l == nil {
		return nil
	}
	return func(yield func(Delta) bool) {
		for r, _ := l.find(id, g.places.Start(l.End)+at); len(r) > 0; {
			d := Delta{Base: at + Place(r.next()), Size: r.next()}
			length := r.next()
			d.Stream, r = r[:length], r[length:]
			if !yield(d) {
				return
			}
		}
	}
}

// StoredCommit returns a commit from a layer, or nil. It must come after [Graph.Places].
func (g *Graph) StoredCommit(id git.ID) (*Commit, error) { return g.stored(id) }

// Commit returns a commit of the repository.
func (g *Graph) Commit(id git.ID) (*Commit, error) {
	if err := cost.Check(g.ctx); err != nil {
		return nil, err
	}
	if commit, err := g.stored(id); commit != nil || err != nil {
		return commit, err
	}
	object, err := g.objects.Get(id)
	if err != nil {
		return nil, err
	}
	body, err := g.objects.Body(object)
	if err != nil {
		return nil, err
	}
	parsed, err := git.ParseCommit(body)
	if err != nil {
		return nil, fmt.Errorf("commit %s: %w", id, err)
	}
	return &Commit{ID: id, Tree: parsed.Tree, Parents: distinct(parsed.Parents), Time: parsed.Time, Level: object.Level, ParsedBytes: len(body)}, nil
}

func distinct(ids []git.ID) []git.ID {
	if len(ids) < 2 {
		return ids
	}
	var kept []git.ID
	seen := map[git.ID]bool{}
	for _, id := range ids {
		if !seen[id] {
			seen[id], kept = true, append(kept, id)
		}
	}
	return kept
}
