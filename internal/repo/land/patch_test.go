package land

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
)

// The patch was drafted when the file that it copies had other content.
func TestPatchCopiesWhatItsParentHas(t *testing.T) {
	inWorld(t, func(w *world) {
		who := git.Ident("a <a> 1 +0000")
		edit := func(c Change) error {
			c.Branch, c.Strategy, c.Author, c.Committer, c.Message = git.DefaultBranch, Edit, who, who, "m"
			return w.land(Request{Change: c, Grant: &auth.Grant{}})
		}
		base, _ := w.trees.Load(w.root)
		copying := func(to string) Change {
			return Change{
				Base: base.(git.ID), Edits: []compose.Edit{{Path: to, Mode: git.ModeFile, Content: []byte("root")}}, Patched: 1,
				Patch: fmt.Sprintf("diff --git a/root b/%s\nsimilarity index 100%%\ncopy from root\ncopy to %[1]s\n", to),
			}
		}
		must(0, edit(Change{Edits: []compose.Edit{{Path: "root", Content: []byte("newer")}}}))
		must(0, edit(copying("copy")))
		s := must(w.other.Confirm(w.Context()))
		defer s.Release()
		d := newDraft(w.Context(), hashtest.Hash, s.Objects(w.Context()), nil, nil)
		tip, _, _ := s.Refs.Get(git.DefaultBranch)
		want := must(compose.Tree(d.hash, d, git.ID{}, []compose.Edit{{Path: "copy", Content: []byte("newer")}, {Path: "root", Content: []byte("newer")}}))
		if must(d.commit(tip.ID)).Tree != want {
			w.Error("the copy differs from the file that its parent has")
		}
		must(0, edit(Change{Edits: []compose.Edit{{Path: "root", Delete: true}}}))
		if err := edit(copying("second")); err == nil {
			w.Error("a file that the parent lacks was copied")
		}
	})
}
