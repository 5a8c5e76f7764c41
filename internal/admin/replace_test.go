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

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestReplaceRestoresAnExportAndCanBeUndone(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		work, remote, backup := c.Init(t), c.Servers[0].Remote("acme/web"), t.TempDir()
		work.Commit(map[string]string{"a": noise(1, 300<<10)})
		work.Git("tag", "-am", "first", "v1")
		work.Git("push", c.Servers[0].Remote("acme/other"), "main:trunk", "main:topic", "v1")
		w.run("repo", "set", "acme/other", "default_branch=trunk")
		w.run("export", "acme/other", backup)
		w.fails("no repository to replace", "import", "--replace", "acme/web", backup)

		stranger := c.Init(t)
		stranger.Commit(map[string]string{"b": "1"})
		stranger.Git("push", remote, "main", "main:topic")
		before := work.Listed(remote)
		for protection, refusal := range map[string]string{
			`{"pattern": "topic", "no_force": true}`: "refs/heads/topic: protected ref",
			`{"pattern": "main", "no_delete": true}`: "refs/heads/main: protected ref",
		} {
			w.run("repo", "set", "acme/web", "protections=["+protection+"]")
			w.fails(refusal, "import", "--replace", "acme/web", backup)
		}
		w.run("repo", "set", "acme/web", "protections=[]")

		done := result[admin.Imported](w, "import", "--replace", "acme/web", backup).Replaced
		checkListed(t, work.Listed(remote), work.Listed(backup))
		if len(done.Updates) != 4 || !strings.Contains(w.run("log", "acme/web"), "refs/heads/main  deleted, was "+before["HEAD"]) {
			t.Errorf("it reports %+v; want four changes, and the log to have them", done)
		}
		w.run("repo", "gc", "acme/web")
		w.run("verify", "acme/web")

		replaced := t.TempDir()
		w.run("export", "acme/web", replaced, "--at", fmt.Sprint(done.Position-1))
		w.run("import", "--replace", "acme/web", replaced)
		w.run("repo", "set", "acme/web", "default_branch=main")
		checkListed(t, work.Listed(remote), before)

		// A branch that may not be forced can still move forward.
		w.run("repo", "set", "acme/web", `protections=[{"pattern": "main", "no_force": true}]`)
		stranger.Commit(map[string]string{"b": "2"})
		w.run("import", "--replace", "acme/web", stranger.Dir)
		checkListed(t, work.Listed(remote), work.Listed(stranger.Dir))
	})
}

// The backup does not have the branch's present tip, which is over a page of commits ahead.
func TestReplaceOfARepositoryThatIsLargerThanOnePush(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--max-push-bytes=400KiB"}})
	w, work, remote, backup := viaServer(t, c), c.Init(t), c.Servers[0].Remote("acme/web"), t.TempDir()
	for i := range 4 {
		work.Commit(map[string]string{fmt.Sprint(i): noise(byte(i), 300<<10)})
		work.Git("push", remote, "main")
	}
	w.run("export", "acme/web", backup)
	later := "reset refs/heads/later\nfrom refs/heads/main\n" + strings.Repeat("commit refs/heads/later\ncommitter a <a@b> 1 +0000\ndata 0\n", 1100)
	work.Pipe([]byte(later), "fast-import", "--quiet")
	work.Git("push", remote, "later:main")

	w.run("import", "--replace", "acme/web", backup)
	checkListed(t, work.Listed(remote), work.Listed(backup))
	w.run("verify", "acme/web")
}

// The branch lists a page of commits that the backup has before it comes to the old topic that it has merged since.
func TestReplaceLeavesOutAnOldBranchThatWasMergedSince(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	w, work, remote, backup := viaServer(t, c), c.Init(t), c.Servers[0].Remote("acme/web"), t.TempDir()
	commit := func(branch string, date int, rest string) string {
		return fmt.Sprintf("commit refs/heads/%s\ncommitter a <a@b> %d +0000\ndata 0\n%s", branch, date, rest)
	}
	const size = 100 << 10
	history := commit("main", 1, "") + commit("topic", 2, fmt.Sprintf("from refs/heads/main\nM 644 inline a\ndata %d\n%s\n", size, noise(1, size)))
	work.Pipe([]byte(history+strings.Repeat(commit("main", 4, ""), 1100)), "fast-import", "--quiet")
	work.Git("push", remote, "main", "topic")
	w.run("export", "acme/web", backup)
	later := commit("later", 3, "from refs/heads/topic\n") + commit("later", 3, "") + commit("later", 5, "merge refs/heads/main\n")
	work.Pipe([]byte(later), "fast-import", "--quiet")
	work.Git("push", remote, "later:main", "later~1:topic")

	if sent := result[admin.Imported](w, "import", "--replace", "acme/web", backup).SentBytes; sent > size {
		t.Errorf("%d bytes were sent, though the default branch has every object", sent)
	}
	checkListed(t, work.Listed(remote), work.Listed(backup))
	w.run("verify", "acme/web")
}

func checkListed(t *testing.T, got, want map[string]string) {
	t.Helper()
	if !maps.Equal(got, want) {
		t.Fatalf("the repository lists %v; want %v", got, want)
	}
}

