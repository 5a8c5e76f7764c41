package record

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/check"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

var gitPath = regexp.MustCompile(`^(/.*?\.git)(?:/only/.*?)?(?:/~)?(/info/refs|/git-\w+-pack)$`)

// stockGit serves git http-backend one request at a time, which makes it
// linearizable. It calls done once it has applied half a push, or if it is
// atomic, after so many pushes.
type stockGit struct {
	t      *testing.T
	root   string
	atomic bool
	done   func()

	mu         sync.Mutex
	pushesLeft int
}

func (s *stockGit) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	s.mu.Lock()
	defer s.mu.Unlock()
	path := gitPath.FindStringSubmatch(r.URL.Path)
	if _, err := os.Stat(s.root + path[1]); err != nil {
		if _, err := client.InitBare(context.Background(), s.root+path[1]); err != nil {
			s.t.Error(err)
		}
	}
	if path[2] == "/git-receive-pack" && s.atomic {
		s.pushesLeft--
		if s.pushesLeft == 0 {
			s.done()
		}
		body = bytes.Replace(body, []byte(" quiet object-format="+wire.ObjectFormat+" agent=git/"), []byte(" atomic object-format="+wire.ObjectFormat+" agent=git"), 1)
	}
	r.URL.Path, r.Body, r.ContentLength, r.TransferEncoding = path[1]+path[2], io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
	git, _ := exec.LookPath("git")
	env := append(client.GitEnv("http.receivepack=true", "uploadpack.allowAnySHA1InWant=true", "core.fsync=none"), "GIT_PROJECT_ROOT="+s.root, "GIT_HTTP_EXPORT_ALL=1")
	answer := httptest.NewRecorder()
	(&cgi.Handler{Path: git, Args: []string{"http-backend"}, Env: env, Stderr: io.Discard}).ServeHTTP(answer, r)
	if text := answer.Body.String(); strings.Contains(text, "ok refs/") && strings.Contains(text, "ng refs/") {
		s.done()
	}
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	_, _ = answer.Body.WriteTo(w)
}

func recordStockGit(t *testing.T, atomic bool) []*history.Event {
	ctx, done := context.WithCancel(t.Context())
	defer done()
	server := httptest.NewServer(&stockGit{t: t, root: t.TempDir(), atomic: atomic, done: done, pushesLeft: 200})
	defer server.Close()
	path := filepath.Join(t.TempDir(), "history")
	out, err := history.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	recorder := New(Config{URLs: []string{server.URL}, Name: "test", Seed: 1, Repos: []string{"o/r"}, Teams: 3, Retain: time.Second, OneRace: true}, out)
	recorder.Run(ctx)
	if err := recorder.Audit([]*history.Event{{Repo: "o/r"}}); err != nil {
		t.Error(err)
	}
	if err := out.Close(); err != nil {
		t.Fatal(err)
	}
	events, err := history.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	return events
}

func brokenRules(t *testing.T, events []*history.Event) []check.Rule {
	report := check.Run(events, check.Options{Retain: time.Hour, MaxWait: time.Hour})
	t.Log(report)
	broken := map[check.Rule]bool{}
	for _, v := range report.Violations {
		broken[v.Rule] = true
	}
	return slices.Sorted(maps.Keys(broken))
}

func TestAtomicStockGitPassesButForServingRefusedCommits(t *testing.T) {
	t.Parallel()
	events := slices.DeleteFunc(recordStockGit(t, true), func(e *history.Event) bool { return strings.HasPrefix(e.How, "refused") })
	if broken := brokenRules(t, events); broken != nil {
		t.Errorf("it broke %v", broken)
	}
}

func TestStockGitIsCaughtApplyingHalfAPush(t *testing.T) {
	t.Parallel()
	broken := brokenRules(t, recordStockGit(t, false))
	if !slices.Contains(broken, check.WellFormed) {
		t.Errorf("it broke only %v", broken)
	}
}
