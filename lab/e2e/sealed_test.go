package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A watched cluster has a repository acme/web, and a proxy that keeps the POST of a push.
type watched struct {
	*cluster
	r *repo
	// origin is the URL that Git is given, with no path and no token.
	origin string
	posted chan func() (path string, body []byte)
	// home has the files of Git's credentials.
	home string
	// asks has the proxy itself answer a request that has no token.
	asks atomic.Bool
}

func watch(t *testing.T, c *cluster, r *repo) *watched {
	w := &watched{cluster: c, r: r, posted: make(chan func() (string, []byte), 1), home: t.TempDir()}
	server, _ := url.Parse(c.Servers[0].URL)
	next := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(server)
		r.Out.Host = r.In.Host
		r.SetXForwarded()
	}}
	proxy := httptest.NewServer(fullDuplex(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		if w.asks.Load() && r.Header.Get("Authorization") == "" {
			answer.Header().Set("WWW-Authenticate", `Basic realm="proxy"`)
			answer.WriteHeader(http.StatusUnauthorized)
			return
		}
		if r.Method == http.MethodPost {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			path := r.URL.RequestURI()
			w.posted <- func() (string, []byte) { return path, body }
		}
		next.ServeHTTP(answer, r)
	})))
	t.Cleanup(proxy.Close)
	w.origin = proxy.URL
	return w
}

// normalise puts a proxy in front that undoes escapes and merges slashes. Like some, it refuses a slash that is escaped.
func (w *watched) normalise(t *testing.T) {
	next, _ := url.Parse(w.origin)
	forward := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(next)
		r.Out.Host = r.In.Host
		r.Out.URL.Path, r.Out.URL.RawPath = path.Clean(r.In.URL.Path), ""
	}}
	proxy := httptest.NewServer(fullDuplex(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(strings.ToLower(r.RequestURI), "%2f") {
			http.NotFound(w, r)
			return
		}
		forward.ServeHTTP(w, r)
	})))
	t.Cleanup(proxy.Close)
	w.origin = proxy.URL
}

// rewrite puts a proxy in front that changes each request.
func (w *watched) rewrite(t *testing.T, change func(*httputil.ProxyRequest)) {
	next, _ := url.Parse(w.origin)
	proxy := httptest.NewServer(fullDuplex(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(next)
		r.Out.Host = r.In.Host
		change(r)
	}}))
	t.Cleanup(proxy.Close)
	w.origin = proxy.URL
}

func (w *watched) write(t *testing.T, name, text string) string {
	file := filepath.Join(w.home, name)
	if err := os.WriteFile(file, []byte(text), 0o700); err != nil { //nolint:gosec // Some are scripts.
		t.Fatal(err)
	}
	return file
}

// store returns the setting of a helper that has the token for a URL.
func (w *watched) store(t *testing.T, remote string) string {
	return "helper=store --file=" + w.write(t, "store", testcluster.WithToken(remote, w.Token)+"\n")
}

// deletesOnce has Git delete a branch, makes that again, and sends a copy of Git's POST. It fails if that applies.
func (w *watched) deletesOnce(t *testing.T, remote string, settings ...string) error {
	t.Helper()
	const branch = "refs/heads/agent/4/x"
	direct := w.Servers[0].Remote("acme/web")
	w.r.Git("push", direct, "main:"+branch)
	var args []string
	for _, setting := range settings {
		args = append(args, "-c", setting)
	}
	if _, err := w.r.Try(nil, append(args, "push", remote, ":"+branch)...); err != nil {
		return err
	}
	checkRef(t, w.r, direct, branch, "")
	w.r.Git("push", direct, "main:"+branch)
	path, body := (<-w.posted)()
	answer := postAgain(w.cluster, 1, path, body)
	if w.r.Listed(direct)[branch] == "" || !strings.Contains(answer, saysCopy) {
		return fmt.Errorf("a copy of the POST to %s was not taken for one: %q", path, answer)
	}
	return nil
}

