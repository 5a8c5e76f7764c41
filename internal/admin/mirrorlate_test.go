package admin_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestForceLapsesWhileAFollowerWaitsOutAnOutage(t *testing.T) {
	_, w, work := oneCommit(t)
	var isDown atomic.Bool
	old := newHost(t, work, func(answer http.ResponseWriter, _ *http.Request) bool {
		down := isDown.Load()
		if down {
			answer.WriteHeader(http.StatusServiceUnavailable)
		}
		return down
	})
	work.Git("push", old.dir, "main")
	w.run("mirror", "acme/web", old.url)
	isDown.Store(true)
	follower := w.command("mirror", "acme/web", old.url, "--force", "--follow=50ms")
	said, _ := follower.StderrPipe()
	if err := follower.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = follower.Process.Kill(), follower.Wait() }() // It has ended, unless the test fails.
	lines := bufio.NewScanner(said)
	lines.Scan()
	w.run("repo", "set", "acme/web", `mirror={"state": "finished"}`)
	work.Commit(map[string]string{"after": "the cut-over"})
	work.Git("push", w.url("acme/web"), "main", "main:feature")
	want := work.Listed(w.url("acme/web"))

	// The source returns once the command has had the chance to begin again.
	for n := 0; n < 3 && lines.Scan(); n++ {
		t.Log(lines.Text())
	}
	isDown.Store(false)
	hasEnded := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, said)
		close(hasEnded)
	}()
	testcluster.Eventually(t, "the follower to end, or to take the refs again", func() bool {
		select {
		case <-hasEnded:
			return true
		default:
			return w.show("acme/web").Settings.Mirror.State != wal.MirrorFinished
		}
	})
	if state := w.show("acme/web").Settings.Mirror.State; state != wal.MirrorFinished {
		t.Errorf("the mirror is %s; want it to stay finished", state)
	}
	checkListed(t, work.Listed(w.url("acme/web")), want)
}

func TestMirrorKeepsWhatAnExpirysPrefixMeans(t *testing.T) {
	testcluster.EachRelease(t, func(t *testing.T, format wal.Format, program string) {
		old := testcluster.Start(t, testcluster.Config{Program: program})
		m := move{viaServer(t, testcluster.Start(t, testcluster.Config{})), viaServer(t, old), old.Init(t)}
		m.work.Commit(map[string]string{"a": "1"})
		m.work.Git("push", m.old.url("acme/web"), "main")
		m.old.run("repo", "create", "acme/empty")
		want := "[{refs/heads/agent/ 60} {refs/heads/agent/keep* 600}]"
		if format >= wal.Format9 {
			want = strings.Replace(want, "*", "", 1)
		}
		for _, repo := range []string{"acme/web", "acme/empty"} {
			m.old.run("repo", "set", repo, `expiries=[{"prefix": "agent/", "seconds": 60}, {"prefix": "agent/keep", "seconds": 600}]`)
			m.run(m.args(repo, "--finish")...)
			if got := fmt.Sprint(m.show(repo).Settings.Expiries); got != want {
				t.Errorf("%s has the expiries %s; want %s", repo, got, want)
			}
		}
	})
}
