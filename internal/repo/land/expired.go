package land

import (
	"bytes"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/merge"
	"kedge.dev/kedge/internal/log/history"
)

// A landing whose event has expired is looked for in the branch's last maxSearchedCommits. Up to maxCandidates of those are merged again.
const maxSearchedCommits, maxCandidates = 4096, 2

// mayHaveExpired reports whether the retained events end before the base. It must follow [sourcePast.recentLanding].
func (p *sourcePast) mayHaveExpired(baseLevel uint32) (bool, error) {
	if p.merged[p.base] || history.Oldest(p.snapshot.State) < p.snapshot.Born {
		return false, nil
	}
	line, err := p.line()
	if err != nil {
		return false, err
	}
	line.lock(p.ctx)
	defer line.unlock()
	return line.landed.level > baseLevel, nil
}

// expiredLanding finds a squash or a rebase of some commits, the source first, in the branch itself.
// That has the source's author and date, and the tree that landing it there gives.
func (p *sourcePast) expiredLanding(d *draft, own []commitAt) (move, error) {
	chain, candidates, err := p.lineSinceBase(own[0].Author)
	if err != nil {
		return move{}, err
	}
	for _, i := range candidates[:min(len(candidates), maxCandidates)] {
		for _, commits := range slices.Compact([]int{len(own), 1}) { // A rebase's last commit can pass for a squash.
			if i+commits >= len(chain) {
				break
			}
			m := move{old: chain[i+commits], new: chain[i]}
			same, err := p.wouldMake(newDraft(p.ctx, d.all, nil, p.added), m)
			if _, refused := errors.AsType[*Refusal](explain(err)); same || (err != nil && !refused) {
				return m, err
			}
		}
	}
	return move{}, nil
}

// lineSinceBase returns the tip and its first parents, and the indexes of an author's. It is empty if the events cover all that.
func (p *sourcePast) lineSinceBase(author git.Ident) (chain []git.ID, ofAuthor []int, _ error) {
	floor, err := p.levelOf(p.base)
	if err != nil {
		return nil, nil, err
	}
	if may, err := p.mayHaveExpired(floor); !may {
		return nil, nil, err
	}
	for id := p.tip.id; len(chain) < maxSearchedCommits; {
		chain = append(chain, id)
		level, err := p.levelOf(id)
		if err != nil || level <= floor {
			return chain, ofAuthor, err
		}
		c, err := p.commit(id)
		if err != nil && !errors.Is(err, merge.ErrUntraced) {
			return nil, nil, err
		}
		if len(c.Parents) == 0 {
			break
		}
		if bytes.Equal(c.Author, author) {
			ofAuthor = append(ofAuthor, len(chain)-1)
		}
		id = c.Parents[0]
	}
	return chain, ofAuthor, nil
}

// wouldMake reports whether merging the source into a move's old commit gives the new one's tree.
func (p *sourcePast) wouldMake(trial *draft, m move) (bool, error) {
	var trees [4]git.ID
	for i, id := range []git.ID{p.base, m.old, p.source, m.new} {
		c, err := trial.commit(id)
		if err != nil {
			return false, err
		}
		trees[i] = c.Tree
	}
	merged, err := merge.Trees(p.ctx, trial, trees[0], trees[1], trees[2])
	return err == nil && merged == trees[3] && merged != trees[1], err
}
