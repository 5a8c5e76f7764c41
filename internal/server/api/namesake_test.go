package api

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
)

// protectedWeb returns an administrator, a releaser and any other writer, and two commits of main.
func protectedWeb(t *testing.T, protections string) (a, bot, agent caller, first, second git.ID) {
	c, admins := start(t, 1)
	a = admins[0]
	first, second = a.create().ID, a.commit("main", "f", "x").ID
	a.ok("PATCH "+web+"/settings", `{"protections": `+protections+`}`)
	writer := func(subject string) caller {
		return a.with(c.Mint(auth.Grant{Subject: subject, Repos: []string{"*"}, Access: auth.Write}))
	}
	return a, writer("bot"), writer("agent"), first, second
}

const (
	postRefs   = "POST " + web + "/refs"
	protecting = "PATCH " + web + "/settings"
	keeping    = protecting + "?keep_namesakes=true"
)

func creating(ref string, id git.ID) string { return forcing(ref, git.ID{}, id) }

func TestOnlyAChosenWriterGivesAProtectedRefANamesake(t *testing.T) {
	a, bot, agent, first, second := protectedWeb(t, `[{"pattern": "*", "no_force": true}, {"pattern": "refs/tags/v*", "no_force": true},
		{"pattern": "refs/tags/release/*", "writers": ["bot"]}]`)
	// These would hide every later commit of main.
	for _, ref := range []string{"refs/tags/main", "refs/main", "refs/tags/origin/main"} {
		agent.fails("protected", postRefs, creating(ref, second))
	}
	agent.fails("protected", postRefs, fmt.Sprintf(`{"updates": [{"ref": "next", "new": "%s"}, {"ref": "refs/tags/next", "new": "%[1]s"}]}`, first))
	// This branch could then be given any commit.
	agent.ok(postRefs, creating("refs/tags/v1", first))
	agent.fails("protected", postRefs, creating("v1", first))

	agent.ok(postRefs, creating("release/1", first))
	bot.ok(postRefs, creating("refs/tags/release/1", first))
	agent.ok(postRefs, forcing("release/1", first, second))
	a.ok(postRefs, creating("v1", first))
	// A mirror of a clone has this ref, which no clone fetches.
	agent.ok(postRefs, creating("refs/remotes/origin/main", first))
}

func TestProtectedRefIsNotMadeBehindAPlantedOne(t *testing.T) {
	a, bot, agent, first, second := protectedWeb(t, `[{"pattern": "refs/tags/v*", "writers": ["bot"]}, {"pattern": "stable-*", "writers": ["bot"]}]`)
	for _, c := range []struct{ planted, protected string }{
		{"refs/heads/v2", "refs/tags/v2"}, {"refs/v3", "refs/tags/v3"},
		{"refs/tags/stable-1", "refs/heads/stable-1"}, {"refs/stable-2", "refs/heads/stable-2"}, {"refs/tags/origin/stable-3", "refs/heads/stable-3"},
	} {
		agent.ok(postRefs, creating(c.planted, second))
		bot.fails("protected", postRefs, creating(c.protected, first))
		bot.ok(postRefs, fmt.Sprintf(`{"updates": [{"ref": %q, "old": "%s", "delete": true}, {"ref": %q, "new": "%s"}]}`, c.planted, second, c.protected, first))
	}

	// A backup gives back a branch that had left its own tag behind.
	bot.ok(postRefs, creating("refs/tags/stable-1", first))
	bot.ok(postRefs, forcing("stable-1", first, second))
	backup := a.ok("GET "+web+"/bundle", "")
	a.ok(keeping, `{"protections": [{"pattern": "stable-*", "no_force": true, "no_delete": false}]}`)
	a.ok(postRefs, fmt.Sprintf(`{"updates": [{"ref": "stable-1", "old": "%s", "delete": true}]}`, second))
	a.ok("PUT "+web+"/bundle", backup)
}

func TestNoRefIsTakenForAFullerName(t *testing.T) {
	a, _, agent, first, second := protectedWeb(t, `[{"pattern": "main", "writers": ["bot"]}]`)
	a.ok(postRefs, creating("refs/tags/v1", second))
	for _, alias := range []string{"refs/heads/heads/main", "refs/tags/heads/main"} {
		a.ok(postRefs, creating(alias, first))
	}
	for _, ref := range []string{"refs/heads/tags/v1", "refs/heads/refs/tags/v2", "refs/heads/tags/own"} {
		agent.ok(postRefs, creating(ref, first))
	}
	for name, want := range map[string]string{"heads/main": "refs/heads/main", "tags/v1": "refs/tags/v1", "tags/own": "refs/heads/tags/own"} {
		equal(t, name, get[RefAt](a, "%s/refs/%s", web, name).Name, want)
	}
	a.fails("not_found", "GET "+web+"/refs/refs/tags/v2", "")
}

