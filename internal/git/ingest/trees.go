package ingest

import (
	"errors"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/submodule"
)

// maxSpecials bounds the versions of .gitmodules and .gitattributes in a push.
const maxSpecials = 1 << 20

// A treeCheck is what connect and measure could not judge of the new trees. It needs to read pushed objects by
// id, which only the stored pack allows, and nothing that is in the job's space.
type treeCheck struct {
	*job
	specials map[link]struct{}
	// tracksLFS and hasSubmodules are those of the [Result].
	tracksLFS, hasSubmodules bool
	// suspects has the new trees that may be beyond the limits.
	suspects []git.ID
	// hasLongPaths says that checkNewPaths may find something.
	hasLongPaths bool
	// longNames has the new trees with long names, until a commit is found to inherit those.
	longNames map[git.ID]bool
	// unchecked counts the entries that checkExtents or weigh has yet to look at.
	unchecked int
	// weights has what weigh has found, and metLoss says that some of that may be too low.
	weights map[git.ID]git.Weight
	metLoss bool
}

func (tc *treeCheck) isEmpty() bool {
	return len(tc.specials)+len(tc.suspects) == 0 && !tc.hasLongPaths
}

// check is given the stored pack, if there is one.
func (tc *treeCheck) check(file *pack.File) error {
	set := tc.stored
	if file != nil {
		set = pack.NewSet(set.Cache(), file).Or(set)
	}
	if err := tc.checkSpecials(set); err != nil {
		return err
	}
	if err := tc.checkExtents(set); err != nil {
		return err
	}
	if err := tc.checkWeights(set); err != nil {
		return err
	}
	return tc.checkNewPaths(set, file)
}

func (tc *treeCheck) noteSpecial(l link) error {
	switch {
	case len(tc.specials) == maxSpecials:
		return refuse("the pack has too many versions of %v; "+InParts, l.special)
	case tc.specials == nil:
		tc.specials = map[link]struct{}{}
	}
	tc.specials[l] = struct{}{}
	return nil
}

// checkSpecials reads the .gitmodules and .gitattributes of the new trees.
func (tc *treeCheck) checkSpecials(set *pack.Set) error {
	for l := range tc.specials {
		o, err := set.Get(l.id)
		if err != nil {
			return err
		}
		if o.Size > tc.Limits.MetadataBytes {
			return refuse("%v (blob %v) is over the limit of %s", l.special, l.id, inUnits(tc.Limits.MetadataBytes))
		}
		if err := tc.spend(o.Type, o.Size); err != nil {
			return err
		}
		content, err := set.Body(o)
		if err != nil {
			return err
		}
		if err := l.special.Check(content, tc.Admitted.For(l.id)); err != nil {
			return refuseObject(o.Type, l.id, err)
		}
		tc.tracksLFS = tc.tracksLFS || git.MayTrackLFS(content)
		tc.hasSubmodules = tc.hasSubmodules || (l.special == git.Gitmodules && len(submodule.NamesIn(content)) > 0)
	}
	return nil
}

// A subtree is a tree, the extent of the path that leads to it, and the checks that
// are waived for the tree at which that path starts.
type subtree struct {
	tree   git.ID
	path   git.Extent
	waived git.Rules
}

// checkExtents refuses a new tree with paths that no client can use. Nearly all
// trees pass on their upper bound alone. The others are read, and so is each of
// their subtrees whose bound does not pass.
func (tc *treeCheck) checkExtents(set *pack.Set) error {
	cleared := map[subtree]bool{}
	for _, id := range tc.suspects {
		err := tc.checkSubtree(set, subtree{tree: id, waived: tc.Admitted.For(id)}, cleared)
		_, isFault := errors.AsType[*git.Fault](err)
		if _, isLimit := errors.AsType[git.LimitError](err); isFault || isLimit {
			return refuseObject(git.TypeTree, id, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkSubtree recurses no deeper than the limits that it enforces.
func (tc *treeCheck) checkSubtree(set *pack.Set, at subtree, cleared map[subtree]bool) error {
	o, err := set.Get(at.tree)
	tc.notePath(at.path.Plus(o.Extent), at.waived)
	if err != nil || cleared[at] || at.path.Plus(o.Extent).Check(at.waived) == nil {
		return err
	}
	if err := tc.spend(git.TypeTree, max(o.Size, minReadBytes)); err != nil {
		return err
	}
	body, err := set.Body(o)
	if err != nil {
		return err
	}
	var subtrees []subtree
	for it := git.IterTree(tc.Hash, body); it.Next(); {
		path := at.path.Under(len(it.Entry.Name))
		tc.notePath(path, at.waived)
		if err := path.Check(at.waived); err != nil {
			return err
		}
		if it.Entry.Mode.Type() == git.TypeTree {
			subtrees = append(subtrees, subtree{it.Entry.ID, path, at.waived})
		}
	}
	tc.unchecked += len(subtrees)
	if tc.unchecked > maxRemembered {
		return refuse("tree %v has too many folders to check; "+withoutDeltas, at.tree)
	}
	for _, next := range subtrees {
		if err := tc.checkSubtree(set, next, cleared); err != nil {
			return err
		}
	}
	tc.unchecked -= len(subtrees)
	if len(cleared) == maxRemembered {
		clear(cleared)
	}
	cleared[at] = true
	return nil
}