// Each of these goes wrong when an older index is put back by hand.
func TestReplaceRewindsNothingButRefs(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, w, work, backup := c.Servers[0], viaServer(t, c), c.Init(t), t.TempDir()
	work.Commit(map[string]string{"a": "1"})
	work.Git("push", s.Remote("acme/web"), "main")
	w.run("repo", "set", "acme/web", "public_read=true")
	w.run("export", "acme/web", backup)

	forked := work.Commit(map[string]string{"a": "2"})
	work.Git("push", s.Remote("acme/web"), "main")
	w.run("repo", "fork", "acme/web", "ann/web")
	w.run("repo", "set", "acme/web", "public_read=false")
	stolen := c.Mint(auth.Grant{ID: "stolen", Subject: "thief"})
	w.run("token", "revoke", stolen)
	for _, grant := range []auth.Grant{{Access: auth.Write}, {Access: auth.Admin, RefPrefixes: []string{"refs/heads/"}}} {
		limited := way{t, c, []string{"--server", s.URL, "--token", c.Mint(grant), "--work-dir", t.TempDir()}}
		limited.fails("no ref was changed", "import", "--replace", "acme/web", backup)
	}
	w.run("import", "--replace", "acme/web", backup)
	putLFS(t, c, "acme/web", "private")
	w.run("repo", "gc", "acme/web")
	s.Kill()
	s.Wipe()
	s.Start()

	checkListed(t, work.Listed(s.Remote("acme/web")), work.Listed(backup))
	checkLFS(t, c, "ann/web", "private", http.StatusNotFound)
	if got := c.Clone(t, s.Remote("ann/web")).ID("HEAD"); got != forked {
		t.Errorf("the fork is at %v; want %v", got, forked)
	}
	if status, _ := s.Do(http.MethodGet, "/api/v1/repos/acme/web", stolen, nil); status != http.StatusUnauthorized {
		t.Errorf("a revoked token gets %d", status)
	}
	if result[api.Repo](w, "repo", "show", "acme/web").Settings.PublicRead {
		t.Error("the repository is public again")
	}
}

// A proxy holds the restore, loses its answer, or sends it twice.
func TestReplaceThroughAProxyThatMisbehaves(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, work, backup := c.Servers[0], c.Init(t), t.TempDir()
	remote := s.Remote("acme/web")
	work.Commit(map[string]string{"a": "1"})
	work.Git("push", remote, "main")
	viaServer(t, c).run("export", "acme/web", backup)

	target, _ := url.Parse(s.URL)
	for _, repeats := range []string{"never", "to a server that answers", "to a server that is busy"} {
		sent := make(chan func() (int, string), 1)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPut {
				fullDuplex(httputil.NewSingleHostReverseProxy(target)).ServeHTTP(w, r)
				return
			}
			body, _ := io.ReadAll(r.Body)
			send := func() (int, string) { return s.Do(r.Method, r.URL.RequestURI(), c.Token, bytes.NewReader(body)) }
			sent <- send
			status, answer := http.StatusBadGateway, "no upstream"
			send()
			switch repeats {
			case "to a server that answers":
				status, answer = send()
			case "to a server that is busy":
				status, answer = http.StatusServiceUnavailable, `{"error":{"status":503,"code":"unavailable","message":"too busy"}}`
			}
			http.Error(w, answer, status)
		}))
		defer proxy.Close()
		proxied := way{t, c, []string{"--server", proxy.URL, "--token", c.Token, "--work-dir", t.TempDir()}}
		proxied.fails("may or may not have been made", replacing(t, c, backup)...)

		work.Commit(map[string]string{"a": repeats})
		work.Git("push", remote, "main")
		if status, answer := (<-sent)(); status != http.StatusConflict {
			t.Errorf("a copy of the restore that comes late gives %d %s", status, answer)
		}
		checkListed(t, work.Listed(remote), work.Listed(work.Dir))
	}
}

// A swap's answer is held while a restore undoes its change. Had an older index been put back
// instead, that late answer would overtake the next read's confirmation, and be served.
func TestReadAfterAReplaceIsNotOvertakenByALateSwap(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, w, work, backup := c.Servers[0], viaBucket(t, c), c.Init(t), t.TempDir()
	tip := work.Commit(map[string]string{"a": "1"})
	work.Git("push", s.Remote("acme/web"), "main")
	w.run("export", "acme/web", backup)
	ask := func(method, path, body string) <-chan int {
		answered := make(chan int, 1)
		go func() {
			status, _ := s.Do(method, "/api/v1/repos/acme/web/"+path, c.Token, strings.NewReader(body))
			answered <- status
		}()
		return answered
	}

	swap := c.Fault("hold-reply,ops=swap,key=index/acme/web,count=1")
	pushed := ask(http.MethodPost, "refs", fmt.Sprintf(`{"updates": [{"ref": "late", "new": "%v"}]}`, tip))
	swap.Await(1)
	testcluster.Eventually(t, "the push to be in the log", func() bool { return strings.Contains(w.run("log", "acme/web"), "late") })
	undone := result[admin.Imported](w, "import", "--replace", "acme/web", backup).Replaced.Updates
	confirmation := c.Fault("hold-reply,ops=get,key=index/acme/web,count=1")
	read := ask(http.MethodGet, "refs/late", "")
	confirmation.Await(1)
	swap.End()
	confirmation.End()
	if status := <-read; status != http.StatusNotFound {
		t.Errorf("a read that began after the restore gives %d for a ref that it deleted", status)
	}
	if status := <-pushed; status != http.StatusOK || len(undone) != 1 || undone[0].Ref != "refs/heads/late" {
		t.Errorf("the push gives %d, and the restore reports %+v; want it acknowledged, and listed as undone", status, undone)
	}
}
