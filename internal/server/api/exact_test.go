package api

import (
	"bufio"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
)

func TestFolderPageResumesAfterAnEntryThatHasGone(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	// A folder sorts as if its name ended with a slash, so "b" comes between these two.
	paths, names := []string{"a", "b.txt", "b/f", "b0", "c"}, []string{"a", "b.txt", "b", "b0", "c"}
	for _, path := range paths {
		a.commit("main", "d/"+path, "x")
	}
	var seen []string
	for i, after := 0, ""; i == 0 || after != ""; i++ {
		page := get[Tree](a, "%s/tree/d?limit=1&after=%s", web, url.QueryEscape(after))
		for _, e := range page.Entries {
			seen = append(seen, e.Name)
		}
		after = page.Next
		if i > 0 { // The first stays, so that starting again would show.
			a.ok("POST "+web+"/commits", fmt.Sprintf(`{"branch": "main", "message": "m", "files": [{"path": "d/%s", "delete": true}]}`, paths[i]))
		}
	}
	equal(t, "listed", fmt.Sprint(seen), fmt.Sprint(names))
}

func TestPrefixThatOnlyLooksLikeRefsIsOfBranches(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.commit("refs-work", "f", "x")
	for prefix, want := range map[string]int{"": 2, "r": 1, "re": 1, "refs": 1, "refs/": 2} {
		equal(t, "refs under "+prefix, len(get[Refs](a, "%s/refs?prefix=%s", web, prefix).Refs), want)
	}
}

