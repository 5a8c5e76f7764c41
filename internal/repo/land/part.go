package land

import (
	"cmp"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/wal"
)

// A parting is how a source differs from the branch.
type parting struct {
	// own is the commits that only the source has. The first is the source, and each comes before its first parent.
	own []commitAt
	// bases is their parents that the branch has.
	bases []git.ID
}

func (k *stack) part(d *draft, source git.ID) (p parting, err error) {
	seen := map[git.ID]bool{source: true}
	for next := []git.ID{source}; len(next) > 0; next = next[1:] {
		has, err := k.has(next[0])
		switch {
		case err != nil:
			return p, err
		case has:
			p.bases = append(p.bases, next[0])
			continue
		case len(p.own) == maxSourceCommits:
			return p, unlandable("a landing may have up to %d commits", maxSourceCommits)
		}
		c, err := d.commit(next[0])
		if err != nil {
			return p, err
		}
		p.own = append(p.own, c)
		for _, parent := range c.Parents {
			if !seen[parent] {
				seen[parent] = true
				next = append(next, parent)
			}
		}
	}
	if len(p.bases) == 0 {
		return p, unlandable("the source has no history in common with the branch")
	}
	return p, nil
}

// has reports whether a commit is in the history of the stack's tip.
func (k *stack) has(id git.ID) (bool, error) {
	if k.merged[id] {
		return true, nil
	}
	o, stored, err := k.stored.Find(id)
	if !stored || o.Type != git.TypeCommit {
		return false, err
	}
	line, err := k.line()
	if err != nil {
		return false, err
	}
	return line.has(k.ctx, k.stored, k.start, walk.Ranked{ID: id, Level: o.Level})
}

// lineFrom returns a line that has a commit among its values. A source that has merged the branch now and then has
// bases that were all values of the branch's own.
func (k *stack) lineFrom(c walk.Ranked) (*line, error) {
	line, err := k.line()
	if err == nil && !line.wasValue(c) {
		line = newLine(c, maxPrivateSteps)
	}
	return line, err
}

// base returns the one of some commits that has all the others in its history.
func (k *stack) base(d *draft, candidates []git.ID) (commitAt, error) {
	var ranks []walk.Ranked
	for _, id := range candidates {
		r, err := rank(d.all, id)
		if err != nil {
			return commitAt{}, err
		}
		ranks = append(ranks, r)
	}
	best := slices.MaxFunc(ranks, func(a, b walk.Ranked) int { return cmp.Compare(a.Level, b.Level) })
	line, err := k.lineFrom(best)
	if err != nil {
		return commitAt{}, err
	}
	for _, other := range ranks {
		if has, err := line.has(k.ctx, d.all, best, other); err != nil {
			return commitAt{}, err
		} else if !has {
			r := refusal(wal.Conflict)
			r.Reason = "the source and the branch have several merge bases; merge the branch into the source, and land that"
			return commitAt{}, r
		}
	}
	return d.commit(best.ID)
}
