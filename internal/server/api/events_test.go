package api

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/webhook"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// watch returns a function that gives the next data of a stream, or "" at its end.
func (c caller) watch(query string, lastID wal.Position) (next func() string) {
	request, _ := http.NewRequestWithContext(c.Context(), http.MethodGet, c.server.URL+Prefix+web+"/events?"+query, nil)
	request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Accept": {"text/event-stream"}}
	request.Header.Set("Last-Event-ID", fmt.Sprint(lastID))
	response, err := (&http.Client{Timeout: time.Minute}).Do(request)
	if err != nil || response.StatusCode != http.StatusOK {
		c.Fatal(response, err)
	}
	c.Cleanup(func() { response.Body.Close() })
	lines := bufio.NewScanner(response.Body)
	return func() string {
		for lines.Scan() {
			if data, ok := strings.CutPrefix(lines.Text(), "data: "); ok {
				return data
			}
		}
		if lines.Err() != nil {
			c.Fatal(lines.Err())
		}
		return ""
	}
}

func contains(t *testing.T, text string, part any) {
	t.Helper()
	if !strings.Contains(text, fmt.Sprint(part)) {
		t.Fatalf("%q lacks %v", text, part)
	}
}

func TestFeedIsFollowedOnAnyServerWithoutGossip(t *testing.T) {
	c, admins := start(t, 2, "--gossip-loss=1")
	a, b := admins[0], admins[1]
	first := a.create()
	token := c.Mint(auth.Grant{Access: auth.Read})
	everything, agents := b.watch("", first.Position-1), b.with(token).watch("ref=agent/*", first.Position)
	contains(t, everything(), first.ID)

	polled := make(chan string)
	go func() {
		_, answer := b.try(fmt.Sprintf("GET %s/events?after=%d&wait=60&ref=agent/1", web, first.Position), "")
		polled <- answer
	}()
	made := a.commit("main", "a", "1")
	contains(t, everything(), made.ID)
	made = a.commit("agent/1", "a", "2")
	for _, heard := range []string{everything(), agents(), <-polled} {
		contains(t, heard, made.ID)
	}
	idle := get[Events](b, "%s/events?after=%d&wait=0.1", web, made.Position)
	equal(t, "after an idle wait", fmt.Sprint(idle.Events, idle.Cursor), fmt.Sprint("[] ", made.Position))

	b.ok("POST tokens/revoke", fmt.Sprintf(`{"token": %q}`, token))
	made = a.commit("agent/1", "a", "3")
	contains(t, agents(), "token revoked")
	contains(t, everything(), made.ID)
	c.Servers[1].Stop()
	equal(t, "after a drain", everything(), "")
}

func TestFeedIsPagedAndExpires(t *testing.T) {
	_, admins := start(t, 1, "--retain=1s")
	a := admins[0]
	a.create()
	for i := range 3 {
		a.commit("main", "a", fmt.Sprint(i))
	}
	for query, want := range map[string]string{"after": "[1 2 3 4 5]", "before": "[5 4 3 2 1]"} {
		var positions []wal.Position
		for page := (Events{More: true}); page.More; {
			page = get[Events](a, "%s/events?limit=2&%s=%d", web, query, page.Cursor)
			for _, e := range page.Events {
				positions = append(positions, e.Position)
			}
		}
		equal(t, query, fmt.Sprint(positions), want)
	}
	testcluster.Eventually(t, "the events have expired", func() bool {
		a.collect(web)
		return get[Repo](a, web).Oldest > 2
	})
	a.fails("expired", "GET "+web+"/events?after=2", "")
	a.fails("expired", "GET "+web+"/events?after=0", "")
	a.fails("expired", "GET "+web+"/events?after=2&stream=true", "")
	a.fails("expired", "GET "+web+"/events?after=2&order=desc", "")
	a.fails("expired", "GET "+web+"/events?after=0&before=99", "")
	made := a.commit("main", "a", "last")
	a.ok(fmt.Sprintf("GET %s/events?order=desc&after=%d", web, made.Position), "")
	a.ok("GET "+web+"/events?order=desc", "")
	a.fails("expired", "GET "+web+"/refs?at=2", "")
	a.fails("not_found", "GET "+web+"/events?after=9999", "")
}