func TestEarlierBranchWithAProtectedTagsNameIsNotMoved(t *testing.T) {
	for name, rule := range map[string]string{"one": `"pattern": "refs/tags/v1", "no_force": true`, "all": `"pattern": "refs/tags/v*", "writers": ["bot"]`} {
		t.Run(name, func(t *testing.T) {
			a, bot, agent, first, second := protectedWeb(t, `[]`)
			for _, ref := range []string{"refs/tags/v1", "v1", "v2"} {
				agent.ok(postRefs, creating(ref, first))
			}
			a.ok(keeping, `{"protections": [{`+rule+`}]}`)
			agent.fails("protected", postRefs, forcing("v1", first, second))
			agent.ok(postRefs, forcing("v2", first, second))
			a.ok(postRefs, forcing("v1", first, second))
			if strings.Contains(rule, "bot") {
				bot.ok(postRefs, forcing("v1", second, first))
				bot.ok(postRefs, forcing("v1", first, second))
			}
			agent.ok(postRefs, fmt.Sprintf(`{"updates": [{"ref": "v1", "old": "%s", "delete": true}]}`, second), keyHeader, rand.Text())
		})
	}
}

func TestNamesakeFromBeforeAProtection(t *testing.T) {
	a, _, agent, first, second := protectedWeb(t, `[]`)
	agent.ok(postRefs, creating("refs/tags/v1", first))
	agent.ok(postRefs, creating("v1", second))
	const protection = `{"protections": [{"pattern": "refs/tags/v1", "no_force": true}]}`
	equal(t, "the ref at fault", a.fails("protected", protecting, protection).Ref, "refs/heads/v1")
	equal(t, "protections", len(get[SettingsAt](a, web+"/settings").Protections), 0)

	// No writer can keep the tag unprotected.
	a.ok(keeping, protection)
	equal(t, "the short name", get[RefAt](a, web+"/refs/v1").ID, first)
	equal(t, "the branch", get[RefAt](a, web+"/refs/heads/v1").ID, second)
	a.ok(protecting, `{"list_all_on_push": true}`)
	a.fails("protected", protecting, protection)
	a.ok(postRefs, fmt.Sprintf(`{"updates": [{"ref": "v1", "old": "%s", "delete": true}]}`, second))
	agent.fails("protected", postRefs, creating("v1", second))
	a.ok(protecting, protection)
}

func TestProtectionIsRefusedForEveryNamesakeAndNoOtherRef(t *testing.T) {
	a, _, _, first, _ := protectedWeb(t, `[]`)
	for _, ref := range []string{"a/1", "a/3", "a/4", "refs/tags/a/0", "refs/tags/a/2", "refs/tags/a/40", "refs/tags/a/5", "refs/tags/main2"} {
		a.ok(postRefs, creating(ref, first))
	}
	protect := func(pattern string) string {
		return fmt.Sprintf(`{"protections": [{"pattern": %q, "no_force": true}]}`, pattern)
	}
	a.ok(protecting, protect("refs/*"))
	for namesake, patterns := range map[string][]string{
		"refs/tags/a/4": {"a/4", "a/*", "*", "refs/*", "refs/h*"}, "refs/a/4": {"a/4"},
		"refs/tags/origin/a/3": {"a/*"}, "refs/tags/remotes/origin/a/3": {"a/3"},
		"refs/heads/a/5": {"refs/tags/a/5", "refs/tags/*"}, "refs/a/2": {"refs/tags/a*"},
	} {
		a.ok(protecting, `{"protections": []}`)
		a.ok(postRefs, creating(namesake, first))
		for _, pattern := range patterns {
			equal(t, pattern, a.fails("protected", protecting, protect(pattern)).Ref, namesake)
		}
		for _, pattern := range []string{"main", "a", "a/1", "refs/tags/a/0", "refs/notes/*"} {
			a.ok(protecting, protect(pattern))
		}
		a.ok(protecting, `{"protections": [{"pattern": "refs/*", "no_delete": true}]}`)
		a.ok(protecting, `{"protections": []}`)
		a.ok(postRefs, fmt.Sprintf(`{"updates": [{"ref": %q, "old": "%s", "delete": true}]}`, namesake, first))
	}
}

func TestNamesakeThatRacesAProtectionIsReported(t *testing.T) {
	c, admins := start(t, 1)
	first := admins[0].create().ID
	do := func(method, path, body string) bool {
		status, _ := c.Servers[0].Do(method, Prefix+web+path, c.Token, strings.NewReader(body))
		return status == http.StatusOK
	}
	for i := range 20 {
		name, planted := fmt.Sprint("b", i), make(chan bool)
		admins[0].ok(postRefs, creating(name, first))
		go func() { planted <- do(http.MethodPost, "/refs", creating("refs/tags/"+name, first)) }()
		protected := do(http.MethodPatch, "/settings", fmt.Sprintf(`{"protections": [{"pattern": %q, "no_force": true}]}`, name))
		if <-planted && protected {
			t.Fatalf("%s is said to be protected, and has a namesake", name)
		}
	}
}
