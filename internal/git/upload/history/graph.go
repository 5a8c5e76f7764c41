// Package history answers the questions that a fetch asks of the commit graph:
// where a shallow history ends, whether negotiation may stop, and which commits
// to send. Start with Graph.Walk.
//
// Walks take commits in descending order of Level, which is Git's generation
// number. Every child is then taken before its parents, so what is known about a
// commit is final when it is taken, whatever the dates say, and a walk need
// remember only its frontier.
//
// A long walk takes each commit from the graph of its pack (stored.go), if that
// has one. The others are parsed, with the same result.
package history

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A request reads fewReads commits before it turns to the graphs, so a small fetch loads no index whole. A plan from
// those costs in proportion to the stored objects, so it reads one more for each objectsPerRead.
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

	// from is nil unless it came from the graph of a pack, which has it in that row.
	from *packGraph
	row  uint32
}

// A Graph is the commits of one snapshot, for the life of one request.
type Graph struct {
	ctx        context.Context
	objects    *pack.Set
	onLongWalk func()
	// reads counts the commits that have been asked for, and turn is the one from which the walk is long.
	reads, turn int
	// indexes and graphs are nil until then. Last is the graph that was used last.
	indexes *indexes
	graphs  map[*pack.File]*packGraph
	last    *packGraph
	places  *Places
}

// NewGraph returns the graph of the commits in objects. It calls onLongWalk when it turns
// to the graphs of the packs. If that is nil, it turns to them only at [Graph.Places].
func NewGraph(ctx context.Context, objects *pack.Set, onLongWalk func()) *Graph {
	return &Graph{ctx: ctx, objects: objects, onLongWalk: onLongWalk}
}

// Places opens every pack, and numbers the objects. From then on, commits come from the graphs of their packs.
func (g *Graph) Places() (*Places, error) {
	if g.places != nil {
		return g.places, nil
	}
	objects, err := g.objects.Opened()
	if err != nil {
		return nil, err
	}
	g.objects = objects
	if g.places, err = newPlaces(objects); err != nil {
		return nil, err
	}
	g.turnToGraphs(g.places.indexes)
	return g.places, nil
}

func (g *Graph) turnToGraphs(x *indexes) {
	if g.graphs == nil && g.onLongWalk != nil {
		g.onLongWalk()
	}
	g.indexes = x
	g.graphs = map[*pack.File]*packGraph{}
	g.last = nil
}

func (g *Graph) countRead() {
	g.reads++
	if g.reads == fewReads {
		g.turn = fewReads + g.objects.Len()/objectsPerRead
	}
	if g.reads == g.turn && g.graphs == nil && g.onLongWalk != nil {
		g.turnToGraphs(newIndexes(g.objects))
	}
}

// Commit returns a commit of the repository.
func (g *Graph) Commit(id git.ID) (*Commit, error) {
	if err := cost.Check(g.ctx); err != nil {
		return nil, err
	}
	g.countRead()
	object, err := g.objects.Get(id)
	if err != nil {
		return nil, err
	}
	if g.graphs != nil && object.Type == git.TypeCommit {
		// If the pack has been replaced, its body is looked for in the present ones.
		if commit, err := g.stored(object); (commit != nil || err != nil) && !errors.Is(err, pack.ErrGone) {
			return commit, err
		}
	}
	body, err := g.objects.Body(object)
	if err != nil {
		return nil, err
	}
	parsed, err := git.ParseCommit(body)
	if err != nil {
		return nil, fmt.Errorf("commit %s: %w", id, err)
	}
	return &Commit{ID: id, Tree: parsed.Tree, Parents: git.Distinct(parsed.Parents), Time: parsed.Time, Level: object.Level, ParsedBytes: len(body)}, nil
}
