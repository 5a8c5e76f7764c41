package api

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/git"
)

func TestAWaitEndsAsLandedWhenItsCommitLandsBeneathAnother(t *testing.T) {
	for _, way := range []string{"merge", "squash", "rebase", "at once", "push"} {
		eachGate(t, way, func(g gated) {
			isDirect := way == "at once" || way == "push"
			if isDirect && g.hasQueue() {
				return // A queue takes neither.
			}
			lower, upper := g.work.Commit(map[string]string{"lower": "1"}), g.work.Commit(map[string]string{"upper": "1"})
			above := g.work.Commit(map[string]string{"above": "1"})
			g.work.Git("push", "origin", lower.String()+":refs/heads/lower", g.root.String()+":refs/heads/other")
			if way != "push" {
				g.commit("main", "ahead", "1")
			}
			g.settings = g.settings[:len(g.settings)-2] + `, {"pattern": "other", "required_checks": [{"name": "other"}]}]}`
			g.shut()
			wait := func(commit git.ID, options ...string) Waiting {
				contains(g.T, g.push(commit, append(options, "wait")...), "Not yet landed")
				return g.waitOf(commit)
			}
			included := []Waiting{wait(lower), g.enqueue("lower", "")}
			g.work.Git("push", "-o", "wait", "origin", lower.String()+":refs/for/other")
			wait(above)
			if isDirect {
				g.pass(upper)
				g.work.Git("push", "origin", upper.String()+map[string]string{"at once": ":refs/for/main", "push": ":refs/heads/main"}[way])
			} else {
				equal(g.T, "the upper change", g.finish(wait(upper, "strategy="+way)).State, "landed")
			}
			for _, w := range included {
				end := g.outcome(w)
				equal(g.T, "the lower change", fmt.Sprint(end.State, end.New), fmt.Sprint("landed", g.value("main")))
				g.fails("not_found", "DELETE "+web+"/merges/"+w.Source, "")
			}
			contains(g.T, g.push(lower, "wait"), "Nothing was changed")
			equal(g.T, "the waits of a later commit, and for another branch", len(g.waits()), 2)
		})
	}
}
