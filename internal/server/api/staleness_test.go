package api

import (
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/knownbug"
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

func TestNoChangeIsDroppedBesideOneWhoseTokenHasEnded(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.tell(a.commit("x", "x", "x").ID, "success")
	a.tell(a.commit("y", "y", "y").ID, "success")
	a.ok("PATCH "+web+"/settings", strings.Replace(withQueue, `"ci"`, `"held"`, 1))
	token := c.Mint(auth.Grant{Repos: []string{"acme/web"}, Access: auth.Write})
	a.with(token).enqueue("x", "")
	innocent := a.enqueue("y", "")
	a.ok("PATCH "+web+"/settings", withQueue)
	a.awaitCandidate(innocent)
	a.ok("POST tokens/revoke", fmt.Sprintf(`{"token": %q}`, token))
	a.testUntilIdle()
	end := a.outcome(innocent)
	knownbug.ShowsIf(t, "withdrawn-fork-change-gets-another-dropped", end.State == "dropped", end.Reason)
}
