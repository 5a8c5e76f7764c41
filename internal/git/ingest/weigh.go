package ingest

import (
	"cmp"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// checkWeights refuses a new tree that no client could check out.
func (tc *treeCheck) checkWeights(set *pack.Set) error {
	for _, id := range tc.suspects {
		waived := tc.Admitted.For(id)
		if waived&git.RuleTreeWeight != 0 {
			continue
		}
		o, err := set.Get(id)
		if err == nil {
			o.Weight, err = tc.weigh(set, o)
		}
		if err != nil {
			return err
		}
		if err := o.Weight.Check(waived); err != nil {
			return refuseObject(git.TypeTree, id, err)
		}
	}
	return nil
}

// weigh returns the weight of a file or a tree. It reads only the trees whose rows lack theirs: those from before
// format 5, and the few that measure could not tell. All have passed checkExtents, which bounds its recursion.
// An object that the repository has lost counts as a small file, so that it stops no push.
func (tc *treeCheck) weigh(set *pack.Set, o pack.Object) (git.Weight, error) {
	if o.Type != git.TypeTree {
		return git.WeightOfFile(o.Size), nil
	} else if o.Weight != 0 {
		return o.Weight, nil
	} else if known := cmp.Or(tc.weights[o.ID], set.Cache().Weight(o.ID)); known != 0 {
		return known, nil
	}
	children, sum, err := tc.childrenOf(set, o)
	if err != nil {
		return 0, err
	}
	tc.unchecked += len(children)
	if tc.unchecked > 4*maxRemembered {
		return 0, refuse("tree %v has too many entries to check; "+withoutDeltas, o.ID)
	}
	for i := 0; i < len(children) && sum < int64(git.Overweight); i++ {
		child, found, err := optional(set.Get(children[i]))
		tc.metLoss = tc.metLoss || !found
		if err == nil {
			child.Weight, err = tc.weigh(set, child)
		}
		if err == nil && i%measureStride == 0 {
			err = cost.Check(tc.ctx)
		}
		if err != nil {
			return 0, err
		}
		sum += int64(child.Weight)
	}
	tc.unchecked -= len(children)
	if tc.weights == nil || len(tc.weights) == maxRemembered {
		tc.weights = make(map[git.ID]git.Weight)
	}
	tc.weights[o.ID] = git.WeightOf(sum)
	if !tc.metLoss {
		set.Cache().PutWeight(o.ID, git.WeightOf(sum))
	}
	return git.WeightOf(sum), nil
}

// childrenOf returns a tree's files and folders, and the weight of the tree itself and its submodules.
func (tc *treeCheck) childrenOf(set *pack.Set, tree pack.Object) (children []git.ID, rest int64, _ error) {
	if err := tc.meter.Work(tree.Size); err != nil {
		return nil, 0, err
	}
	body, err := set.Body(tree)
	rest = 1
	for it := git.IterTree(tc.Hash, body); it.Next(); {
		if it.Entry.Mode.Type() == git.TypeCommit {
			rest++
		} else {
			children = append(children, it.Entry.ID)
		}
	}
	return children, rest, err
}
