package history

import (
	"math"
	"slices"

	"kedge.dev/kedge/internal/git"
)

// maxGuessCommits bounds the history behind one commit that a guess may rest on,
// and so what a wrong guess sends for nothing.
const maxGuessCommits = 1024

// GuessClientHas returns a [Deepen.ClientHas] for a client that has not yet said what
// it has, as in protocol v0. That is the wants, and any commit which seems to lie on
// another of its refs: one whose history soon ends, at a shallow commit that the
// wants do not lead to.
func (g *Graph) GuessClientHas(wants, shallows []git.ID, deepen Deepen) ([]git.ID, error) {
	if !deepen.IsRelative() {
		return wants, nil
	}
	isShallow := make(map[git.ID]bool, len(shallows))
	for _, id := range shallows {
		isShallow[id] = true
	}
	ofWants, err := g.ends(wants, isShallow, math.MaxInt)
	if err != nil || len(ofWants) == len(isShallow) {
		return wants, err
	}
	deepen.ClientHas = wants
	boundary, err := g.Boundary(wants, shallows, deepen)
	if err != nil {
		return nil, err
	}
	has := slices.Clone(wants)
	for _, cut := range boundary.Shallow {
		ends, err := g.ends([]git.ID{cut}, isShallow, maxGuessCommits)
		if err != nil {
			return nil, err
		}
		for id := range ends {
			if !ofWants[id] {
				has = append(has, cut)
				break
			}
		}
	}
	return has, nil
}

// ends returns the shallow commits at which the history of the tips ends, or nil if
// it has over limit commits.
func (g *Graph) ends(tips []git.ID, isShallow map[git.ID]bool, limit int) (map[git.ID]bool, error) {
	f, ends := newFrontier[struct{}](g), map[git.ID]bool{}
	err := f.update(tips, func(*struct{}) {})
	for ; err == nil && !f.empty(); limit-- {
		var commit *Commit
		commit, _, err = f.take()
		switch {
		case err != nil || limit == 0:
			return nil, err
		case isShallow[commit.ID]:
			ends[commit.ID] = true
		default:
			err = f.update(commit.Parents, func(*struct{}) {})
		}
	}
	return ends, err
}
