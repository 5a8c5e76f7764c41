package admin_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

// proxied returns a way through a proxy. It calls change for each request that is neither a read nor a consent, and answers 502 if that gives no status.
func proxied(t *testing.T, c *testcluster.Cluster, change func(send func() (int, string)) (int, string)) way {
	target, _ := url.Parse(c.Servers[0].URL)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || strings.HasSuffix(r.URL.Path, "/git-upload-pack") || strings.Contains(r.URL.Path, "/lfs/") ||
			strings.HasSuffix(r.URL.Path, "/consent") {
			fullDuplex(httputil.NewSingleHostReverseProxy(target)).ServeHTTP(w, r)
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

// A restoreScene is a repository, and a backup of its first commit.
type restoreScene struct {
	*testing.T
	c              *testcluster.Cluster
	work           *testcluster.Repo
	remote, backup string
	changes        atomic.Int64
	// proxy is the last that through has started.
	proxy *httptest.Server
}

func newRestoreScene(t *testing.T) *restoreScene {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s := &restoreScene{T: t, c: c, work: c.Init(t), remote: c.Servers[0].Remote("acme/web"), backup: t.TempDir()}
	s.push()
	viaServer(t, c).run("export", "acme/web", s.backup)
	return s
}

func (s *restoreScene) push() {
	s.work.Commit(map[string]string{"a": fmt.Sprint(s.changes.Add(1))})
	s.work.Git("push", s.remote, "main")
}

func (s *restoreScene) commit() {
	body := fmt.Sprintf(`{"branch": "b%d", "message": "m", "files": [{"path": "b", "content": "x"}]}`, s.changes.Add(1))
	if status, answer := s.c.Servers[0].Do(http.MethodPost, "/api/v1/repos/acme/web/commits", s.c.Token, strings.NewReader(body)); status >= 300 {
		s.Error(answer)
	}
}

// through returns a way through a proxy that calls put for a restore, and consent for each consent that names a position.
func (s *restoreScene) through(put, consent func(send func() (int, string)) (int, string)) way {
	target, _ := url.Parse(s.c.Servers[0].URL)
	s.proxy = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handle := put
		if r.Method == http.MethodPost && r.URL.Query().Has("since") {
			handle = consent
		} else if r.Method != http.MethodPut {
			fullDuplex(httputil.NewSingleHostReverseProxy(target)).ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		status, answer := handle(func() (int, string) {
			again, answer := httptest.NewRequestWithContext(s.Context(), r.Method, r.URL.RequestURI(), bytes.NewReader(body)), httptest.NewRecorder()
			again.Header.Set("Authorization", "Bearer "+s.c.Token)
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(answer, again)
			return answer.Code, answer.Body.String()
		})
		http.Error(w, answer, status)
	}))
	s.Cleanup(s.proxy.Close)
	return way{s.T, s.c, []string{"--server", s.proxy.URL, "--token", s.c.Token, "--work-dir", s.TempDir()}}
}

func pass(send func() (int, string)) (int, string) { return send() }

func TestRepositoryThatNeverRestsCanBeRestored(t *testing.T) {
	s := newRestoreScene(t)
	proxied(t, s.c, func(send func() (int, string)) (int, string) {
		s.commit()
		return send()
	}).run("import", "--replace", "acme/web", s.backup, "--work-dir", t.TempDir())
	checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.backup))

	// A commit overtakes every consent, unless it is held back. None may fail.
	var commits sync.WaitGroup
	defer func() {
		s.proxy.Close()
		commits.Wait()
	}()
	s.through(pass, func(send func() (int, string)) (int, string) {
		landed := make(chan struct{})
		commits.Go(func() {
			defer close(landed)
			s.commit()
		})
		select {
		case <-landed:
		case <-time.After(500 * time.Millisecond):
		}
		return send()
	}).run(replacing(t, s.c, s.backup)...)
}

// A proxy hides the client's close, and delivers the restore late, or its consent.
func TestLateRestoreUndoesNoPush(t *testing.T) {
	s := newRestoreScene(t)
	held, ended := make(chan func() (int, string), 1), make(chan int, 2)
	hold := func(send func() (int, string)) (int, string) {
		select {
		case held <- send:
		default:
		}
		return http.StatusBadGateway, "no upstream"
	}
	start := func(send func() (int, string)) {
		go func() {
			status, _ := send()
			ended <- status
		}()
	}
	checkRefused := func() {
		t.Helper()
		if status := <-ended; status != http.StatusConflict {
			t.Fatalf("a restore that was given up ends with %d", status)
		}
	}

	// The first consent is held, and the client then gives up.
	asked := make(chan struct{})
	tell := sync.OnceFunc(func() { close(asked) })
	s.through(func(send func() (int, string)) (int, string) {
		start(send)
		<-asked
		return http.StatusBadGateway, "no upstream"
	}, func(send func() (int, string)) (int, string) {
		defer tell()
		return hold(send)
	}).fails("may or may not have been made", "import", "--replace", "acme/web", s.backup)
	s.push()
	if status, answer := (<-held)(); status != http.StatusOK || !strings.Contains(answer, `"asked":true`) {
		t.Fatalf("the restore should need more than the late consent: %d %s", status, answer)
	}
	s.push() // It waits for the pause to lapse.
	checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.work.Dir))

	// The restore itself is held. Once it is ready it takes the place of the first.
	late := make(chan func() (int, string), 1)
	s.through(func(send func() (int, string)) (int, string) {
		late <- send
		return http.StatusBadGateway, "no upstream"
	}, pass).fails("no ref was changed", "import", "--replace", "acme/web", s.backup)
	s.push()
	start(<-late)
	checkRefused()
	s.push()
	checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.work.Dir))

	// It gains nothing from the consent to another.
	viaServer(t, s.c).run("import", "--replace", "acme/web", s.backup)
	checkRefused()
}