func TestPushAppliesOnceHoweverGitGetsItsToken(t *testing.T) {
	c := start(t, config{Servers: 2})
	r := seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	for _, view := range []string{"", "/", "/active", "/only/agent/4", "/only/agent/4/*", "/only/agent/4%2F"} {
		for _, way := range []string{"URL", "header", "helper", "helper for the URL", "user and helper", "askpass", "netrc"} {
			t.Run(way+view, func(t *testing.T) {
				w := watch(t, c, r)
				remote := w.origin + "/acme/web.git" + view
				helper := w.store(t, w.origin)
				settings := []string{"credential." + helper}
				switch way {
				case "URL":
					remote, settings = testcluster.WithToken(remote, c.Token), nil
				case "header":
					settings = []string{"http." + w.origin + "/acme/web.git.extraHeader=Authorization: Bearer " + c.Token}
				case "helper for the URL":
					settings = []string{"credential." + w.origin + "/acme/web.git." + helper}
				case "user and helper":
					remote = strings.Replace(testcluster.WithToken(remote, "none"), ":none@", "@", 1)
				case "askpass":
					settings = []string{"core.askPass=" + w.write(t, "ask", "#!/bin/sh\necho "+c.Token+"\n")}
				case "netrc":
					w.write(t, ".netrc", "machine 127.0.0.1 login x password "+c.Token+"\n")
					settings = nil
				}
				r.Env = append(r.Env, "HOME="+w.home)
				if err := w.deletesOnce(t, remote, settings...); err != nil {
					t.Fatal(err)
				}
				if stored, _ := os.ReadFile(filepath.Join(w.home, "store")); strings.Count(string(stored), "\n") != 1 {
					t.Errorf("the helper has %q; want one entry", stored)
				}
			})
		}
	}
}

