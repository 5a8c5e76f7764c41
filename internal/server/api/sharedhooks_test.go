package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"

	"kedge.dev/kedge/internal/server/webhook"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A platform keeps the story of each repository, from the first coming of each event.
type platform struct {
	*httptest.Server
	down atomic.Bool

	mu      sync.Mutex
	through map[wal.Repo]wal.Position
	stories map[wal.Repo]string
}

func newPlatform(t *testing.T) *platform {
	p := &platform{through: map[wal.Repo]wal.Position{}, stories: map[wal.Repo]string{}}
	p.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var d webhook.Delivery
		if p.down.Load() || json.Unmarshal(body, &d) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if !isSigned(r.Header, body) {
			t.Errorf("a bad signature of %s", body)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		for i, e := range d.Events {
			if e.Position <= p.through[d.Repo] {
				continue
			}
			if d.Created && i == 0 {
				p.stories[d.Repo] += fmt.Sprintf("(new%s)", d.Parent)
			}
			p.stories[d.Repo] += e.Kind + ","
			p.through[d.Repo] = e.Position
		}
	}))
	t.Cleanup(p.Close)
	return p
}

func (p *platform) request(repos string) string {
	return fmt.Sprintf(`{"repos": %q, "url": %q, "secret": %q}`, repos, p.URL, hookSecret)
}

func (p *platform) expect(t *testing.T, want string) {
	t.Helper()
	var got string
	testcluster.Eventually(t, "the events have come", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		got = fmt.Sprint(p.stories)
		return strings.Count(got, ",") >= strings.Count(want, ",")
	})
	equal(t, "delivered", got, "map["+want+"]")
}

func TestOwnersHookGetsEveryRepositorysLifeInOrderThoughEveryServerIsLost(t *testing.T) {
	c, admins := start(t, 2, "--webhook-private")
	a, b := admins[0], admins[1]
	a.create()
	a.commit("main", "a", "before the hook")
	owner, cluster := newPlatform(t), newPlatform(t)
	owner.down.Store(true)
	hook := call[SharedHook](a, "POST hooks", owner.request("acme/*"))
	a.ok("POST hooks", cluster.request("*"))
	equal(t, "hooks", len(get[SharedHooks](b, "hooks").Hooks), 2)

	b.commit("main", "a", "1")
	b.ok("POST "+web+"/forks", `{"name": "acme/fork"}`)
	b.ok("POST "+web+"/forks", `{"name": "else/web"}`)
	a.ok("POST repos/else/web/forks", `{"name": "acme/back"}`)
	a.ok("DELETE "+web, "")
	b.ok("POST "+web+"/undelete", "{}")
	a.ok("DELETE "+web, "")
	work := c.Init(t)
	work.Commit(nil)
	work.Git("push", c.Servers[1].Remote("acme/web"), "main")
	if _, err := c.Kedge("repo", "create", "acme/offline", "--bucket", c.Bucket, "--work-dir", t.TempDir()); err != nil {
		t.Fatal(err)
	}
	const rest = " acme/fork:(newacme/web)fork, acme/offline:(new)create, acme/web:push,delete,(new)undelete,delete,(new)push,"
	cluster.expect(t, "acme/back:(newelse/web)fork,"+rest+" else/web:(newacme/web)fork,")
	equal(t, "the repository's own hooks", len(get[Hooks](a, web+"/hooks").Hooks), 0)

	for _, s := range c.Servers {
		s.Kill()
		s.Wipe()
	}
	owner.down.Store(false)
	c.Servers[0].Start()
	owner.expect(t, "acme/back:(new)fork,"+rest)

	a.ok("DELETE hooks/"+hook.ID, "")
	a.commit("main", "a", "2")
	cluster.expect(t, "acme/back:(newelse/web)fork,"+rest+"push, else/web:(newacme/web)fork,")
	owner.expect(t, "acme/back:(new)fork,"+rest)
}

func TestOnlyAnOwnersAdministratorSeesOrChangesItsHooks(t *testing.T) {
	c, admins := start(t, 1, "--webhook-private")
	a, p := admins[0], newPlatform(t)
	hook := call[SharedHook](a, "POST hooks", p.request("acme/*"))
	created := call[Repo](a, "PUT "+web, "")
	for _, grant := range []auth.Grant{
		{Repos: []string{"acme/web"}, Access: auth.Admin},
		{Repos: []string{"acme/w*", "else/*"}, Access: auth.Admin},
		{Repos: []string{"*"}, Access: auth.Admin, RefPrefixes: []string{"refs/heads/x"}},
		{Repos: []string{"*"}, Access: auth.Write},
	} {
		grant.Subject = "someone"
		for _, r := range [][3]string{
			{"POST", "hooks", p.request("acme/*")}, {"POST", "hooks", p.request("*")}, {"GET", "hooks"},
			{"DELETE", "hooks/" + hook.ID}, {"DELETE", fmt.Sprint(web, "/hooks/", hook.ID, "@", created.Position)},
		} {
			status, answer := c.Servers[0].Do(r[0], Prefix+r[1], c.Mint(grant), strings.NewReader(r[2]))
			if status != http.StatusForbidden && status != http.StatusNotFound && !strings.HasPrefix(answer, `{"position":2,"hooks":[]}`) {
				t.Errorf("%+v got %d for %q: %s; want nothing", grant, status, r, answer)
			}
		}
	}
	for _, repos := range []string{"acme", "acme/web", "ac*", "acme/w*", "*/*", "/*", wal.ReservedOwner + "/*"} {
		a.fails("invalid", "POST hooks", p.request(repos))
	}
	for range wal.MaxHooksOfScope - 1 {
		a.ok("POST hooks", p.request("acme/*"))
	}
	a.fails("conflict", "POST hooks", p.request("acme/*"))
	if listed := a.ok("GET hooks", ""); strings.Contains(listed, "secret") {
		t.Errorf("the list has a secret: %s", listed)
	}
}

// isSigned checks a delivery as the manual tells a receiver to.
func isSigned(header http.Header, body []byte) bool {
	sent, signature, _ := strings.Cut(strings.TrimPrefix(header.Get(webhook.SignatureHeader), "t="), ",v1=")
	mac := hmac.New(sha256.New, []byte(hookSecret))
	fmt.Fprintf(mac, "%s.%s", sent, body)
	return signature == hex.EncodeToString(mac.Sum(nil))
}
