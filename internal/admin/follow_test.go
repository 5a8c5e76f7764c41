package admin_test

import (
	"bufio"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestFollowingALandingOutlastsAnOutage(t *testing.T) {
	_, w, work := oneCommit(t)
	work.Git("push", w.url("acme/web"), "main")
	work.Commit(map[string]string{"new": "1"})
	work.Git("push", w.url("acme/web"), "main:topic")
	var failed atomic.Bool
	through := w.intercepted(func(answer http.ResponseWriter, r *http.Request) bool {
		fails := strings.HasSuffix(r.URL.Path, "/events") && !failed.Swap(true)
		if fails {
			answer.WriteHeader(http.StatusBadGateway)
		}
		return fails
	})
	through.run("landing", "add", "acme/web", "topic", "main", "--follow")
	if !failed.Load() {
		t.Error("the command met no outage")
	}
}

func TestFollowingMirrorBeginsInAnOutage(t *testing.T) {
	for _, down := range []string{"the source", "the target", "a Git host"} {
		t.Run(down, func(t *testing.T) {
			m := newMove(t, testcluster.Config{})
			m.work.Git("push", m.old.url("acme/web"), "main")
			var over atomic.Bool
			outage := func(answer http.ResponseWriter, _ *http.Request) bool {
				if over.Load() {
					return false
				}
				answer.WriteHeader(http.StatusServiceUnavailable)
				return true
			}
			if down == "the target" {
				m.way = m.intercepted(outage)
			} else {
				m.old = m.old.intercepted(outage)
			}
			args := m.args("*", "--follow=50ms")
			if down == "a Git host" {
				args = []string{"mirror", "acme/web", testcluster.WithToken(m.old.flags[1]+"/acme/web.git", m.old.c.Token), "--follow=50ms"}
			}
			follower := m.command(args...)
			said, _ := follower.StderrPipe()
			if err := follower.Start(); err != nil {
				t.Fatal(err)
			}
			if line, _ := bufio.NewReader(said).ReadString('\n'); !strings.Contains(line, "503") {
				t.Errorf("it said %q", line)
			}
			over.Store(true)
			testcluster.Eventually(t, "the commit to be copied", func() bool {
				_, body := m.c.Servers[0].Do(http.MethodGet, "/api/v1/repos/acme/web/refs", m.c.Token, nil)
				return strings.Contains(body, m.work.ID("main").String())
			})
			if err := errors.Join(follower.Process.Signal(syscall.SIGTERM), follower.Wait()); err != nil {
				t.Errorf("got %v; want SIGTERM to end it well", err)
			}
		})
	}
}
