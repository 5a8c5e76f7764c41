package api

import (
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestARevertIsDroppedIfItsChangeHasGoneAndComeBack(t *testing.T) {
	for _, comesBack := range []bool{true, false} {
		eachGate(t, fmt.Sprint(comesBack), func(g gated) {
			feature := g.commit("main", "feature", "x").ID
			g.work.Git("pull", "--ff-only")
			g.shut()
			stale := call[Waiting](g.agent, reverts, revertOf(feature, `, "wait_for_checks": true`))
			for range 2 {
				if comesBack {
					g.work.Git("revert", "--no-edit", "HEAD")
				} else {
					g.work.Commit(map[string]string{"other": g.work.ID("HEAD").String()})
				}
				g.push(g.work.ID("HEAD"), "wait")
				g.finish(g.waitOf(g.work.ID("HEAD")))
			}
			end := g.finish(stale)
			equal(g.T, "it is dropped, and main has the change", fmt.Sprint(end.State == "dropped", g.has("feature")), fmt.Sprint(comesBack, comesBack))
		})
	}
}

func TestAQuestionTellsOfAnEndFromBelowFormat10(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Level: 9})
	g := gated{caller: caller{t, c.Servers[0], c.Token}, c: c, settings: withQueue}
	g.create()
	g.work = c.Clone(t, c.Servers[0].Remote("acme/web"))
	change := g.work.Commit(map[string]string{"change": "x"})
	g.commit("main", "ahead", "x")
	g.shut()
	g.push(change, "wait")
	g.pass(change)
	g.ok("DELETE "+web+"/merges/"+g.waitOf(change).Source, "")
	contains(t, g.push(change, "wait"), "was dropped: it was cancelled")
}

// The changes x and y fail only together, and x is ahead.
func TestNoChangeIsDroppedBesideOneThatCanNoLongerLand(t *testing.T) {
	for _, news := range []string{"none", "revoked", "moved", "deleted"} {
		t.Run(news, func(t *testing.T) {
			c, admins := start(t, 1)
			a := admins[0]
			a.create()
			x := a.commit("x", "x", "x").ID
			a.tell(x, "success")
			a.tell(a.commit("y", "y", "y").ID, "success")
			a.ok("POST "+web+"/forks", `{"name": "acme/fork"}`)
			a.ok("PATCH "+web+"/settings", strings.Replace(withQueue, `"ci"`, `"held"`, 1))
			token := c.Mint(auth.Grant{Repos: []string{"acme/*"}, Access: auth.Write})
			first := a.with(token).enqueue("x", `, "source_repo": "acme/fork"`)
			second := a.enqueue("y", "")
			a.ok("PATCH "+web+"/settings", withQueue)
			a.awaitCandidate(second)
			switch fork := c.Clone(t, c.Servers[0].Remote("acme/fork")); news {
			case "revoked":
				a.ok("POST tokens/revoke", fmt.Sprintf(`{"token": %q}`, token))
			case "moved":
				fork.Git("push", "--force", "origin", "origin/y:refs/heads/x")
			case "deleted":
				fork.Git("push", "origin", ":x")
			}
			a.testUntilIdle()
			want := "dropped landed"
			if news == "none" {
				want = "landed dropped"
			}
			equal(t, "the outcomes", fmt.Sprint(a.outcome(first).State, " ", a.outcome(second).State), want)
		})
	}
}
