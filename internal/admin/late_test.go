package admin_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// proxied returns a way through a proxy. It calls change for each request that is not a read, and answers 502 if that gives no status.
func proxied(t *testing.T, c *testcluster.Cluster, change func(send func() (int, string)) (int, string)) way {
	target, _ := url.Parse(c.Servers[0].URL)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || strings.HasSuffix(r.URL.Path, "/git-upload-pack") || strings.Contains(r.URL.Path, "/lfs/") {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		status, answer := change(func() (int, string) {
			return c.Servers[0].Do(r.Method, r.URL.RequestURI(), c.Token, bytes.NewReader(body))
		})
		if status == 0 {
			status, answer = http.StatusBadGateway, "no upstream"
		}
		w.WriteHeader(status)
		fmt.Fprint(w, answer)
	}))
	t.Cleanup(proxy.Close)
	return way{t, c, []string{"--server", proxy.URL, "--token", c.Token}}
}

func TestLateCommandBringsBackNoDeletedRepository(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	w, held := viaServer(t, c), make(chan func() (int, string), 1)
	holding := proxied(t, c, func(send func() (int, string)) (int, string) {
		held <- send
		return 0, ""
	})
	w.run("repo", "create", "acme/parent")
	w.run("repo", "create", "acme/undeleted")
	w.run("repo", "delete", "acme/undeleted")
	for _, command := range [][]string{
		{"repo", "create", "acme/created"}, {"repo", "fork", "acme/parent", "acme/forked"}, {"repo", "undelete", "acme/undeleted"},
	} {
		// The first round is for a name that may never have been used, and the second for one that has been.
		for range 2 {
			name := command[len(command)-1]
			holding.fails("", command...)
			w.run(command...)
			w.run("repo", "delete", name)
			late, answer := (<-held)()
			if status, _ := c.Servers[0].Do(http.MethodGet, "/api/v1/repos/"+name, c.Token, nil); status != http.StatusNotFound {
				t.Fatalf("%v brings the repository back: %d %s", command, late, answer)
			}
		}
	}
}

func TestLateRestoreUndoesNoPush(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	remote, work, backup := c.Servers[0].Remote("acme/web"), c.Init(t), t.TempDir()
	pushes := 0
	push := func() {
		pushes++
		work.Commit(map[string]string{"a": fmt.Sprint(pushes)})
		work.Git("push", remote, "main")
	}
	push()
	viaServer(t, c).run("export", "acme/web", backup)
	tip, branches := work.ID("HEAD"), 0
	branch := func() {
		branches++
		body := fmt.Sprintf(`{"updates": [{"ref": "b%d", "new": "%v"}]}`, branches, tip)
		if status, answer := c.Servers[0].Do(http.MethodPost, "/api/v1/repos/acme/web/refs", c.Token, strings.NewReader(body)); status != http.StatusOK {
			t.Error(answer)
		}
	}

	// A repository that changes during every attempt can still be restored.
	proxied(t, c, func(send func() (int, string)) (int, string) {
		branch()
		return send()
	}).run("import", "--replace", "acme/web", backup, "--work-dir", t.TempDir())
	checkListed(t, work.Listed(remote), work.Listed(backup))

	undoesAPush := func(busy bool) error {
		held := make(chan func() (int, string), 1)
		proxied(t, c, func(send func() (int, string)) (int, string) {
			if busy {
				busy = false
				branch()
				return send()
			}
			held <- send
			return 0, ""
		}).fails("may or may not have been made", "import", "--replace", "acme/web", backup, "--work-dir", t.TempDir())
		push()
		before := work.Listed(remote)
		if status, answer := (<-held)(); !maps.Equal(before, work.Listed(remote)) {
			return fmt.Errorf("the restore undoes a push that came after its client gave up: %d %s", status, answer)
		}
		return nil
	}
	if err := undoesAPush(false); err != nil {
		t.Error(err)
	}
	knownbug.Shows(t, "late-restore", undoesAPush(true))
}
