// Package history answers the questions that a fetch asks of the commit graph:
// where a shallow history ends, whether negotiation may stop, and which commits
// to send. Start with Graph.Walk.
//
// Walks take commits in descending order of Level, which is Git's generation
// number. Every child is then taken before its parents, so what is known about a
// commit is final when it is taken, whatever the dates say, and a walk need
// remember only its frontier.
package history

import (
	"context"
	"fmt"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/memo"
)

// A Commit is what walks need to know of a commit.
type Commit struct {
	ID, Tree git.ID
	// Parents are distinct, and in the commit's order.
	Parents []git.ID
	Time    int64
	Level   uint32
}

// A Memo remembers parsed commits, for all repositories.
type Memo = memo.Map[git.ID, *Commit]

// NewMemo returns a Memo that holds about limitBytes.
func NewMemo(limitBytes int) *Memo {
	return memo.NewMap[git.ID](limitBytes, func(c *Commit) int { return 80 + git.IDBytes*len(c.Parents) })
}

// A Graph is the commits of one snapshot, for the life of one request.
type Graph struct {
	ctx     context.Context
	objects *pack.Set
	memo    *Memo
}

// NewGraph returns the graph of the commits in objects. known may be nil.
func NewGraph(ctx context.Context, objects *pack.Set, known *Memo) *Graph {
	return &Graph{ctx, objects, known}
}

// Commit returns a commit. The Memo is shared between repositories, so id must
// be known to be in this one: found there, or named by something that is.
func (g *Graph) Commit(id git.ID) (*Commit, error) {
	if err := g.ctx.Err(); err != nil {
		return nil, err
	}
	if commit, ok := g.memo.Get(id); ok {
		return commit, nil
	}
	object, err := g.objects.Get(id)
	if err != nil {
		return nil, err
	}
	_, body, err := g.objects.Read(id)
	if err != nil {
		return nil, err
	}
	parsed, err := git.ParseCommit(body)
	if err != nil {
		return nil, fmt.Errorf("commit %s: %w", id, err)
	}
	commit := &Commit{id, parsed.Tree, distinct(parsed.Parents), parsed.Time, object.Level}
	g.memo.Put(id, commit)
	return commit, nil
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