func TestPushWithAHelperAppliesOnceBehindProxies(t *testing.T) {
	c := start(t, config{Servers: 2})
	r := seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	for _, program := range []string{"nginx", "haproxy", "normalising"} {
		t.Run(program, func(t *testing.T) {
			w := watch(t, c, r)
			if address := strings.TrimPrefix(w.origin, "http://"); program != "normalising" {
				w.origin = "http://" + runBalancer(t, program, address, address)
				remote := w.origin + "/acme/web.git"
				if err := errors.Join(
					w.deletesOnce(t, remote, "credential."+w.store(t, w.origin)),
					w.deletesOnce(t, remote+"/only/agent/4%2F", "credential."+w.store(t, w.origin)),
				); err != nil {
					t.Fatal(err)
				}
				return
			}
			w.normalise(t)
			remote := w.origin + "/acme/web.git"
			if err := w.deletesOnce(t, remote, "credential."+w.store(t, w.origin)); err != nil {
				t.Fatal(err)
			}
			r.Git("-c", "credential."+w.store(t, w.origin), "push", remote+"/only/agent", "main:agent/new")
			<-w.posted
			for _, view := range []string{"/only/agent", "/only/agent/4/*"} {
				if err := errors.Join(
					w.deletesOnce(t, remote+view, "credential."+w.store(t, w.origin)),
					w.deletesOnce(t, remote+view, "credential."+remote+"."+w.store(t, w.origin)),
				); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestPushWithAHelperAppliesOnceBehindAProxyThatAsksForTheToken(t *testing.T) {
	c := start(t, config{Servers: 2})
	w := watch(t, c, seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"}))
	w.asks.Store(true)
	remote := w.origin + "/acme/web.git"
	if err := w.deletesOnce(t, testcluster.WithToken(remote, c.Token)); err != nil {
		t.Fatal(err)
	}

	// Git keeps no redirect that follows the proxy's own 401, so these pushes have no position.
	direct, push := c.Servers[0].Remote("acme/web"), []string{"-c", "credential." + w.store(t, w.origin), "push", remote}
	meant := func(refspec string) {
		said := w.r.Fails("push again", append(push, refspec)...)
		<-w.posted
		w.r.Git(append(push, refspec, "-o", regexp.MustCompile(`-o (kedge-since=[-\w]+)`).FindStringSubmatch(said)[1])...)
	}
	w.r.Git(append(push, "main:topic")...)
	path, body := (<-w.posted)()
	checkSays(t, postAgain(c, 1, path, body), saysCopy)
	w.r.Git(append(push, ":topic")...)
	path, body = (<-w.posted)()
	meant("main:topic")
	checkSays(t, postAgain(c, 1, path, body), "ng refs/heads/topic this could be a late copy")
	checkRef(t, w.r, direct, "refs/heads/topic", "main")

	path, body = (<-w.posted)()
	w.r.Git("push", direct, ":topic")
	checkSays(t, postAgain(c, 1, path, body), saysCopy)
	checkRef(t, w.r, direct, "refs/heads/topic", "")

	w.r.Commit(files{"f": "2"})
	w.r.Git(append(push, forMain)...)
	path, body = (<-w.posted)()
	w.r.Git("push", "--force", direct, "main~:main")
	checkSays(t, postAgain(c, 1, path, body), "ng refs/for/main this could be a late copy")
	checkRef(t, w.r, direct, "refs/heads/main", "main~")

	c.Servers[0].Do(http.MethodDelete, "/api/v1/repos/acme/web", c.Token, nil)
	meant("main")
	checkSame(t, c, w.r, direct)
}

// A redirect changes the path by which Git asks for its token, so behind a proxy tokens are told apart by the user's name.
func TestEachRepositoryCanHaveItsOwnTokenInAHelper(t *testing.T) {
	c := start(t, config{Servers: 2, Flags: []string{"--own-connections"}})
	r := seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	for _, view := range []string{"", "/active", "/only/agent"} {
		w := watch(t, c, r)
		w.normalise(t)
		helper := "helper=store --file=" + w.write(t, "store", strings.Replace(w.origin+"\n", "//", "//other:wrong@", 1)+strings.Replace(w.origin+"\n", "//", "//web:"+c.Token+"@", 1))
		if err := w.deletesOnce(t, w.origin+"/acme/web.git"+view, "credential."+helper, "credential."+w.origin+"/acme/web.git.username=web"); err != nil {
			t.Fatal(err)
		}
		direct := c.Servers[0].URL + "/acme/web.git" + view
		checkRef(t, r, c.Servers[1].Remote("acme/web"), "refs/heads/agent/4/x", "main")
		r.Git("-c", "credential."+w.store(t, direct), "-c", "credential.useHttpPath=true", "push", direct, ":agent/4/x")
		checkRef(t, r, c.Servers[1].Remote("acme/web"), "refs/heads/agent/4/x", "")
	}
}

func TestStaleTokenGivesWayToAGoodOne(t *testing.T) {
	c := start(t, config{Servers: 2})
	r := seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	t.Run("in a helper", func(t *testing.T) {
		w := watch(t, c, r)
		remote := w.origin + "/acme/web.git"
		helper := "credential.helper=store --file=" + w.write(t, "store", testcluster.WithToken(w.origin, "stale")+"\n")
		r.Fails("Authentication failed", "-c", helper, "push", remote, "main")
		ask := "core.askPass=" + w.write(t, "ask", "#!/bin/sh\necho "+c.Token+"\n")
		if err := errors.Join(
			w.deletesOnce(t, remote, helper, ask), w.deletesOnce(t, remote, helper),
		); err != nil {
			t.Fatal(err)
		}
	})
	t.Run("in a helper, behind a proxy that misnames the host", func(t *testing.T) {
		w := watch(t, c, r)
		w.rewrite(t, func(r *httputil.ProxyRequest) { r.Out.Host = "127.0.0.1:1" })
		remote := w.origin + "/acme/web.git"
		helper := "credential.helper=store --file=" + w.write(t, "store", testcluster.WithToken(w.origin, "stale")+"\n")
		r.Fails("Authentication failed", "-c", helper, "push", remote, "main")
		if err := w.deletesOnce(t, remote, helper, "core.askPass="+w.write(t, "ask", "#!/bin/sh\necho "+c.Token+"\n")); err != nil {
			t.Fatal(err)
		}
	})
	t.Run("in .netrc", func(t *testing.T) {
		w := watch(t, c, r)
		w.write(t, ".netrc", "machine 127.0.0.1 login former password stale\n")
		r.Env = append(r.Env, "HOME="+w.home)
		remote, helper := w.origin+"/acme/web.git", "credential."+w.store(t, w.origin)
		// The helper has only another user's token.
		former := strings.Replace(remote, "//", "//former@", 1)
		// With a recent curl, Git asks for anyone's after a refusal, even where there is no redirect. So nothing is hidden from it.
		if _, err := r.Try(nil, "-c", helper, "push", former+"/~", "main"); err == nil {
			if err := w.deletesOnce(t, remote, helper); err != nil {
				t.Error(err)
			}
			return
		}
		if _, err := r.Try(nil, "-c", helper, "push", former, "main"); err == nil {
			t.Error("a push in one user's name was made with another's token")
		}
		r.Git("-c", helper, "push", remote+"/~", "main")
		err, says := w.deletesOnce(t, remote, helper), "Authentication failed"
		if err != nil && strings.Contains(err.Error(), "error: 403") { // Git is one that would erase the token.
			says = "the token that .netrc has for this host was refused"
		}
		knownbug.ShowsAs(t, "stale-netrc-hides-a-token", err, says)
	})
}

// The position that is sealed must be the present one, and not one of a moment ago.
func TestNothingBeforeAPushWithAHelperCountsAgainstIt(t *testing.T) {
	c := start(t, config{Servers: 1})
	s := c.Servers[0]
	r := c.Init(t)
	r.Commit(files{"f": "1"})
	s.Do(http.MethodPut, "/api/v1/repos/acme/web", c.Token, nil)
	helper := fmt.Sprintf(`credential.helper=!f() { echo username=x && echo password=%s; }; f`, c.Token)
	for range 3 {
		s.Do(http.MethodDelete, "/api/v1/repos/acme/web", c.Token, nil)
		for _, refspec := range []string{"main", "main:x", ":x", "main:x"} {
			r.Git("-c", helper, "push", s.URL+"/acme/web.git", refspec)
		}
	}
}

func TestRedirectWithNoTokenHintsAtNothing(t *testing.T) {
	c := start(t, config{Servers: 1})
	s := c.Servers[0]
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	r.Git("push", s.Remote("acme/old"), "main")
	s.Do(http.MethodDelete, "/api/v1/repos/acme/old", c.Token, nil)
	seen := map[string]bool{}
	for view, shape := range map[string]string{"": `/~[0-9a-f]{32}`, "/only/agent": `/only/agent/~[0-9a-f]{32}`} {
		for _, name := range []string{"web", "web", "old", "new"} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+"/acme/"+name+".git"+view+"/info/refs?service=git-receive-pack", nil)
			request.Header.Set("User-Agent", "git/2.39.5")
			client := *c.Client()
			client.CheckRedirect = nil
			response, err := client.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			last := response.Request.URL.EscapedPath()
			if response.StatusCode != http.StatusUnauthorized || seen[last] || !regexp.MustCompile(`\.git/?`+shape+`/info/refs$`).MatchString(last) {
				t.Errorf("got %d at %s; want 401 at a new URL of the usual shape", response.StatusCode, last)
			}
			seen[last] = true
		}
	}
}

func TestPushWhoseSealIsLostAppliesOnce(t *testing.T) {
	c := start(t, config{Servers: 2})
	direct := c.Servers[0].Remote("acme/web")
	r := seed(t, c, direct, files{"f": "1"})
	r.Git("push", direct, "main:agent/x")
	w := watch(t, c, r)
	r.Git("push", testcluster.WithToken(w.origin, c.Token)+"/acme/web.git", ":agent/x")
	_, body := (<-w.posted)()
	r.Git("push", direct, "main:agent/x", "main:agent/y")
	lost := "/acme/web.git/only/agent/~" + strings.Repeat("0", 32) + "/git-receive-pack"
	checkSays(t, postAgain(c, 1, lost, body), "changed back")
	checkSays(t, postAgain(c, 1, lost, bytes.Replace(body, []byte("agent/x"), []byte("agent/y"), 1)), "ok refs/heads/agent/y")
}

func TestDamagedReadBeforeTheTokenRefusesNoRef(t *testing.T) {
	c := start(t, config{Servers: 1})
	s, store := c.Servers[0], buckettest.Open(t, c.Bucket, "test")
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	r.Git("push", s.Remote("acme/web"), "main:x")
	r.Git("push", s.Remote("acme/web"), ":x")
	s.Stop()
	s.Start()
	indexes, err := bucket.ListAll(t.Context(), store, wal.IndexPrefix+"acme/")
	if err != nil || len(indexes) != 1 {
		t.Fatalf("got %v, %v; want one index", indexes, err)
	}
	// flip damages the index, or mends it.
	flip := func() {
		data, info, err := store.Get(t.Context(), indexes[0].Key, "")
		if err == nil {
			data[len(data)-1] ^= 1
			_, err = store.Swap(t.Context(), indexes[0].Key, info.Version, data)
		}
		if err != nil {
			t.Error(err)
		}
	}
	var mended atomic.Bool
	w := watch(t, c, r)
	w.rewrite(t, func(r *httputil.ProxyRequest) {
		if r.In.Header.Get("Authorization") != "" && !mended.Swap(true) {
			flip()
		}
	})
	flip()
	push := []string{"-c", "credential." + w.store(t, w.origin), "push", w.origin + "/acme/web.git", "main:x"}
	r.Fails("error: 503", push...)
	r.Git(push...)
}

func TestPushPassesAProxyThatRefusesOnlyEscapedSlashes(t *testing.T) {
	c := start(t, config{Servers: 1})
	r := seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	next, _ := url.Parse(c.Servers[0].URL)
	forward := httputil.NewSingleHostReverseProxy(next)
	proxy := httptest.NewServer(fullDuplex(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(strings.ToLower(r.RequestURI), "%2f") {
			http.NotFound(w, r)
			return
		}
		forward.ServeHTTP(w, r)
	})))
	defer proxy.Close()
	remote := testcluster.WithToken(proxy.URL+"/acme/web.git", c.Token)
	r.Git("push", remote+"/~", "main:direct")
	r.Git("push", remote+"/only/agent", "main:agent/a")
	r.Git("push", remote, "main:plain")
	checkRef(t, r, c.Servers[0].Remote("acme/web"), "refs/heads/plain", "main")
}