const hookSecret = "a secret that is long enough"

// A receiver checks signatures, and keeps the first coming of each event.
type receiver struct {
	*httptest.Server
	// down makes it send callers elsewhere. Refused counts those.
	down    atomic.Bool
	refused atomic.Int64

	mu      sync.Mutex
	through wal.Position
	events  []browse.Event
}

func newReceiver(t *testing.T) *receiver {
	r := new(receiver)
	r.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		var d webhook.Delivery
		if request.URL.Path != "/" || !isSigned(request.Header, body) || json.Unmarshal(body, &d) != nil {
			t.Errorf("a bad delivery to %s: %s", request.URL, body)
		}
		if r.down.Load() {
			r.refused.Add(1)
			http.Redirect(w, request, "/elsewhere", http.StatusTemporaryRedirect)
			return
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, e := range d.Events {
			if e.Position > r.through {
				r.events, r.through = append(r.events, e), e.Position
			}
		}
	}))
	t.Cleanup(r.Close)
	return r
}

func (r *receiver) subscribe(c caller, ref string) CreatedHook {
	body, _ := json.Marshal(NewHook{URL: r.URL, Secret: hookSecret, Ref: ref})
	return call[CreatedHook](c, "POST "+web+"/hooks", string(body))
}

// expect waits for the last of the positions, and requires exactly those.
func (r *receiver) expect(t *testing.T, want []wal.Position) {
	t.Helper()
	var got []wal.Position
	testcluster.Eventually(t, "the events have come", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		got = nil
		for _, e := range r.events {
			got = append(got, e.Position)
		}
		return r.through >= want[len(want)-1]
	})
	equal(t, "delivered", fmt.Sprint(got), fmt.Sprint(want))
}

func TestWebhookSurvivesLosingEveryServer(t *testing.T) {
	c, admins := start(t, 2, "--webhook-private")
	a := admins[0]
	a.create()
	flaky, steady := newReceiver(t), newReceiver(t)
	hook := flaky.subscribe(a, "")
	steady.subscribe(a, "agent/*")
	var everything, agents []wal.Position
	work := func() {
		for i, c := range admins {
			everything = append(everything, c.commit("main", "a", fmt.Sprint(i)).Position, c.commit("agent/1", "a", fmt.Sprint(i)).Position)
			agents = append(agents, everything[len(everything)-1])
		}
	}
	work()
	flaky.expect(t, everything)

	flaky.down.Store(true)
	work()
	steady.expect(t, agents)
	testcluster.Eventually(t, "a delivery has been repeated", func() bool { return flaky.refused.Load() > 1 })
	for _, s := range c.Servers {
		s.Kill()
		s.Wipe()
	}
	flaky.down.Store(false)
	c.Add()
	flaky.expect(t, everything)

	c.Servers[0].Start()
	if listed := a.ok("GET "+web+"/hooks", ""); strings.Contains(listed, hookSecret) || !strings.Contains(listed, hook.ID) {
		t.Errorf("the hooks are listed as %s", listed)
	}
	a.ok("DELETE "+web+"/hooks/"+hook.ID, "")
	a.fails("not_found", "DELETE "+web+"/hooks/"+hook.ID, "")
	steady.expect(t, append(agents, call[Logged](a, "DELETE "+web, "").Position))
	flaky.expect(t, everything)
}

func TestWebhookIsTakenOverFromADeadSender(t *testing.T) {
	c, admins := start(t, 2, "--webhook-private")
	admins[0].create()
	r := newReceiver(t)
	r.subscribe(admins[0], "")
	r.down.Store(true)
	made := admins[0].commit("main", "a", "1")
	var sender *testcluster.Server
	testcluster.Eventually(t, "a server has tried", func() bool {
		for _, s := range c.Servers {
			if s.Metric("kedge_webhook_deliveries_total") > 0 {
				sender = s
			}
		}
		return sender != nil
	})
	sender.Kill()
	r.down.Store(false)
	r.expect(t, []wal.Position{made.Position})
}