func TestFieldInAnotherCaseIsRefused(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	first := a.create()
	a.commit("main", "f", "x")
	a.fails("invalid", "POST "+web+"/commits", fmt.Sprintf(`{"branch": "main", "old": "%s", "Old": null, "message": "m"}`, first.ID))
	a.fails("invalid", "POST "+web+"/commits", `{"branch": "main", "message": "m", "files": [{"path": "a", "PATH": "b", "content": ""}]}`)
	a.fails("invalid", "PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "no_force": true, "No_Force": false}]}`)
	a.fails("invalid", "POST tokens", `{"access": "read", "Access": "admin"}`)
}

func TestNoRouteIgnoresItsBody(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	hook := call[CreatedHook](a, "POST "+web+"/hooks", `{"url": "http://example.com/"}`)
	fill := strings.NewReplacer("{owner}", "acme", "{name}", "web", "{id}", hook.ID, "{ref...}", "main", "{path...}", "README")
	for _, route := range routes {
		request := route.method + " " + fill.Replace(route.path)
		if request == "PUT "+web+"/bundle" {
			continue // Its body is a bundle.
		}
		if e := a.fails("invalid", request, `{"unheard_of": true}`); !strings.Contains(e.Message, "unheard_of") {
			t.Errorf("%s: %s", request, e.Message)
		}
	}
	a.ok("DELETE "+web, "{}")
}

func TestEmptyListNeverMeansAll(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.fails("invalid", "PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "writers": []}]}`)
	a.fails("invalid", "PUT repos/acme/new", `{"settings": {"protections": [{"pattern": "main", "writers": []}]}}`)
	a.fails("invalid", "POST tokens", `{"repos": []}`)
	a.fails("invalid", "POST tokens", `{"ref_prefixes": []}`)
}

func TestProtectedTagCannotMoveForward(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	first, second := a.create().ID, a.commit("main", "f", "x").ID
	a.ok("PATCH "+web+"/settings", `{"protections": [{"pattern": "refs/tags/v*", "no_force": true}]}`)
	for _, tag := range []string{"v1", "nightly"} {
		a.ok("POST "+web+"/refs", forcing("refs/tags/"+tag, git.ID{}, first))
	}
	a.fails("protected", "POST "+web+"/refs", forcing("refs/tags/v1", first, second))
	a.ok("POST "+web+"/refs", forcing("refs/tags/nightly", first, second))
	equal(t, "logged as forced", get[Events](a, web+"/events?order=desc").Events[0].Updates[0].Forced, true)

	// A restore is held to the same.
	call[Fork](a, "POST "+web+"/forks", `{"name": "acme/copy"}`)
	a.ok("POST repos/acme/copy/refs", forcing("refs/tags/v1", first, second))
	a.fails("protected", "PUT "+web+"/bundle", a.ok("GET repos/acme/copy/bundle", ""))
}

// forcing has a key, since tests move refs back and forth.
func forcing(ref string, from, to git.ID) string {
	return fmt.Sprintf(`{"updates": [{"ref": %q, "old": "%s", "new": "%s", "force": true}], "idempotency_key": %q}`, ref, from, to, rand.Text())
}

func TestNoRefShadowsAProtectedOne(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	first, second := a.create().ID, a.commit("main", "f", "x").ID
	bot := a.with(c.Mint(auth.Grant{Subject: "bot", Repos: []string{"*"}, Access: auth.Write}))
	create := func(ref string, id git.ID) string { return forcing(ref, git.ID{}, id) }
	a.ok("POST "+web+"/refs", create("refs/tags/v1", first))
	a.ok("PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "landings_only": true}, {"pattern": "release/*", "writers": ["bot"]},
		{"pattern": "*", "no_force": true}, {"pattern": "refs/tags/v*", "writers": ["bot"]}]}`)
	for _, ref := range []string{"refs/main", "refs/tags/main", "refs/tags/origin/main", "refs/tags/release/2", "refs/v1", "refs/heads/v1"} {
		a.fails("protected", "POST "+web+"/refs", create(ref, second))
	}
	a.fails("protected", "POST "+web+"/commits", commitBody("v1", "f", "y"))
	call[Fork](a, "POST "+web+"/forks", `{"name": "acme/copy"}`)
	a.ok("POST repos/acme/copy/refs", create("refs/tags/main", first))
	a.fails("protected", "PUT "+web+"/bundle", a.ok("GET repos/acme/copy/bundle", ""))

	// Names that hide nothing are free, and so is a release's own tag.
	for _, ref := range []string{"refs/tags/nightly", "refs/heads/validate", "refs/notes/commits"} {
		a.ok("POST "+web+"/refs", create(ref, first))
	}
	bot.ok("POST "+web+"/refs", create("release/1", first))
	bot.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "release/1", "old": "%s", "new": "%s"},
		{"ref": "refs/tags/release/1", "new": "%[2]s"}]}`, first, second))
}

func TestRevocationByIDSaysWhenItMayDoNothing(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	owner := a.with(c.Mint(auth.Grant{ID: "owner", Repos: []string{"acme/*"}, Access: auth.Admin}))
	owner.fails("forbidden", "POST tokens/revoke", `{"id": "minted-elsewhere"}`)

	grandchild := call[Token](a.with(call[Token](owner, "POST tokens", "{}").Token), "POST tokens", "{}")
	owner.fails("forbidden", "POST tokens/revoke", fmt.Sprintf(`{"id": %q}`, grandchild.ID[1:]))
	for _, garbled := range []string{grandchild.ID[:len(grandchild.ID)-1], grandchild.ID + "\n", grandchild.ID[:strings.LastIndex(grandchild.ID, "-")]} {
		owner.fails("forbidden", "POST tokens/revoke", fmt.Sprintf(`{"id": %q}`, garbled))
	}
	owner.ok("POST tokens/revoke", fmt.Sprintf(`{"id": %q}`, grandchild.ID))
	a.with(grandchild.Token).fails("unauthenticated", "GET tokens/self", "")

	// The refusal comes after the work, so it binds a descendant whose id has no marks, and no other token.
	mint := func(id string, parents ...string) caller {
		return a.with(c.Mint(auth.Grant{ID: id, Parents: parents, Repos: []string{"acme/*"}, Access: auth.Read}))
	}
	owner.fails("forbidden", "POST tokens/revoke", `{"id": "unmarked"}`)
	mint("unmarked", "owner").fails("unauthenticated", "GET tokens/self", "")
	mint("unmarked").ok("GET tokens/self", "")
	mint("unmarked", "another").ok("GET tokens/self", "")
	a.fails("invalid", "POST tokens/revoke", `{"id": "unmarked"}`)
	a.ok("POST tokens/revoke", `{"id": "unmarked", "exact": true}`)
	mint("unmarked").fails("unauthenticated", "GET tokens/self", "")
}

func TestPastedTokenIsNotTakenForAnID(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	leaked := call[Token](a, "POST tokens", "{}")
	for _, form := range []string{"%s", "Bearer %s", " %s", `"%s"`, "x:%s", "https://x:%s@git.example.com/acme/web.git", "x%%3A%s"} {
		a.fails("invalid", "POST tokens/revoke", fmt.Sprintf(`{"id": %q}`, fmt.Sprintf(form, leaked.Token)))
	}
	for _, form := range []string{" %s", "%s\n", `"%s"`, "'%s'", "Basic %s", "`%s`", "token:%s", "%s,", "%s.", "<%s>"} {
		a.fails("invalid", "POST tokens/revoke", fmt.Sprintf(`{"id": %q}`, fmt.Sprintf(form, leaked.ID)))
	}
	for _, user := range []string{":", "x:", "me:"} {
		a.fails("invalid", "POST tokens/revoke", fmt.Sprintf(`{"id": %q}`, base64.StdEncoding.EncodeToString([]byte(user+leaked.Token))))
	}
	a.ok("POST tokens/revoke", fmt.Sprintf(`{"id": %q}`, leaked.ID))
	a.with(leaked.Token).fails("unauthenticated", "GET tokens/self", "")
}

func TestHeadOfAStreamEnds(t *testing.T) {
	c, admins := start(t, 1)
	admins[0].ok("PUT "+web, `{"settings": {"public_read": true}}`)
	for _, path := range []string{Prefix + web + "/events?stream=true", "/-/" + web + "/log/live"} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(c.Servers[0].URL, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		connection.SetDeadline(time.Now().Add(patience))
		answers := bufio.NewReader(connection)
		// A server reads the second request only once the first one's handler has returned.
		for range 2 {
			fmt.Fprintf(connection, "HEAD %s HTTP/1.1\r\nHost: kedge\r\n\r\n", path)
			answer, err := http.ReadResponse(answers, &http.Request{Method: http.MethodHead})
			if err != nil || answer.StatusCode != http.StatusOK {
				t.Fatal(path, answer, err)
			}
			answer.Body.Close()
		}
	}
}

// patience only ends a test that has failed.
const patience = 3 * time.Minute

// Most clients would follow a redirect, and take their token along.
func TestPathWithDotsLeadsToNoOtherRepository(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.commit("main", "a..b", "x")
	a.fails("invalid", "GET repos/acme/task/files/../../web/files/README", "")
	a.fails("invalid", "GET repos/acme/task%2F..%2Fweb/tree", "")
	a.fails("invalid", "DELETE repos/acme/task/../web", "")
	a.fails("invalid", "DELETE repos/acme/web/hooks/..", "")
	a.ok("GET "+web+"/files/a..b", "")
}
