package maintain

import (
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	"kedge.dev/kedge/internal/repo/browse"
)

// checkReaders fails unless, for the window, each earlier value of a branch is read whole, or is said to have been purged.
func (g *saga) checkReaders(r *self) {
	caller := accesstest.Admin(g.config.Replicas, r.name, "")
	defer caller.Close()
	for _, m := range r.past {
		if m.at == 0 || time.Since(m.until) >= g.retain {
			continue
		}
		for branch, tip := range m.refs {
			err := browse.Read(g.Context(), caller, m.at, func(then *browse.Repository) error { return readInEveryWay(then, branch, tip) })
			switch {
			case errors.Is(err, history.ErrPurged) && tip.reaches(r.banned):
				g.tally["readers told of a purge"]++
			case err != nil || tip.reaches(r.banned):
				g.Fatalf("reading %s of %s at %d gives %v; is it banned: %v", branch, r.name, m.at, err, tip.reaches(r.banned))
			}
		}
	}
}

func readInEveryWay(r *browse.Repository, branch string, want *work) error {
	if ref, err := r.Ref(branch); err != nil || ref.ID != want.id {
		return fmt.Errorf("the ref is %v, not %v (%s)", ref.ID, want.id, fmt.Sprint(err))
	}
	c, err := r.Resolve(branch)
	if err != nil {
		return err
	}
	_, _, errLog := r.Log(browse.LogCursor{Tips: []git.ID{c.ID}}, "", 100)
	parent, errParent := r.ParentTree(c)
	_, errDiff := r.Diff(browse.DiffQuery{From: parent, To: c.Tree, Limit: 100})
	_, _, errGrep := r.Grep(browse.GrepQuery{Pattern: must(browse.ParsePattern("a", true, false)), Tree: c.Tree, Limit: 1})
	return errors.Join(errLog, errParent, errDiff, errGrep)
}
