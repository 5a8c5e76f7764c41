package land

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/merge"
)

// A revert is stale if its change has been taken out since it was made, and brought back. The log ends a revert only for
// another of the very same commits, and not for one that Git has made. So a revert lands only if it would have merged
// cleanly, and changed something, at each commit between its parent and the tip, by whichever parents.
//
// A merge at each would cost too much. One merge gives some traces of the change, and the next is needed only for a commit
// that has none of them. If even that costs too much, the revert is refused: asked for again, it has less to look at.

// maxTraces bounds those that a revert remembers.
const maxTraces = 32

// isRevert goes by the option, which a revert has at every format level.
func (o *order) isRevert(p parting) bool {
	options := o.Landing.Options
	return len(p.own) == 1 && len(options) > 0 && strings.HasPrefix(options[len(options)-1], revertOption)
}

// An inspection is what is known of the commits since a revert was made.
type inspection struct {
	// follows has those that need no further look, and says whether each has the revert's parent in its history.
	follows map[git.ID]bool
	// traces has the likeliest first.
	traces []trace
}

// checkNotStale is for a revert that would change the branch.
func (k *stack) checkNotStale(d *draft, o *order, revert commitAt) error {
	s := &scan{draft: newDraft(k.ctx, d.hash, d.all, nil, k.added)}
	err := s.inspect(&o.inspected, revert, k.tip.id)
	if errors.Is(err, errTooLarge) || errors.Is(err, merge.ErrTooLarge) {
		return unlandable("since this revert was asked for, too much has changed to tell whether the change has been taken out and brought back; " +
			"ask again if you still mean it")
	}
	return err
}

// inspect looks at each commit after its parents, which is also the cheapest order in which to read a file's versions.
func (s *scan) inspect(v *inspection, revert commitAt, tip git.ID) error {
	from, errFrom := s.commit(revert.Parents[0])
	floor, _, err := s.all.Find(from.id)
	if err = cmp.Or(errFrom, err); err == nil && v.follows == nil {
		v.traces, err = s.tracesOf(nil, treeChange{from.Tree, revert.Tree}, nil)
		v.follows = map[git.ID]bool{from.id: true}
	}
	type visit struct {
		id, tree git.ID
		parents  []git.ID
	}
	for path := []visit{{id: tip}}; len(path) > 0 && err == nil; {
		c := &path[len(path)-1]
		_, isKnown := v.follows[c.id]
		switch {
		case isKnown:
			path = path[:len(path)-1]
		case c.tree.IsZero():
			if o, isStored, err := s.all.Find(c.id); err != nil {
				return err
			} else if isStored && o.Level <= floor.Level {
				v.follows[c.id] = false
				continue
			}
			c.tree, c.parents, err = s.links(c.id)
			for _, parent := range c.parents {
				path = append(path, visit{id: parent})
			}
			const visitBytes = 256
			err = cmp.Or(err, cost.Of(s.ctx).Reserve(draftPurpose, visitBytes*int64(len(path)+len(v.follows))))
		case !slices.ContainsFunc(c.parents, func(id git.ID) bool { return v.follows[id] }):
			v.follows[c.id] = false
		default:
			if err = s.checkHasChange(v, c.id, c.tree, treeChange{from.Tree, revert.Tree}); err == nil {
				v.follows[c.id] = true
			}
		}
	}
	return err
}

func (s *scan) checkHasChange(v *inspection, commit, tree git.ID, revert treeChange) error {
	for i := range v.traces {
		if found, err := s.finds(&v.traces[i], tree); found || err != nil {
			v.traces[0], v.traces[i] = v.traces[i], v.traces[0]
			return err
		}
	}
	reverted, err := s.merge(revert[0], tree, revert[1])
	if _, conflicts := errors.AsType[*merge.Conflict](err); conflicts || (err == nil && reverted == tree) {
		return unlandable("since this revert was asked for, %s has taken the change out or altered it, and it has been brought back; "+
			"ask again if you still mean it", commit)
	} else if err != nil {
		return err
	}
	traces, err := s.tracesOf(nil, treeChange{tree, reverted}, nil)
	traces = append(traces, v.traces...)
	v.traces = traces[:min(len(traces), maxTraces)]
	return err
}
