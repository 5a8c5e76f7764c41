package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const (
	checks = "POST " + web + "/checks"
	gate   = `{"protections": [{"pattern": "main", "required_checks": [{"name": "test"}]}]}`
)

func report(commit git.ID, state string) string {
	return fmt.Sprintf(`{"commit": "%s", "name": "test", "state": %q}`, commit, state)
}

func (c caller) narrowed(scope string) caller {
	c.Helper()
	return c.with(call[Token](c, "POST tokens", scope).Token)
}

func TestAnAgentCannotPassItself(t *testing.T) {
	c, admins := start(t, 1)
	root := admins[0]
	tip := root.create()
	root.ok("PATCH "+web+"/settings", gate)
	// All three have one subject.
	agent, ci := root.narrowed(`{"access": "write"}`), root.narrowed(`{"checks": ["test"], "agent": "runner"}`)
	topic := agent.commit("topic", "f", "x")
	passed := report(topic.ID, "success")
	const land = `{"source": "topic", "target": "main"}`
	allRefused := func(repo string) {
		t.Helper()
		agent.fails("protected", "POST "+repo+"/merges", land)
		agent.fails("protected", "POST "+repo+"/refs", forcing("main", tip.ID, topic.ID))
		agent.fails("protected", "POST "+repo+"/refs", forcing("refs/tags/main", git.ID{}, topic.ID))
		agent.fails("protected", "POST "+repo+"/commits", commitBody("main", "f", "x"))
	}
	allRefused(web)
	agent.fails("forbidden", checks, passed)
	agent.fails("forbidden", "POST tokens", `{"checks": ["test"]}`)
	root.narrowed(`{"ref_prefixes": ["refs/heads/topic"]}`).fails("forbidden", checks, passed)
	ci.narrowed(`{"agent": "job"}`).fails("forbidden", checks, passed)
	ci.fails("forbidden", "POST tokens", `{"checks": ["*"]}`)
	ci.fails("forbidden", checks, strings.Replace(passed, "test", "lint", 1))
	ci.fails("forbidden", "POST "+web+"/commits", commitBody("ci", "f", "x"))

	// A fork's checks are its own, in both directions, even once it shares the parent's tables.
	root.ok("POST "+web+"/forks", `{"name": "ann/web"}`)
	root.ok("POST repos/ann/web/checks", passed)
	root.ok("POST repos/ann/web/merges", land)
	agent.fails("protected", merges, `{"source": "main", "source_repo": "ann/web", "target": "main"}`)
	root.fails("protected", "PUT "+web+"/bundle", root.ok("GET repos/ann/web/bundle", ""))
	ci.ok(checks, passed)
	root.collect(web)
	root.ok("POST "+web+"/forks", `{"name": "bob/web", "settings": `+gate+`}`)
	allRefused("repos/bob/web")

	root.ok("PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "landings_only": true, "required_checks": [{"name": "test", "reporters": ["builder"]}]}]}`)
	root.ok("PATCH "+web+"/settings", root.ok("GET "+web+"/settings", ""))
	allRefused(web)
	builder := root.with(c.Mint(auth.Grant{Subject: "builder", Repos: []string{"*"}, Access: auth.Read, Checks: []string{"t*"}}))
	builder.ok(checks, passed)
	root.ok("DELETE "+web, "")
	root.ok("POST "+web+"/undelete", "{}")
	equal(t, "the checks after an undelete", len(get[Checks](agent, "%s/checks?commit=topic", web).Checks), 2)
	agent.ok(merges, land)

	forked := call[Committed](agent, "POST repos/ann/web/commits", commitBody("main", "g", "y"))
	builder.fails("not_found", checks, report(forked.ID, "success"))
	builder.ok(checks, `{"source_repo": "ann/web", `+report(forked.ID, "success")[1:])
	agent.ok(merges, `{"source": "main", "source_repo": "ann/web", "target": "main"}`)

	for _, bad := range []string{
		report(topic.ID, "passed"), `{"name": "test", "state": "success"}`, `{"commit": "topic", "name": "test", "state": "success"}`,
		strings.Replace(passed, "test", "test ", 1), `{"url": "javascript:alert(1)", ` + passed[1:],
	} {
		root.fails("invalid", checks, bad)
	}
	if lines := root.ok("POST "+web+"/verify", ""); strings.Contains(lines, `"error"`) {
		t.Error(lines)
	}
}

func TestLandingsWaitForTheirChecks(t *testing.T) {
	_, admins := start(t, 2)
	root := admins[0]
	root.create()
	root.ok("PATCH "+web+"/settings", gate)
	type waiting struct {
		caller
		branch string
		commit git.ID
		Logged
	}
	begin := func(name, path string) waiting {
		agent := admins[1].narrowed(fmt.Sprintf(`{"access": "write", "agent": %q, "view": %[1]q, "ref_prefixes": ["refs/heads/%[1]s", "refs/for/main"]}`, name))
		commit := agent.commit(name, path, name).ID
		body := fmt.Sprintf(`{"source": %q, "target": "main", "strategy": "squash", "message": "Squashed", "wait_for_checks": true}`, name)
		logged := call[Logged](agent, merges, body, keyHeader, "k")
		equal(t, "a repeat", call[Logged](agent, merges, body, keyHeader, "k"), logged)
		return waiting{agent, name, commit, logged}
	}
	outcome := func(w waiting) browse.Wait {
		return get[Events](root, "%s/events?ref=%s&after=%d&wait=300", web, w.branch, w.Position).Events[0].Waits[0]
	}
	good, clash, failing := begin("good", "a"), begin("clash", "a"), begin("failing", "b")
	moved, cancelled, revoked := begin("moved", "c"), begin("cancelled", "d"), begin("revoked", "e")
	root.collect(web)
	page := get[Waits](root, "%s/merges?limit=4", web)
	equal(t, "the second page", len(get[Waits](root, "%s/merges?after=%s", web, page.Next).Waits), 2)
	own := get[Waits](good.caller, "%s/merges", web).Waits
	equal(t, "what an agent sees", fmt.Sprintln(len(own), own[0].Agent, own[0].Pending), "1 good [test]\n")
	good.fails("forbidden", "DELETE "+web+"/merges/clash", "")
	good.fails("forbidden", merges, `{"source": "clash", "target": "main", "wait_for_checks": true}`)
	root.fails("invalid", merges, fmt.Sprintf(`{"source": "%s", "target": "main", "wait_for_checks": true}`, good.commit))

	root.ok(checks, report(good.commit, "success"))
	landed := outcome(good)
	tip := get[CommitAt](root, "%s/commits/main", web)
	equal(t, "the landing", fmt.Sprintln(landed.State, landed.Agent, landed.New, strings.TrimSpace(tip.Message)), fmt.Sprintln("landed good", tip.ID, "Squashed"))

	root.ok(checks, report(failing.commit, "failure"))
	moved.caller.commit("moved", "c", "later")
	cancelled.ok("DELETE "+web+"/merges/cancelled", "")
	root.ok("POST tokens/revoke", fmt.Sprintf(`{"token": %q}`, revoked.token))
	for _, admin := range admins {
		testcluster.Eventually(t, "the revocation binds", func() bool {
			status, _ := admin.with(revoked.token).try("GET tokens/self", "")
			return status == http.StatusUnauthorized
		})
	}
	for reason, w := range map[string]waiting{"branch: a": clash, "failed: test": failing, "moved": moved, "cancelled": cancelled, "revoked": revoked} {
		root.ok(checks+"?since=any", report(w.commit, "success"))
		if got := outcome(w); got.State != "dropped" || !strings.Contains(got.Reason, reason) {
			t.Errorf("%s ends as %+v; want a drop that says %q", w.branch, got, reason)
		}
	}
	root.collect(web)
	equal(t, "the outcome in stored events", outcome(good).New, tip.ID)
	equal(t, "main", root.value("main"), tip.ID)
	equal(t, "the landings that wait", len(get[Waits](root, "%s/merges", web).Waits), 0)
}
