package api

import (
	"fmt"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/lab/e2e/testcluster"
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
				equal(g.T, "the lower change", fmt.Sprint(end.State, end.New, end.Unchanged), fmt.Sprint("landed", g.value("main"), false))
				g.fails("not_found", "DELETE "+web+"/merges/"+w.Source, "")
			}
			contains(g.T, g.push(lower, "wait"), "Nothing was changed")
			equal(g.T, "the waits of a later commit, and for another branch", len(g.waits()), 2)
		})
	}
}

func TestAWaitThatLandsBeneathAnotherNamesThatOnesResult(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	root := a.create().ID
	change := func(branch string, from git.ID) git.ID {
		a.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": %q, "new": "%s"}]}`, branch, from))
		return a.commit(branch, branch, "1").ID
	}
	lower := change("lower", root)
	upper, other := change("upper", lower), change("other", root)
	a.commit("main", "ahead", "1")
	a.ok("PATCH "+web+"/settings", withQueue)
	ofLower, ofUpper := a.enqueue("lower", ""), a.enqueue("upper", "")
	a.enqueue("other", "")
	// Only the second candidate is reported on, so one step lands both.
	var last git.ID
	for _, commit := range []git.ID{upper, other} {
		a.pass(commit)
		testcluster.Eventually(t, "it has a candidate", func() bool {
			waits := a.waits()
			last = waits[slices.IndexFunc(waits, func(w browse.Wait) bool { return w.Commit == commit })].Candidate
			return !last.IsZero()
		})
	}
	a.pass(last)
	testcluster.Eventually(t, "it lands", func() bool { return a.outcome(ofLower).State != "" })
	equal(t, "the lower change's result", a.outcome(ofLower).New, a.outcome(ofUpper).New)
	equal(t, "main", a.value("main"), last)
}

func TestAWaitThatHasLandedBeneathAnotherIsNotDroppedAtLevel9(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Level: 9})
	a := caller{t, c.Servers[0], c.Token}
	from := a.create().ID
	for _, branch := range []string{"lower", "upper"} {
		a.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": %q, "new": "%s"}]}`, branch, from))
		from = a.commit(branch, branch, "1").ID
	}
	a.ok("PATCH "+web+"/settings", withQueue)
	lower, upper := a.enqueue("lower", ""), a.enqueue("upper", "")
	a.pass(from)
	testcluster.Eventually(t, "the upper change lands", func() bool { return a.outcome(upper).State == "landed" })
	a.try("DELETE "+web+"/merges/lower", "")
	end := a.outcome(lower).State
	knownbug.ShowsIf(t, "carried-change-can-still-end-as-dropped", end == "dropped", "its end is "+end)
}
