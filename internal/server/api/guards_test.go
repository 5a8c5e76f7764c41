package api

import (
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestUndeleteKeepsTheEventsThatGuardsRead(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.ok("DELETE "+web, "") // Its oldest position is then not zero.
	a.create()
	a.commit("main", ".gitattributes", "f merge=union\n")
	a.ok(postRefs, creating("topic", a.commit("main", "f", "a\n").ID))
	a.commit("topic", "f", "a\nsecret\n")
	tip := a.commit("topic", "f", "a\nb\n").ID
	a.commit("main", "other", "x")
	const rebase = `{"source": "topic", "target": "main", "strategy": "rebase"}`
	a.ok("POST "+web+"/merges", rebase)
	deleting := fmt.Sprintf(`{"updates": [{"ref": "again", "old": "%s", "delete": true}]}`, tip)
	for _, change := range []string{creating("again", tip), deleting, creating("again", tip)} {
		a.ok(postRefs, change)
	}
	a.ok("DELETE "+web, "")
	a.ok("POST "+web+"/undelete", "{}")

	a.try("POST "+web+"/merges", rebase)
	equal(t, "the file", a.ok("GET "+web+"/files/f", ""), "a\nb\n")
	a.fails(CodeConflict, postRefs, deleting)
}

func TestCopiesOfACheckGetItsPosition(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	first := a.create()
	c.Fault("slow,ops=put+swap,delay=100ms")
	report := func(int) (int, string) {
		status, body := a.try(fmt.Sprint("POST ", web, "/checks?since=", first.Position), fmt.Sprintf(`{"commit": "%s", "name": "ci", "state": "success"}`, first.ID))
		events := get[Events](a, web+"/events?after=%d", first.Position).Events
		equal(t, "the answer", body, fmt.Sprintf("{\"position\":%d}\n", events[0].Position))
		return status, body
	}
	together(4, report)
	a.commit("main", "later", "x")
	report(0)
}

func TestNoAliasIsPlantedBeforeItsBranchOrItsProtection(t *testing.T) {
	a, bot, agent, first, second := protectedWeb(t, `[{"pattern": "release/*", "writers": ["bot"]}, {"pattern": "stable-*", "writers": ["bot"]},
		{"pattern": "next", "no_force": true}]`)
	for _, ref := range []string{"origin/release/1", "remotes/origin/release/1", "origin/next", "refs/tags/HEAD"} {
		agent.fails("protected", postRefs, creating(ref, second))
	}
	agent.ok(postRefs, creating("origin/stable-1", second))
	bot.fails("protected", postRefs, creating("stable-1", first))

	a.ok(protecting, `{"protections": []}`)
	for _, ref := range []string{"refs/tags/HEAD", "refs/tags/origin/HEAD", "origin/main", "refs/heads/refs/heads/main", "refs/tags/refs/remotes/origin/main"} {
		agent.ok(postRefs, creating(ref, second))
		a.fails("protected", protecting, landingsOnly)
		a.ok(postRefs, fmt.Sprintf(`{"updates": [{"ref": %q, "old": "%s", "delete": true}]}`, ref, second))
	}
	a.ok(protecting, landingsOnly)
}

func TestPlantedTagIsNoRelease(t *testing.T) {
	_, bot, agent, first, _ := protectedWeb(t, `[{"pattern": "stable-*", "writers": ["bot"]}]`)
	for branch, folder := range map[string]string{"stable-1": "refs/tags/origin/", "stable-2": "refs/tags/remotes/origin/"} {
		agent.ok(postRefs, creating(folder+branch, first))
		bot.fails("protected", postRefs, creating(branch, first))
	}
}

func TestAdministratorBringsABranchAfterItsAlias(t *testing.T) {
	a, _, _, first, second := protectedWeb(t, `[{"pattern": "dev", "no_force": true}]`)
	a.ok(postRefs, creating("origin/dev", first))
	a.ok(postRefs, keepingNamesakes(creating("dev", second)))
}

func TestAdministratorIsToldOfAPlantedAlias(t *testing.T) {
	a, _, agent, first, second := protectedWeb(t, `[{"pattern": "stable-*", "no_force": true}]`)
	agent.ok(postRefs, creating("origin/stable-1", second))
	a.fails("protected", postRefs, creating("stable-1", first))
	a.fails("protected", "POST "+web+"/commits", `{"branch": "stable-1", "base": "main", "message": "m", "files": [{"path": "new", "content": "x"}]}`)
	agent.fails("protected", postRefs, keepingNamesakes(creating("stable-1", first)))
}

func TestAliasOfAFullNameIsNotMoved(t *testing.T) {
	const protections, alias = `[{"pattern": "stable-*", "writers": ["bot"]}]`, "refs/heads/refs/heads/stable-1"
	a, _, agent, first, second := protectedWeb(t, protections)
	agent.fails("protected", postRefs, creating(alias, first))
	a.ok(postRefs, creating(alias, first))
	agent.fails("protected", "POST "+web+"/merges", fmt.Sprintf(`{"source": "%s", "target": %q}`, second, alias))
	a.ok(protecting, `{"protections": []}`)
	a.fails("protected", protecting, `{"protections": `+protections+`}`)
}

func TestAliasOfAFullNameIsRefused(t *testing.T) {
	t.Parallel()
	const protections, alias = `{"protections": [{"pattern": "main", "writers": ["bot"]}]}`, "refs/heads/refs/heads/main"
	c := testcluster.Start(t, testcluster.Config{})
	a := caller{t, c.Servers[0], c.Token}
	agent := a.with(c.Mint(auth.Grant{Subject: "agent", Repos: []string{"*"}, Access: auth.Write}))
	first, second := a.create().ID, a.commit("main", "f", "x").ID
	a.ok(protecting, protections)
	agent.fails("protected", postRefs, creating(alias, first))
	a.ok(postRefs, creating(alias, first))
	agent.fails("protected", postRefs, forcing(alias, first, second))

	// This is how an upgrade finds those that are there already.
	if refusal := a.fails("protected", protecting, protections); !strings.Contains(refusal.Message, alias) {
		t.Errorf("setting the same protections again says %q; want it to name %s", refusal.Message, alias)
	}
	agent.ok(postRefs, fmt.Sprintf(`{"updates": [{"ref": %q, "old": "%s", "delete": true}]}`, alias, first))
	a.ok(protecting, protections)
}

func keepingNamesakes(change string) string { return `{"options": ["keep-namesakes"], ` + change[1:] }
