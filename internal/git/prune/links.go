package prune

import "kedge.dev/kedge/internal/git"

// Links calls fn for each object that a body names, submodules aside. For a
// tree, it leaves out the entries that are also in the tree shared.
func Links(h git.Hash, t git.Type, shared, body []byte, fn func(git.ID) error) error {
	switch t {
	case git.TypeTree:
		return git.ChangedEntries(h, shared, body, func(e git.TreeEntry) error {
			if e.Mode.Type() == git.TypeCommit {
				return nil
			}
			return fn(e.ID)
		})
	case git.TypeTag:
		tag, err := git.ParseTag(body)
		if err != nil {
			return err
		}
		return fn(tag.Object)
	case git.TypeCommit:
		commit, err := git.ParseCommit(body)
		if err == nil {
			err = fn(commit.Tree)
		}
		for i := 0; err == nil && i < len(commit.Parents); i++ {
			err = fn(commit.Parents[i])
		}
		return err
	}
	return nil
}
