package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// An inbox receives webhooks, unless it is down.
type inbox struct {
	*httptest.Server
	mu     sync.Mutex
	isDown bool
	posts  string
}

func newInbox(t *testing.T) *inbox {
	t.Helper()
	in := new(inbox)
	in.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		in.mu.Lock()
		defer in.mu.Unlock()
		if in.isDown {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		in.posts += string(body)
	}))
	t.Cleanup(in.Close)
	return in
}

func (in *inbox) setDown(isDown bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.isDown = isDown
}

func (in *inbox) has(text string) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return strings.Contains(in.posts, text)
}

func TestNewOwnersHookGetsThePushesOfAServerThatWasNotTold(t *testing.T) {
	long.Test(t)
	c := start(t, config{Level: int(wal.Format8), Flags: []string{"--webhook-private"}})
	c.Program = testcluster.Release(t, wal.Format8)
	old, in := c.Add(), newInbox(t)
	work := seed(t, c, old.Remote("acme/web"), files{"f": "1"})
	administer(t, c, "hook", "add", "acme/*", in.URL)
	work.Git("push", old.Remote("acme/web"), "main:first")
	work.Git("push", c.Servers[0].Remote("acme/web"), "main:second")
	testcluster.Eventually(t, "the second push to be posted", func() bool { return in.has("refs/heads/second") })
	if !in.has("refs/heads/first") {
		t.Error("the first push was never posted")
	}
}

func TestOwnersDeletionKeepsAHookUntilItHasHadItsLastEvents(t *testing.T) {
	long.Test(t)
	c := start(t, config{Flags: []string{"--webhook-private"}})
	in := newInbox(t)
	in.setDown(true)
	administer(t, c, "hook", "add", "acme/*", in.URL)
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	confirmed(t, c, "owner", "suspend", "acme")
	refuses(t, c, "exit status 3", "owner", "delete", "acme")
	in.setDown(false)
	c.Servers[0].Stop() // That ends the sender's pause.
	c.Servers[0].Start()
	testcluster.Eventually(t, "a repeat to succeed", func() bool {
		_, err := c.Kedge(asOperator(c, "owner", "delete", "acme")...)
		return err == nil
	})
	if left := administer(t, c, "hook", "list", "acme/*"); left != "" || !in.has("refs/heads/main") || !in.has(`"kind":"delete"`) {
		t.Errorf("these hooks are left, or the last events were not posted: %q", left)
	}
}

// The old server's own deletion, which is the later, shows when it would have erased the other.
func TestOldServerKeepsARepositoryThatANewOneHasDeleted(t *testing.T) {
	long.Test(t)
	const window = 3 * time.Second
	c := start(t, config{Level: int(wal.Format8), Flags: []string{"--dev", "--retain", window.String()}})
	s := c.Servers[0]
	c.Program = testcluster.Release(t, wal.Format8)
	old := c.Add()
	work := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	work.Git("push", s.Remote("acme/later"), "main")
	deleted := time.Now()
	administer(t, c, "repo", "delete", "acme/web")
	if _, err := c.Run(c.Program, "repo", "delete", "acme/later", "--server", old.URL, "--token", c.Token); err != nil {
		t.Fatal(err)
	}
	isErased := func(on *server, repo string) bool {
		on.Do(http.MethodPost, "/api/v1/repos/"+repo+"/gc", c.Token, nil)
		_, answer := on.Do(http.MethodGet, "/api/v1/repos/"+repo+"/deletions", c.Token, nil)
		return !strings.Contains(answer, `"actor"`)
	}
	testcluster.Eventually(t, "the old server to erase its own deletion", func() bool { return isErased(old, "acme/later") })
	// A new server's collection must not clear the way either.
	for _, on := range []*server{old, s, old} {
		if isErased(on, "acme/web") && time.Since(deleted) < 7*window {
			t.Fatalf("%s has erased it after %v", on.Name, time.Since(deleted))
		}
	}
	testcluster.Eventually(t, "it to be erased in the end", func() bool { return isErased(s, "acme/web") })
}