func TestWebhookDoesNotReachAPrivateAddress(t *testing.T) {
	c, admins := start(t, 1, "--webhook-private")
	a, r := admins[0], newReceiver(t)
	a.create()
	r.down.Store(true)
	r.URL = strings.Replace(r.URL, "127.0.0.1", "localhost", 1)
	r.subscribe(a, "")
	// Only so can a default server come by a hook that is plainly private. A name that resolves to one meets the same guard.
	a.server.Stop()
	c.Flags = nil
	a.server = c.Add()
	for _, url := range []string{r.URL, "http://127.0.0.1:1", "http://[::1]:1", "http://ci.LOCALHOST.:1"} {
		a.fails("invalid", "POST "+web+"/hooks", fmt.Sprintf(`{"url": %q}`, url))
		a.fails("invalid", "POST hooks", fmt.Sprintf(`{"repos": "*", "url": %q}`, url))
		a.fails("invalid", "POST "+web+"/forks", fmt.Sprintf(`{"name": "acme/fork", "hooks": [{"url": %q}]}`, url))
	}
	a.commit("main", "a", "1")
	testcluster.Eventually(t, "the server has declined", func() bool { return strings.Contains(a.server.Log(), "address is private") })
	equal(t, "posts", r.refused.Load(), 0)
	equal(t, "pending", get[Hooks](a, web+"/hooks").Hooks[0].Pending, true)
	a.fails("invalid", "POST "+web+"/hooks", `{"url": "file:///etc/passwd"}`)
}

func TestRevocationReachesEveryServerAndAllDescendants(t *testing.T) {
	c, admins := start(t, 2)
	root := admins[0]
	root.create()
	mint := func(from string) Token { return call[Token](root.with(from), "POST tokens", `{"ttl_seconds": 600}`) }
	platform := c.Mint(auth.Grant{Repos: []string{"acme/*"}})
	team, other := mint(platform), mint(platform)
	agent := mint(team.Token)
	check := func(works bool, tokens ...string) {
		t.Helper()
		for _, a := range admins {
			for _, token := range tokens {
				status, _ := a.with(token).try("GET "+web, "")
				_, err := c.Init(t).Try(nil, "ls-remote", testcluster.WithToken(a.server.Remote("acme/web"), token))
				equal(t, "admitted to the API, and to Git", [2]bool{status == http.StatusOK, err == nil}, [2]bool{works, works})
			}
		}
	}
	revoke := func(by, id string, crashed int) {
		testcluster.Eventually(t, "all servers have heard", func() bool {
			return call[Revoked](root.with(by), "POST tokens/revoke", fmt.Sprintf(`{"id": %q}`, id)).Unheard == crashed
		})
	}

	for _, noAncestor := range []Token{other, agent} {
		root.with(noAncestor.Token).fails("forbidden", "POST tokens/revoke", fmt.Sprintf(`{"id": %q}`, team.ID))
	}
	check(true, team.Token, agent.Token)
	revoke(platform, team.ID, 0)
	check(false, team.Token, agent.Token)
	loseEverything(c)
	check(false, team.Token, agent.Token)
	check(true, platform, other.Token)
	revoke(c.Token, other.Parents[0], len(admins)) // They refuse it, but cannot vouch for their earlier runs.
	check(false, platform, other.Token)
}

func TestWebhookOutlastsTheReuseOfItsName(t *testing.T) {
	c, admins := start(t, 1, "--webhook-private")
	a, r := admins[0], newReceiver(t)
	a.create()
	r.down.Store(true)
	r.subscribe(a, "")
	a.commit("main", "a", "stored in a segment")
	a.collect(web)
	a.commit("main", "a", "not yet stored")
	a.ok("DELETE "+web, "")
	a.create()
	a.collect(web)
	loseEverything(c)

	equal(t, "the successor's hooks", len(get[Hooks](a, web+"/hooks").Hooks), 0)
	equal(t, "the successor's first event", get[Events](a, web+"/events").Events[0].Kind, "create")
	r.down.Store(false)
	var kinds []string
	testcluster.Eventually(t, "the deletion has been delivered", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		kinds = nil
		for _, e := range r.events {
			kinds = append(kinds, e.Kind)
		}
		return slices.Contains(kinds, "delete")
	})
	equal(t, "events", fmt.Sprint(kinds), "[push push delete]")
}