func TestLateRestoreWithAPositionAndNoTicketUndoesNoPush(t *testing.T) {
	s := newRestoreScene(t)
	const path = "/api/v1/repos/acme/web/bundle"
	_, bundle := s.c.Servers[0].Do(http.MethodGet, path, s.c.Token, nil)
	s.push()
	status, answer := s.c.Servers[0].Do(http.MethodPut, path+"?since=1", s.c.Token, strings.NewReader(bundle))
	if status != http.StatusConflict || !strings.Contains(answer, `"moved"`) {
		t.Errorf("got %d %s; want it to be refused as overtaken", status, answer)
	}
	checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.work.Dir))
}

// A proxy sends the restore twice, and passes on the refusal of the second.
func TestReplaceNeverDeniesARestoreThatWasMade(t *testing.T) {
	s := newRestoreScene(t)
	for status, code := range map[int]string{401: "unauthenticated", 403: "over_limit", 404: "not_found", 429: "rate_limited"} {
		s.push()
		s.through(func(send func() (int, string)) (int, string) {
			send()
			return status, fmt.Sprintf(`{"error": {"status": %d, "code": %q, "message": "refused"}}`, status, code)
		}, pass).fails("may or may not have been made", replacing(t, s.c, s.backup)...)
		checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.backup))
	}
}

func TestInterruptedReplaceDoesNotAdviseARepeat(t *testing.T) {
	s := newRestoreScene(t)
	made, over := make(chan struct{}), make(chan struct{})
	defer close(over)
	command := s.through(func(send func() (int, string)) (int, string) {
		send()
		close(made)
		<-over
		return http.StatusBadGateway, "no upstream"
	}, pass).command("import", "--replace", "acme/web", s.backup)
	var said bytes.Buffer
	command.Stderr = &said
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	<-made
	_ = command.Process.Signal(os.Interrupt)
	if err := command.Wait(); err == nil || !strings.Contains(said.String(), "may or may not have been made") {
		t.Errorf("it ends with %v, and says: %s", err, &said)
	}
}

func TestRepeatedSettingsAreNotDenied(t *testing.T) {
	s := newRestoreScene(t)
	proxied(t, s.c, func(send func() (int, string)) (int, string) {
		send()
		return send()
	}).fails("perhaps by a copy of it", "repo", "set", "acme/web", "list_all_on_push=true")
}

// A proxy sends each change twice, and passes on the refusal of the second. That is true of the second, and the change is made once.
func TestCommandThatIsSentTwiceAppliesOnce(t *testing.T) {
	s := newRestoreScene(t)
	s.push()
	s.work.Git("push", "--force", s.remote, "main~:main")
	target, _ := url.Parse(s.c.Servers[0].URL)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		for _, answer := range []http.ResponseWriter{httptest.NewRecorder(), w} {
			r.Body = io.NopCloser(bytes.NewReader(body))
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(answer, r)
		}
	}))
	defer proxy.Close()
	direct, twice := viaServer(t, s.c), way{t, s.c, []string{"--server", proxy.URL, "--token", s.c.Token}}
	twice.fails("exists", "repo", "create", "acme/new")
	twice.fails("exists", "repo", "fork", "acme/web", "acme/fork")
	twice.fails("deleted", "repo", "delete", "acme/fork")
	twice.fails("exists", "repo", "undelete", "acme/fork")
	twice.fails("expected value", "repo", "restore", "acme/web", "main")
	checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.work.Dir))
	direct.run("repo", "show", "acme/fork")

	direct.run("limits", "owner:ann", "repositories=1")
	direct.run("repo", "create", "ann/first")
	direct.fails("(see kedge limits)", "repo", "create", "ann/second")
}

// The push arrives, and the command is interrupted or its connection breaks before the answer.
func TestUnansweredRestoreOfARefSaysHowToRepeatIt(t *testing.T) {
	s := newRestoreScene(t)
	s.push()
	target, _ := url.Parse(s.c.Servers[0].URL)
	for _, interrupts := range []bool{true, false} {
		s.work.Git("push", "--force", s.remote, "main~:main")
		pushed := make(chan struct{}, 1)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
				return
			}
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(httptest.NewRecorder(), r)
			pushed <- struct{}{}
			if interrupts {
				<-r.Context().Done()
			}
			panic(http.ErrAbortHandler)
		}))
		defer proxy.Close()
		var said strings.Builder
		run := way{t, s.c, []string{"--server", proxy.URL, "--token", s.c.Token}}.command("repo", "restore", "acme/web", "main")
		run.Stderr = &said
		if err := run.Start(); err != nil {
			t.Fatal(err)
		}
		<-pushed
		if interrupts {
			_ = run.Process.Signal(os.Interrupt) // Wait shows what came of it.
		}
		err := run.Wait()
		if err == nil || !regexp.MustCompile(`run (it )?again`).MatchString(said.String()) {
			t.Fatalf("it ended with %v, and said %q; want the advice to repeat it", err, &said)
		}
		viaServer(t, s.c).run("repo", "restore", "acme/web", "main")
		checkListed(t, s.work.Listed(s.remote), s.work.Listed(s.work.Dir))
	}
}
