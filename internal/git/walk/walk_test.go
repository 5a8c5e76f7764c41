package walk_test

import (
	"errors"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
)

func TestIsAncestorAgreesWithGit(t *testing.T) {
	repo := gittest.New(t)
	repo.Grow(1, 5, 36)
	set, commits := repo.Set(), strings.Fields(repo.Git("rev-list", "--all"))
	for _, tip := range commits {
		history := repo.Git("rev-list", tip)
		for _, ancestor := range commits {
			a, _ := git.ParseID(ancestor)
			b, _ := git.ParseID(tip)
			if got, err := walk.IsAncestor(set, a, b); err != nil || got != strings.Contains(history, ancestor) {
				t.Errorf("IsAncestor(%v, %v) = %v, %v", a, b, got, err)
			}
		}
	}
	tree := repo.ID("main^{tree}")
	if got, err := walk.IsAncestor(set, tree, tree); got || err != nil {
		t.Errorf("IsAncestor of a tree = %v, %v", got, err)
	}
}

func TestPeel(t *testing.T) {
	repo := gittest.New(t)
	commit := repo.Commit(nil)
	repo.Git("tag", "-m", "inner", "inner")
	repo.Git("tag", "-m", "outer", "outer", "inner")
	set := repo.Set()
	if id, typ, err := walk.Peel(set, repo.ID("outer")); id != commit || typ != git.TypeCommit || err != nil {
		t.Errorf("Peel = %v, %v, %v", id, typ, err)
	}
	if _, _, err := walk.Peel(set, hashtest.ID(1)); !errors.Is(err, pack.ErrMissing) {
		t.Errorf("Peel of nothing: %v", err)
	}
}
