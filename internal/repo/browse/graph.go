package browse

import (
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/upload/history"
)

// A graph gives a long walk its commits from the stored commit graph, as a fetch has them.
type graph struct {
	r       *Repository
	commits *history.Graph
}

func graphOf(r *Repository) graph {
	return graph{r, history.NewGraph(r.ctx, r.Objects(), r.Now.NoteLongRead)}
}

func (g graph) Level(id git.ID) (uint32, error) {
	o, err := g.r.object(id, git.TypeCommit)
	return o.Level, err
}

func (g graph) Parents(id git.ID) ([]git.ID, error) {
	if g.r.parsedBytes > maxParsedBytes {
		return nil, errTooMuchParsed
	}
	c, err := g.commits.Commit(id)
	if err != nil {
		return nil, err
	}
	// A stored commit counts as much as its ids, so that a walk's time has a bound too.
	g.r.parsedBytes += max(c.ParsedBytes, 2*git.MaxIDBytes*(2+len(c.Parents)))
	return c.Parents, nil
}
