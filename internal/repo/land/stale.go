package land

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/diff"
	"kedge.dev/kedge/internal/git/merge"
)

// A revert is stale if any part of its change has been taken out since it was made, and brought back. The log ends a revert only
// for another of the very same commits, and not for one that Git has made. So a revert lands only if each commit between its parent
// and the tip, by whichever parents, had all that it now takes out.
//
// A merge at each would cost too much. A commit in which the change's trace is found has all of it. Any other is merged, which
// gives the trace of what it has. If even that costs too much, the revert is refused: asked for again, it has less to look at.

// maxTraces bounds those that a revert remembers. Branches that run side by side may each need their own.
const maxTraces = 8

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
	traces []*trace
	// merged has the commits that may lack a part of the change.
	merged []mergedCommit
}

// A mergedCommit has its tree before and after the revert.
type mergedCommit struct {
	id     git.ID
	revert treeChange
}

// checkNotStale is for a revert that would give the branch another tree.
func (k *stack) checkNotStale(d *draft, o *order, revert commitAt, tree git.ID) error {
	s := &scan{draft: newDraft(k.ctx, d.hash, d.all, nil, k.added), differ: diff.New(k.ctx)}
	err := s.inspect(&o.inspected, revert, k.tip.id)
	if err == nil {
		err = s.checkNoneCameBack(o.inspected.merged, treeChange{k.tip.Tree, tree})
	}
	if len(o.inspected.merged) > 0 { // What they show depends on the tip, and on this scan's objects.
		o.inspected = inspection{}
	}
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
		v.traces = []*trace{traceOf(treeChange{from.Tree, revert.Tree})}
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
	for i, t := range v.traces {
		if found, err := s.finds(t, t, entry{git.ModeTree, tree}); found || err != nil {
			v.traces[0], v.traces[i] = t, v.traces[0]
			return err
		}
	}
	reverted, err := s.merge(revert[0], tree, revert[1])
	if _, conflicts := errors.AsType[*merge.Conflict](err); conflicts || (err == nil && reverted == tree) {
		return errCameBack(commit)
	} else if err != nil {
		return err
	}
	v.merged = append(v.merged, mergedCommit{commit, treeChange{tree, reverted}})
	v.traces = slices.Insert(v.traces[:min(len(v.traces), maxTraces-1)], 0, traceOf(treeChange{tree, reverted}))
	return nil
}

// checkNoneCameBack reverts the change at each of some commits, and adds all that the branch has gained since. That must give
// what the revert gives at the tip. A part that has come back would be left over.
func (s *scan) checkNoneCameBack(commits []mergedCommit, atTip treeChange) error {
	s.usedBytes = 0 // These merges are as large as the first ones.
	for _, c := range commits {
		tree, err := s.merge(c.revert[0], atTip[0], c.revert[1])
		if _, conflicts := errors.AsType[*merge.Conflict](err); conflicts || (err == nil && tree != atTip[1]) {
			return errCameBack(c.id)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func errCameBack(commit git.ID) error {
	return unlandable("since this revert was asked for, %s has taken out or altered the change or a part of it, and that has been brought back; "+
		"ask again if you still mean it", commit)
}
