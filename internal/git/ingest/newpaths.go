package ingest

import (
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// notePath looks out for the one length that passes checkExtents, and that a new path must not have.
func (tc *treeCheck) notePath(path git.Extent, waived git.Rules) {
	if path.PathBytes == git.MaxPathBytes && waived&git.RulePathBytes == 0 {
		tc.hasLongPaths = true
	}
}

func (tc *treeCheck) noteLongName(tree git.ID) error {
	if tc.longNames == nil {
		tc.longNames = map[git.ID]bool{}
	}
	tc.longNames[tree] = true
	tc.hasLongPaths = true
	if len(tc.longNames) > maxRemembered {
		return refuseLongPath(tree)
	}
	return nil
}

func refuseLongPath(tree git.ID) error {
	return refuseObject(git.TypeTree, tree, git.Rules(0).Enforce(git.RulePathBytes,
		"it has a new name of over %d bytes, or a new path of %d bytes or more", git.MaxNameBytes, git.MaxPathBytes))
}

// checkNewPaths refuses a path that Linux cannot create, unless a parent of its commit has it.
// Stored histories have such paths, since other systems count a name's characters and not its bytes.
func (tc *treeCheck) checkNewPaths(set *pack.Set, pushed *pack.File) error {
	if !tc.hasLongPaths || pushed == nil {
		return nil
	}
	for o, err := range pushed.All() {
		if err == nil && o.Type == git.TypeCommit {
			err = tc.checkPathsOfCommit(set, o.ID)
		}
		if err != nil {
			return err
		}
	}
	for tree := range tc.longNames {
		return refuseLongPath(tree) // No commit has it.
	}
	return nil
}

// A folder is a tree in a new commit, and those that its parents have at the same path.
type folder struct {
	tree   git.ID
	before []git.ID
	path   git.Extent
}

func (tc *treeCheck) checkPathsOfCommit(set *pack.Set, id git.ID) error {
	commit, err := tc.readCommit(set, id)
	if err != nil {
		return err
	}
	root := folder{tree: commit.Tree}
	for _, id := range commit.Parents {
		parent, err := tc.readCommit(set, id)
		if err != nil {
			return err
		}
		root.before = append(root.before, parent.Tree)
	}
	return tc.checkFolder(set, root.tree, root)
}

func (tc *treeCheck) readCommit(set *pack.Set, id git.ID) (git.Commit, error) {
	body, err := tc.readCharged(set, id)
	if err != nil {
		return git.Commit{}, err
	}
	return git.ParseCommit(body)
}

func (tc *treeCheck) readCharged(set *pack.Set, id git.ID) ([]byte, error) {
	o, err := set.Get(id)
	if err != nil {
		return nil, err
	}
	if err := tc.spend(o.Type, max(o.Size, minReadBytes)); err != nil {
		return nil, err
	}
	return set.Body(o)
}

// checkFolder recurses no deeper than checkExtents has allowed.
func (tc *treeCheck) checkFolder(set *pack.Set, root git.ID, at folder) error {
	o, err := set.Get(at.tree)
	if err != nil || slices.Contains(at.before, at.tree) {
		return err
	}
	if o.Extent.PathBytes <= git.MaxNameBytes && at.path.Plus(o.Extent).PathBytes < git.MaxPathBytes {
		return nil
	}
	delete(tc.longNames, at.tree)
	folders, err := tc.checkNames(set, root, at)
	for i := 0; i < len(folders) && err == nil; i++ {
		err = tc.checkFolder(set, root, *folders[i])
		tc.unchecked -= 1 + len(folders[i].before)
	}
	return err
}

// checkNames checks the entries of one folder, and returns the folders among them.
func (tc *treeCheck) checkNames(set *pack.Set, root git.ID, at folder) ([]*folder, error) {
	folders, tooLong := map[string]*folder{}, map[string]bool{}
	for version, id := range append([]git.ID{at.tree}, at.before...) {
		body, err := tc.readCharged(set, id)
		if err != nil {
			return nil, err
		}
		if version == 0 {
			tc.unchecked += at.list(body, folders, tooLong)
		} else {
			tc.unchecked += inherit(tc.Hash, body, folders, tooLong)
		}
		if tc.unchecked > maxRemembered {
			return nil, refuse("tree %v has too many folders to check", at.tree)
		}
	}
	if len(tooLong) > 0 && (tc.Admitted.For(root)|tc.Admitted.For(at.tree))&git.RulePathBytes == 0 {
		return nil, refuseLongPath(root)
	}
	return slices.Collect(maps.Values(folders)), nil
}

// list adds a folder's own folders, and the names that are too long for it. It counts the former.
func (f folder) list(body []byte, folders map[string]*folder, tooLong map[string]bool) int {
	for it := git.IterTree(f.tree.Hash(), body); it.Next(); {
		path := f.path.Under(len(it.Entry.Name))
		if len(it.Entry.Name) > git.MaxNameBytes || path.PathBytes >= git.MaxPathBytes {
			tooLong[string(it.Entry.Name)] = true
		}
		if it.Entry.Mode.Type() == git.TypeTree {
			folders[string(it.Entry.Name)] = &folder{tree: it.Entry.ID, path: path}
		}
	}
	return len(folders)
}

// inherit excuses the names that an earlier version of a folder has. It counts the versions that it adds to folders.
func inherit(h git.Hash, earlier []byte, folders map[string]*folder, tooLong map[string]bool) (added int) {
	for it := git.IterTree(h, earlier); it.Next(); {
		delete(tooLong, string(it.Entry.Name))
		if f := folders[string(it.Entry.Name)]; f != nil && it.Entry.Mode.Type() == git.TypeTree {
			f.before = append(f.before, it.Entry.ID)
			added++
		}
	}
	return added
}
