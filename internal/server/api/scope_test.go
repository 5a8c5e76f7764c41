package api

import (
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
)

func (r route) request(repo string) string {
	fill := strings.NewReplacer("{owner}/{name}", repo, "{ref...}", "main", "{path...}", "README", "{id}", "0-0")
	return r.method + " " + fill.Replace(r.path)
}

func TestNoRouteCrossesATokensScope(t *testing.T) {
	c, admins := start(t, 1)
	root := admins[0]
	created := root.create()
	revoked := c.Mint(auth.Grant{Access: auth.Admin})
	root.ok("POST tokens/revoke", fmt.Sprintf(`{"token": %q}`, revoked))
	strangers := []string{"", "nonsense", revoked, c.Mint(auth.Grant{Access: auth.Admin, Expires: time.Now().Add(-time.Minute)})}

	for _, r := range routes {
		if r.need == anyone {
			continue
		}
		// No refusal may tell a repository that exists from one that does not.
		refused := func(code, token string) {
			t.Helper()
			there := root.with(token).fails(code, r.request("acme/web"), "").Message
			absent := root.with(token).fails(code, r.request("acme/xyz"), "").Message
			equal(t, r.path, strings.ReplaceAll(absent, "xyz", "web"), there)
		}
		for _, token := range strangers {
			refused("unauthenticated", token)
		}
		if r.need == anyToken {
			continue
		}
		refused("forbidden", c.Mint(auth.Grant{Access: auth.Admin, Repos: []string{"acme/we", "acme/web2", "other/*"}}))
		if r.need > read {
			refused("forbidden", c.Mint(auth.Grant{Access: auth.Access(r.need - 1)}))
		}
		if r.need == admin {
			refused("forbidden", c.Mint(auth.Grant{Access: auth.Admin, RefPrefixes: []string{"refs/heads/a"}}))
			refused("forbidden", c.Mint(auth.Grant{Access: auth.Admin, View: "a"}))
		}
		root.fails("forbidden", r.request("_kedge/revocations"), "")
		if r.method != http.MethodGet {
			root.fails("forbidden", r.request("acme/web"), "", "Sec-Fetch-Site", "cross-site")
		}
	}
	equal(t, "position", get[Repo](root, web).Position, created.Position)
	equal(t, "repositories", len(get[Repos](root, "repos").Repos), 1)
}

func TestNoBodyCrossesATokensScope(t *testing.T) {
	c, admins := start(t, 1)
	root := admins[0]
	main := root.create()
	as := func(g auth.Grant) caller { return root.with(c.Mint(g)) }
	outsider, reader, writer := as(auth.Grant{Repos: []string{"ann/*"}}), as(auth.Grant{Access: auth.Read}), as(auth.Grant{})
	agent := as(auth.Grant{RefPrefixes: []string{"refs/heads/agent/"}})

	outsider.fails("forbidden", "POST repos", `{"name": "acme/new"}`)
	reader.fails("forbidden", "POST repos", `{"name": "acme/new"}`)
	writer.fails("forbidden", "POST repos", `{"name": "acme/new", "settings": {"public_read": true}}`)
	root.fails("forbidden", "POST repos", `{"name": "_kedge/new"}`)
	for _, who := range []caller{reader, agent, as(auth.Grant{View: "a"}), as(auth.Grant{Repos: []string{"acme/*"}})} {
		who.fails("forbidden", "POST "+web+"/forks", `{"name": "ann/web"}`)
	}
	agent.fails("forbidden", "POST "+web+"/commits", commitBody("main", "a", "1"))
	agent.fails("forbidden", "POST "+web+"/refs",
		fmt.Sprintf(`{"updates": [{"ref": "agent/1", "new": "%s"}, {"ref": "refs/tags/v1", "new": "%[1]s"}]}`, main.ID))
	for _, wider := range []string{`{"access": "admin"}`, `{"subject": "bob"}`, `{"ref_prefixes": ["refs/"]}`, `{"expires": "2999-01-01T00:00:00Z"}`} {
		agent.fails("forbidden", "POST tokens", wider)
	}
	writer.fails("forbidden", "POST sweep", "")
	equal(t, "an outsider's listing", outsider.ok("GET repos?limit=1", ""), `{"repos":[]}`+"\n")
	equal(t, "position", get[Repo](root, web).Position, main.Position)

	// An object of one repository cannot be read, or named, through another.
	outsider.ok("PUT repos/ann/own", "")
	outsider.fails("not_found", "GET repos/ann/own/commits/"+main.ID.String(), "")
	outsider.fails("not_found", "GET repos/ann/own/commits?after="+main.ID.String(), "")
	outsider.fails("refused", "POST repos/ann/own/refs", fmt.Sprintf(`{"updates": [{"ref": "main", "new": "%s"}]}`, main.ID))
}

func TestViewHidesOtherRefs(t *testing.T) {
	c, admins := start(t, 1)
	root := admins[0]
	root.create()
	root.commit("agent/1", "a", "1")
	hidden := root.commit("hidden", "a", "2")
	root.commit("hidden", "a", "3")
	agent := root.with(c.Mint(auth.Grant{View: "agent/"}))
	for _, path := range []string{"refs", "refs?search=hid", "refs?prefix=hid", fmt.Sprint("refs?at=", hidden.Position), "events", "events?order=desc"} {
		if answer := agent.ok("GET "+web+"/"+path, ""); strings.Contains(answer, "hidden") {
			t.Errorf("%s shows %s", path, answer)
		}
	}
	equal(t, "refs", len(get[Refs](agent, web+"/refs").Refs), 2)
	agent.fails("not_found", "GET "+web+"/refs/hidden", "")
	agent.fails("not_found", "GET "+web+"/files/a?ref=hidden", "")
}

func TestPublicRepositoryCanOnlyBeRead(t *testing.T) {
	_, admins := start(t, 2)
	root, stranger := admins[0], admins[1].with("")
	root.create()
	stranger.fails("unauthenticated", "GET "+web, "")
	root.ok("PATCH "+web+"/settings", `{"public_read": true}`)
	for _, r := range routes {
		if r.need != anyone && (r.need != read || r.method != http.MethodGet) {
			stranger.fails("unauthenticated", r.request("acme/web"), "")
		} else if !strings.Contains(r.path, "tree/") {
			required := map[string]string{"compare": "?source=main", "grep": "?pattern=a"}
			stranger.ok(r.request("acme/web")+required[path.Base(r.path)], "")
		}
	}
	root.ok("PATCH "+web+"/settings", `{"public_read": false}`)
	stranger.fails("unauthenticated", "GET "+web, "")
}
