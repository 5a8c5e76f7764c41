package admin_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestMoveFromAReleaseThatListsNoBansKeepsThem(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.work.Git("push", m.old.url("acme/clean"), "main")
	m.work.Commit(map[string]string{"key": "hunter2"})
	m.old.run("repo", "purge", "acme/web", m.work.Git("rev-parse", "main:key"))
	m.old.run("repo", "fork", "acme/web", "acme/fork")
	var upgraded atomic.Bool
	m.old = m.old.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/name") && !upgraded.Load() {
			r.URL.Path += "-is-no-route"
		}
		return false
	})
	m.run(m.args("*")...)
	for _, repo := range []string{"acme/web", "acme/fork", "acme/clean"} {
		m.fails("cannot tell what has been purged", m.args(repo, "--finish")...)
		export := []string{"export", repo, filepath.Join(t.TempDir(), "web.git")}
		m.old.fails("cannot tell what has been purged", export...)
		m.old.run(append(export, "--skip-unknown-bans")...)
	}
	m.run(m.args("acme/fork", "--finish", "--skip-unknown-bans")...)
	upgraded.Store(true)
	m.fails("acme/fork: the mirror has been finished, but", m.args("*", "--finish")...)
	if _, err := m.work.Try(nil, "push", m.url("acme/web"), "main:leak"); err == nil || !strings.Contains(err.Error(), "purged") {
		t.Errorf("got %v; want the purged file refused", err)
	}
}

func TestFinishOfOneOwnerHeedsThePurgeOfAnother(t *testing.T) {
	m, secret := purgeAfterAForkIsForgotten(t)
	m.fails("purge ann/web "+secret, m.args("ann/*", "--finish")...)
	m.old.run("repo", "delete", "acme/web")
	m.fails("purge ann/web "+secret, m.args("ann/*", "--finish", "--skip-unknown-bans")...)

	narrow := m.args("ann/*", "--finish")
	narrow[slices.Index(narrow, "--other-token")+1] = m.old.c.Mint(auth.Grant{Subject: "ann", Repos: []string{"ann/*"}, Access: auth.Read})
	m.fails("can read every repository", narrow...)
	m.fails("or keep it with", append(narrow, "--skip-unknown-bans")...)
	m.run("repo", "set", "ann/web", `mirror={"state": "finished"}`)
	m.run(narrow...)
}

func TestPurgedNamesAreListedOnceAndOnlyToTheirReaders(t *testing.T) {
	c, w, work := oneCommit(t)
	want := []string{"acme/a-b", "acme/a", "acme/a0"}
	for _, repo := range want {
		work.Git("push", w.url(repo), "main")
		w.run("repo", "purge", repo, hashtest.Hex("1"))
	}
	w.run("repo", "purge", "acme/a", hashtest.Hex("2"))
	token := c.Mint(auth.Grant{Subject: "ann", Repos: []string{"acme/*"}, Access: auth.Read})
	if status, body := c.Servers[0].Do(http.MethodGet, "/api/v1/repos?purged=true", token, nil); status != http.StatusForbidden {
		t.Errorf("got %d %s; want 403", status, body)
	}
	var got []string
	for after := ""; len(got) <= len(want); {
		var page api.Repos
		_, body := c.Servers[0].Do(http.MethodGet, "/api/v1/repos?purged=true&owner=acme&limit=1&after="+after, token, nil)
		if err := json.Unmarshal([]byte(body), &page); err != nil {
			t.Fatal(err)
		}
		for _, listed := range page.Repos {
			got = append(got, fmt.Sprint(listed.Name))
		}
		if after = page.Next; after == "" {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q; want %q", got, want)
	}
}
