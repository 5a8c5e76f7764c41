package admin_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func lfsPath(repo, content string) string {
	return fmt.Sprintf("/%s.git/info/lfs/objects/%x", repo, sha256.Sum256([]byte(content)))
}

func putLFS(t *testing.T, c *testcluster.Cluster, repo, content string) {
	t.Helper()
	if status, answer := c.Servers[0].Do(http.MethodPut, lfsPath(repo, content), c.Token, strings.NewReader(content)); status != http.StatusOK {
		t.Fatalf("an LFS upload to %s gives %d %s", repo, status, answer)
	}
}

func checkLFS(t *testing.T, c *testcluster.Cluster, repo, content string, want int) {
	t.Helper()
	if status, answer := c.Servers[0].Do(http.MethodGet, lfsPath(repo, content), c.Token, nil); status != want {
		t.Errorf("the LFS object %q of %s gives %d %s; want %d", content, repo, status, answer, want)
	}
}

func TestUndeleteAfterPushesToTheNameAndACollection(t *testing.T) {
	long.Test(t)
	bothWays(t, testcluster.Config{Flags: []string{"--webhook-private"}}, func(t *testing.T, c *testcluster.Cluster, w way) {
		var told atomic.Bool
		receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			var post struct {
				Repo   string
				Events []struct{ Kind string }
			}
			_ = json.NewDecoder(r.Body).Decode(&post) // A server that is killed may cut it short.
			if post.Repo == "acme/old" && fmt.Sprint(post.Events) != "[{undelete}]" {
				t.Errorf("the undeleted hook was sent %v; want only its undelete", post.Events)
			}
			told.CompareAndSwap(false, post.Repo == "acme/old")
		}))
		defer receiver.Close()
		s, work, agent := c.Servers[0], c.Init(t), c.Init(t)
		remote := s.Remote("acme/web")
		work.Commit(map[string]string{"a": noise(1, 300<<10)})
		work.Git("push", remote, "main", "main:gone")
		w.run("repo", "gc", "acme/web")
		work.Commit(map[string]string{"a": "2"})
		work.Git("tag", "-am", "first", "v1")
		work.Git("push", remote, "main", "v1", ":gone")
		w.run("repo", "set", "acme/web", `protections=[{"pattern": "main", "no_force": true}]`)
		s.Do(http.MethodPost, "/api/v1/repos/acme/web/hooks", c.Token, strings.NewReader(`{"url": "`+receiver.URL+`", "ref": "none"}`))
		putLFS(t, c, "acme/web", "old")
		w.run("repo", "fork", "acme/web", "ann/web")
		w.fails("no such deleted repository", "repo", "undelete", "acme/web", "--as", "acme/old")

		first := result[api.Logged](w, "repo", "delete", "acme/web").Position
		agent.Commit(map[string]string{"b": "1"})
		agent.Git("push", remote, "main:agent/1")
		putLFS(t, c, "acme/web", "the successor's")
		w.run("repo", "gc", "acme/web")
		w.fails("--as", "repo", "undelete", "acme/web")
		w.run("repo", "undelete", "acme/web", "--as", "acme/old")
		w.fails("already exists", "repo", "undelete", "acme/web", "--as", "acme/old")

		w.run("repo", "delete", "acme/web")
		if listed := strings.Split(w.run("repo", "undelete", "acme/web", "--list"), "\n"); len(listed) != 3 || !strings.HasPrefix(listed[1], fmt.Sprint(first, " ")) {
			t.Errorf("the deletions are %q; want two, the latest first", listed)
		}
		w.run("repo", "undelete", "acme/web", "--as", "acme/agent")
		w.run("repo", "undelete", "acme/web", "--deletion", fmt.Sprint(first))
		w.run("repo", "gc", "acme/web")
		s.Kill()
		s.Wipe()
		s.Start()

		for _, name := range []string{"acme/web", "acme/old"} {
			dir := t.TempDir()
			w.run("verify", name)
			w.run("export", name, dir)
			checkExport(t, work, dir, refsOf(work, "."))
			work.Fails("protected", "push", "--force", s.Remote(name), "main~1:refs/heads/main")
			checkLFS(t, c, name, "old", http.StatusOK)
			checkLFS(t, c, name, "the successor's", http.StatusNotFound)
			testcluster.Eventually(t, "the webhook of "+name+" to have nothing to send", func() bool {
				_, hooks := s.Do(http.MethodGet, "/api/v1/repos/"+name+"/hooks", c.Token, nil)
				return strings.Contains(hooks, `"pending":false`)
			})
		}
		testcluster.Eventually(t, "the undeleted hook is told of its undelete", told.Load)
		checkLFS(t, c, "acme/agent", "the successor's", http.StatusOK)
		putLFS(t, c, "acme/web", "later")
		checkLFS(t, c, "ann/web", "later", http.StatusNotFound)
		checkLFS(t, c, "acme/old", "later", http.StatusNotFound)
	})
}

func TestUndeleteNeedsAnAdministratorOfBothNames(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	w := viaServer(t, c)
	w.run("repo", "create", "acme/web")
	w.run("repo", "delete", "acme/web")
	as := func(access auth.Access, repos ...string) way {
		return way{t, c, []string{"--server", c.Servers[0].URL, "--token", c.Mint(auth.Grant{Subject: "bob", Access: access, Repos: repos})}}
	}
	as(auth.Write, "acme/*").fails("admin access", "repo", "undelete", "acme/web")
	as(auth.Admin, "acme/*").fails("admin access to bob/web", "repo", "undelete", "acme/web", "--as", "bob/web")
	as(auth.Admin, "bob/*").fails("admin access to acme/web", "repo", "undelete", "acme/web", "--as", "bob/web")
	as(auth.Admin, "acme/web").run("repo", "undelete", "acme/web")
}

func TestUndeleteRewindsNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, w := c.Servers[0], viaServer(t, c)
	w.run("repo", "create", "acme/web")
	putLFS(t, c, "acme/web", "public")
	w.run("repo", "set", "acme/web", "public_read=true")
	w.run("repo", "fork", "acme/web", "ann/web")
	w.run("repo", "set", "acme/web", "public_read=false")
	putLFS(t, c, "acme/web", "private")
	stolen := c.Mint(auth.Grant{ID: "stolen", Subject: "thief"})
	w.run("repo", "delete", "acme/web")
	w.run("token", "revoke", stolen)
	w.run("repo", "undelete", "acme/web")
	putLFS(t, c, "acme/web", "later")
	s.Kill()
	s.Wipe()
	s.Start()

	for content, want := range map[string]int{"public": http.StatusOK, "private": http.StatusNotFound, "later": http.StatusNotFound} {
		checkLFS(t, c, "acme/web", content, http.StatusOK)
		checkLFS(t, c, "ann/web", content, want)
	}
	for _, token := range []string{"", stolen} {
		if status, _ := s.Do(http.MethodGet, "/api/v1/repos/acme/web", token, nil); status != http.StatusUnauthorized {
			t.Errorf("the token %q gets %d", token, status)
		}
	}
}

// One upload's body is still arriving at a deletion, and another is on its way to the bucket.
func TestUploadsAgainstAnUndelete(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, w := c.Servers[0], viaServer(t, c)
	w.run("repo", "create", "acme/web")
	upload := func(content string, body io.Reader) <-chan string {
		answered := make(chan string, 1)
		go func() { answered <- fmt.Sprint(s.Do(http.MethodPut, lfsPath("acme/web", content), c.Token, body)) }()
		return answered
	}
	// This is more than sockets hold, so the write ends only once the server is reading.
	slow := noise(1, 32<<20)
	body, sender := io.Pipe()
	arriving := upload(slow, body)
	_, _ = io.WriteString(sender, slow)
	// The server gives up a write that is held for long, so nothing slow is done meanwhile.
	held := c.Fault("hold,ops=put,key=/lfs/")
	stored := upload("stored", strings.NewReader("stored"))
	held.Await(1)

	for _, call := range [][2]string{{http.MethodDelete, ""}, {http.MethodPost, "/undelete"}} {
		if status, answer := s.Do(call[0], "/api/v1/repos/acme/web"+call[1], c.Token, nil); status >= http.StatusMultipleChoices {
			t.Fatalf("%v gives %d %s", call, status, answer)
		}
	}
	held.End()
	sender.Close()
	if answer := <-arriving; !strings.HasPrefix(answer, "404") {
		t.Errorf("the upload that was arriving gives %s; want a refusal", answer)
	}
	if status, _ := s.Do(http.MethodHead, lfsPath("acme/web", slow), c.Token, nil); status != http.StatusNotFound {
		t.Errorf("its object gives %d", status)
	}
	if answer := <-stored; !strings.HasPrefix(answer, "404") {
		t.Errorf("the upload that was being stored gives %s; want a refusal", answer)
	}
	if status, _ := s.Do(http.MethodHead, lfsPath("acme/web", "stored"), c.Token, nil); status != http.StatusNotFound {
		t.Errorf("its object gives %d", status)
	}
}

func TestDeletingAndRemakingWaitsForCheckpoints(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	// These are too few entries for a checkpoint to be due.
	for range 20 {
		for _, method := range []string{http.MethodPut, http.MethodDelete} {
			if status, answer := c.Servers[0].Do(method, "/api/v1/repos/acme/web", c.Token, nil); status >= http.StatusBadRequest {
				t.Fatalf("%s gives %d %s", method, status, answer)
			}
		}
	}
	b := buckettest.Open(t, c.Bucket, "test")
	if head, err := commit.ReadHead(t.Context(), b, "acme/web", commit.Head{}); err != nil || head.Index.Checkpoint.Position == 0 {
		t.Errorf("no checkpoint was written: %v", err)
	}
}

func TestFirstPushIsStillTheCreationUnderANameThatHasBeenUsed(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, w, work := c.Servers[0], viaServer(t, c), c.Init(t)
	work.Commit(map[string]string{"a": "1"})
	for _, name := range []string{"acme/web", "acme/new"} {
		work.Git("push", s.Remote(name), "main")
		work.Git("push", s.Remote(name), "main:topic")
		w.run("repo", "delete", name)
	}
	w.run("repo", "undelete", "acme/web", "--as", "acme/new")
	var page struct{ Events []struct{ Created bool } }
	_, answer := s.Do(http.MethodGet, "/api/v1/repos/acme/new/events?after=0", c.Token, nil)
	if err := json.Unmarshal([]byte(answer), &page); err != nil || fmt.Sprint(page.Events) != "[{true} {false} {false} {false}]" {
		t.Errorf("the events are %s; want only the first to have created it", answer)
	}
}
