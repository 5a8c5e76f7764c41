package admin_test

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestForbiddenLFSUploadHoldsBackNoOtherRef(t *testing.T) {
	installed.Need(t, "git-lfs")
	c, w, work := oneCommit(t)
	c.Env = []string{"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=lfs.transfer.maxretries", "GIT_CONFIG_VALUE_0=1"}
	work.Git("checkout", "-b", "art")
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	work.Git("checkout", "main")
	w.run("import", "acme/web", work.Dir)
	getsMain := func(status int) bool {
		var uploads atomic.Int64
		target := newHost(t, work, func(answer http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut && uploads.Add(1)%2 == 1 { // That is no outage, beside a refusal.
				answer.Header().Set("Retry-After", "0")
				answer.WriteHeader(http.StatusTooManyRequests)
			} else if r.Method == http.MethodPut {
				answer.WriteHeader(status)
			} else if strings.HasSuffix(r.URL.Path, "/batch") {
				answer.Header().Set("Content-Type", "application/vnd.git-lfs+json")
				fmt.Fprintf(answer, `{"objects": [{"oid": %q, "size": 4, "actions": {"upload": {"href": %q, "header": {"Authorization": %q}}}}]}`,
					oidOf("logo"), "http://"+r.Host+"/lfs/upload", r.Header.Get("Authorization"))
			}
			return strings.Contains(r.URL.Path, "/lfs/")
		})
		w.fails("LFS", "mirror", "acme/web", target.url, "--push")
		copied := work.Git("ls-remote", target.dir)
		if strings.Contains(copied, "heads/art") {
			t.Errorf("after a %d, art was copied without its LFS object", status)
		}
		return strings.Contains(copied, "heads/main")
	}
	for _, status := range []int{http.StatusForbidden, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity, http.StatusInsufficientStorage} {
		if !getsMain(status) {
			t.Errorf("a %d held back main, which needs no LFS object", status)
		}
	}
}

func TestFollowerWaitsOutAnOutageOfTheLFSServer(t *testing.T) {
	installed.Need(t, "git-lfs")
	for name, fail := range map[string]func(http.ResponseWriter){
		"503": func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) },
		"502 with a message": func(w http.ResponseWriter) {
			w.Header().Set("Content-Type", "application/vnd.git-lfs+json")
			w.WriteHeader(http.StatusBadGateway)
			fmt.Fprint(w, `{"message": "back soon"}`)
		},
		"a broken connection": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			c, w, work := oneCommit(t)
			c.Env = []string{"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=lfs.transfer.maxretries", "GIT_CONFIG_VALUE_0=1"}
			work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
			w.run("import", "acme/web", work.Dir)
			var isOver atomic.Bool
			target := newHost(t, work, func(answer http.ResponseWriter, r *http.Request) bool {
				switch {
				case !strings.Contains(r.URL.Path, "/lfs/"):
					return false
				case isOver.Load():
					answer.Header().Set("Content-Type", "application/vnd.git-lfs+json")
					fmt.Fprintf(answer, `{"objects": [{"oid": %q, "size": 4}]}`, oidOf("logo"))
				default:
					fail(answer)
				}
				return true
			})
			follower := w.command("mirror", "acme/web", target.url, "--push", "--follow=50ms", "--work-dir", t.TempDir())
			said, _ := follower.StderrPipe()
			if err := follower.Start(); err != nil {
				t.Fatal(err)
			}
			var all strings.Builder
			for lines := bufio.NewScanner(said); !strings.Contains(all.String(), "Trying again"); all.WriteString(lines.Text() + "\n") {
				if !lines.Scan() {
					t.Fatalf("it ended: %v: %s", follower.Wait(), &all)
				}
			}
			if strings.Contains(all.String(), "hunter2") {
				t.Errorf("it printed the password: %s", &all)
			}
			isOver.Store(true)
			testcluster.Eventually(t, "main to be copied", func() bool { return strings.Contains(work.Git("ls-remote", target.dir), "heads/main") })
			if err := errors.Join(follower.Process.Signal(syscall.SIGTERM), follower.Wait()); err != nil {
				t.Errorf("got %v; want SIGTERM to end it well", err)
			}
		})
	}
}
