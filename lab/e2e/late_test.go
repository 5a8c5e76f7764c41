package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// beforePost returns a remote through a proxy, which calls do with the path and the body of each push before it passes that on.
func beforePost(t *testing.T, c *cluster, name string, do func(path string, body []byte)) string {
	server, _ := url.Parse(c.Servers[0].URL)
	next := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(server) }}
	proxy := httptest.NewServer(fullDuplex(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/git-receive-pack") {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			do(r.URL.EscapedPath(), body)
		}
		next.ServeHTTP(w, r)
	})))
	t.Cleanup(proxy.Close)
	return testcluster.WithToken(proxy.URL+"/"+name+".git", c.Token)
}

// postAgain sends a push, and returns as much of the answer as comes.
func postAgain(c *cluster, server int, path string, body []byte) string {
	request, _ := http.NewRequest(http.MethodPost, c.Servers[server].URL+path, bytes.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + c.Token}, "Content-Type": {pushType}, "User-Agent": {"git/2.39.5"}}
	response, err := c.Client().Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return string(answer)
}

// seal matches the seal in a push's URL.
var seal = regexp.MustCompile(`/~[0-9a-f]{32}/`)

// ofRival returns the path to which another client would post, had it listed just now.
func ofRival(t *testing.T, c *cluster, path string) string {
	listing := strings.TrimSuffix(seal.ReplaceAllString(path, "/"), "git-receive-pack") + "info/refs?service=git-receive-pack"
	request, _ := http.NewRequest(http.MethodGet, c.Servers[0].URL+listing, nil)
	request.Header.Set("User-Agent", "git/2.39.5")
	response, err := c.Client().Do(request)
	if err != nil {
		t.Error(err)
		return path
	}
	response.Body.Close()
	return seal.ReplaceAllString(path, seal.FindString(response.Header.Get("Location")))
}

const saysCopy = "may have been sent twice"

func TestPushThatGitPostedTwiceAppliesOnce(t *testing.T) {
	c := start(t, config{Servers: 2})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote, "main:release")
	again := make(chan func(), 1)
	r.Git("push", beforePost(t, c, "acme/web", func(path string, body []byte) {
		again <- func() {
			checkSays(t, postAgain(c, 1, path, body), saysCopy)
			checkSays(t, postAgain(c, 1, seal.ReplaceAllString(path, "/~2/"), body), "ng refs/heads/release")
		}
	}), ":release")
	r.Git("push", remote, "main:release")
	(<-again)()
	checkRef(t, r, remote, "refs/heads/release", "main")
}

// A proxy sends a push twice, and passes on the second answer. A rival sends the same body, under a label of its own.
func TestGitIsNotToldThatAPushWhichWasMadeIsRefused(t *testing.T) {
	c := start(t, config{Servers: 2})
	for name, args := range map[string][]string{
		"move": {"main"}, "create": {"main:new"}, "delete": {":old"}, "land": {"-o", "old=OLD", forMain},
	} {
		for _, first := range []string{"copy", "rival"} {
			t.Run(name+"/"+first, func(t *testing.T) {
				repository := "acme/" + name + "-" + first
				remote := c.Servers[0].Remote(repository)
				r := seed(t, c, remote, files{"f": "1"})
				r.Git("push", remote, "main:old")
				command := strings.Replace(strings.Join(args, " "), "OLD", r.Git("rev-parse", "main"), 1)
				r.Commit(files{"f": "2"})
				proxy := beforePost(t, c, repository, func(path string, body []byte) {
					if first == "rival" {
						path = ofRival(t, c, path)
					}
					checkSays(t, postAgain(c, 1, path, body), "ok refs/")
				})
				said := r.Fails(map[string]string{"copy": saysCopy, "rival": "expected value"}[first], strings.Fields("push "+proxy+" "+command)...)
				if strings.Contains(said, "[remote rejected]") != (first == "rival") {
					t.Errorf("after a %s, Git says %s", first, said)
				}
			})
		}
	}
}

// refusedPost returns the POST of a push to acme/web, which Git must call rejected.
func refusedPost(t *testing.T, c *cluster, r *repo, refspec string) (path string, body []byte) {
	posted := make(chan func() (string, []byte), 1)
	r.Fails("[remote rejected]", "push", beforePost(t, c, "acme/web", func(path string, body []byte) {
		posted <- func() (string, []byte) { return path, body }
	}), refspec)
	return (<-posted)()
}

// A proxy passes on the first answer, which is a refusal. The other copy arrives once the cause of that has passed.
func TestCopyOfARefusedPushDoesNotApply(t *testing.T) {
	c := start(t, config{Servers: 2})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote, "main:topic")
	path, body := refusedPost(t, c, r, "main:topic/one")
	r.Git("push", remote, ":topic")
	checkSays(t, postAgain(c, 1, path, body), "ng refs/heads/topic/one")
	checkRef(t, r, remote, "refs/heads/topic/one", "")

	// A new push is no copy, even at the URL from Git's warning.
	r.Git("push", testcluster.WithToken(c.Servers[0].URL+strings.TrimSuffix(path, "/git-receive-pack"), c.Token), "main:topic/one")
}

// Two clients have kept the URL from Git's warning, and both list before either has pushed.
func TestSecondPushAtALabelledURLIsNoCopy(t *testing.T) {
	c := start(t, config{Servers: 1})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", beforePost(t, c, "acme/web", func(path string, body []byte) {
		checkSays(t, postAgain(c, 0, path, bytes.Replace(body, []byte("heads/two"), []byte("heads/one"), 1)), "ok refs/heads/one")
	}), "main:two")
	checkRef(t, r, remote, "refs/heads/two", "main")
}

// setLimit changes a limit of the owner acme, on the first server.
func setLimit(t *testing.T, c *cluster, change string) {
	t.Helper()
	if out, err := c.Kedge("limits", "--server", c.Servers[0].URL, "--token", c.Token, "owner:acme", change); err != nil {
		t.Fatal(out, err)
	}
}

// A conflict is found before the log.
func TestCopyOfAPushThatTheLogNeverSawDoesNotApply(t *testing.T) {
	c := start(t, config{Servers: 1})
	remote := c.Servers[0].Remote("acme/web")
	r := c.Init(t)
	r.Commit(files{"f": "1"})
	r.Git("push", remote, "main")
	source := r.Commit(files{"f": "mine"})
	r.Git("reset", "--hard", "main~")
	r.Commit(files{"f": "theirs"})
	r.Git("push", remote, "main")
	var (
		path string
		body []byte
	)
	// A server that stalls for a second leaves its refusal out of the log. That is a known issue, so then a new push is made.
	testcluster.Eventually(t, "a refusal is logged", func() bool {
		begun := time.Now()
		path, body = refusedPost(t, c, r, source.String()+":refs/for/main")
		mayHaveStalled := time.Since(begun) >= time.Second
		listing := strings.TrimSuffix(path, "git-receive-pack") + "info/refs?service=git-receive-pack"
		status, _ := c.Servers[0].Do(http.MethodGet, listing, c.Token, nil, "User-Agent", "git/2.39.5")
		logged := status == http.StatusFound // A label that the log has is redirected to a new one.
		if !logged && !mayHaveStalled {
			t.Fatalf("a prompt refusal was not logged: its listing got %d", status)
		}
		return logged
	})
	r.Commit(files{"f": "1"})
	r.Git("push", remote, "main")
	checkSays(t, postAgain(c, 0, path, body), "ng refs/for/main another copy")
	checkRef(t, r, remote, "refs/heads/main", "main")
	r.Git("push", remote, source.String()+":refs/for/main")
}

func TestCopyThatIsCutShortIsNotRefused(t *testing.T) {
	c := start(t, config{Servers: 1})
	r := seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	cut := make(chan func() string, 1)
	r.Git("push", beforePost(t, c, "acme/web", func(path string, body []byte) {
		cut <- func() string { return postAgain(c, 0, path, body[:bytes.Index(body, []byte("refs/heads/two"))]) }
	}), "main:one", "main:two")
	checkSays(t, (<-cut)(), saysCopy)
}

// Each copy gets an answer that is true of itself, as from stock Git's server.
func TestPushThatIsSentTwiceAppliesOnce(t *testing.T) {
	for resource, seeded := range map[string]string{"repositories": "acme/first", "bytes": "acme/web", "refs": "acme/web"} {
		t.Run("refused for a limit on "+resource, func(t *testing.T) {
			c := start(t, config{Servers: 1})
			r := seed(t, c, c.Servers[0].Remote(seeded), files{"f": "1"})
			setLimit(t, c, resource+"=1")
			path, body := refusedPost(t, c, r, "main:second")
			setLimit(t, c, resource+"=default")
			checkSays(t, postAgain(c, 0, path, body), "ok refs/heads/second")
			remote := c.Servers[0].Remote("acme/web")
			r.Git("push", remote, "main")
			r.Git("push", remote, ":second")
			postAgain(c, 0, path, body)
			if r.Listed(remote)["refs/heads/second"] != "" {
				t.Error("a third copy has applied")
			}
		})
	}
	t.Run("no label without a redirect", func(t *testing.T) {
		c := start(t, config{Servers: 1})
		remote := c.Servers[0].Remote("acme/web")
		r := seed(t, c, remote, files{"f": "1"})
		r.Commit(files{"f": "2"})
		_, err := r.Try(nil, "push", beforePost(t, c, "acme/web", func(path string, body []byte) { postAgain(c, 0, path, body) })+"/~", "main")
		checkRef(t, r, remote, "refs/heads/main", "main")
		checkSays(t, fmt.Sprint(err), "[remote rejected]")
	})
}

// Between the two, Git uploads its LFS objects, which the next repository of the name would lack.
func TestPushIsForTheRepositoryThatGitListed(t *testing.T) {
	c := start(t, config{Servers: 1})
	r := c.Init(t)
	r.Commit(files{"f": "1"})
	for name, methods := range map[string][]string{"acme/deleted": {"PUT", "DELETE"}, "acme/reused": {"PUT", "DELETE", "PUT"}} {
		r.Fails("deleted", "push", beforePost(t, c, name, func(string, []byte) {
			for _, method := range methods {
				c.Servers[0].Do(method, "/api/v1/repos/"+name, c.Token, nil)
			}
		}), "main")
		r.Git("push", c.Servers[0].Remote(name), "main")
	}
}

func TestRedirectOfAPush(t *testing.T) {
	c := start(t, config{Servers: 1})
	s := c.Servers[0]
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})

	asked := filepath.Join(t.TempDir(), "asked")
	helper := fmt.Sprintf(`credential.helper=!f() { [ $1 = get ] && echo >>%s && echo username=x && echo password=%s; }; f`, asked, c.Token)
	r.Commit(files{"f": noise(2 << 20)})
	r.Git("-c", helper, "-c", "credential.useHttpPath=true", "push", s.URL+"/acme/web.git/only/agent", "main")
	if lines, _ := os.ReadFile(asked); len(lines) != 1 {
		t.Errorf("Git asked for its password %d times", len(lines))
	}

	r.Git("-c", "http.followRedirects=false", "push", s.Remote("acme/web")+"/~", "main:direct")
	if status, answer := s.Do(http.MethodPost, "/acme/web.git/~.git/info/lfs/objects/batch", c.Token,
		strings.NewReader(`{"operation": "download", "objects": []}`), "Content-Type", "application/vnd.git-lfs+json"); status != http.StatusOK {
		t.Errorf("LFS at that URL: %d %s", status, answer)
	}

	// The URL in Git's warning may be kept for longer than its repository.
	s.Do(http.MethodDelete, "/api/v1/repos/acme/web", c.Token, nil)
	r.Git("push", s.Remote("acme/web")+"/~1", "main")
	checkSame(t, c, r, s.Remote("acme/web")+"/~1")
}

func TestWhoIsRedirected(t *testing.T) {
	c := start(t, config{Servers: 1})
	s := c.Servers[0]
	const path, end = "/acme/web.git/only/agent", "/~SEAL/info/refs?service=git-receive-pack"
	byName := strings.Replace(s.Address, "127.0.0.1", "localhost", 1)
	for _, test := range []struct{ agent, host, header, want string }{
		{"git/2.39.5", "git.example.com", "", ".." + end},
		{"git/2.55.GIT", s.Address, "", ".." + end},
		{"JGit/6.10.0", s.Address, "", s.URL + path + end},
		{"go-git/5.x", s.Address, "", s.URL + path + end},
		{"git/dulwich/0.21.2", s.Address, "", s.URL + path + end},
		{"git/dulwich/0.21.2", "git.example.com", "X-Forwarded-Proto", "https://git.example.com" + path + end},
		{"git/2.0 (libgit2 1.5.1)", s.Address, "", s.URL + path + end},
		{"git/2.0 (libgit2 1.5.1)", "git.example.com", "X-Forwarded-Proto", path + end},
		{"git/dulwich/0.21.2", byName, "", "http://" + byName + path + end},
		{"git/2.0 (libgit2 1.5.1)", "git.example.com", "", path + end},
		{"go-git/5.x", "git.example.com", "", path + end},
		{"JGit/6.10.0", "git.example.com", "", ""},
		{"JGit/6.10.0", s.Address, "X-Forwarded-For", ""},
		{"git/isomorphic-git@1.27.1", s.Address, "", ""},
	} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+path+"/info/refs?service=git-receive-pack", nil)
		request.Host = test.host
		request.Header = http.Header{"Authorization": {"Bearer " + c.Token}, "User-Agent": {test.agent}}
		if test.header != "" {
			request.Header.Set(test.header, "https")
		}
		response, err := c.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if got := seal.ReplaceAllString(response.Header.Get("Location"), "/~SEAL/"); got != test.want {
			t.Errorf("%v is sent to %q", test, got)
		}
	}
}

// guide returns the block of the operator's guide that has a word in it.
func guide(t *testing.T, word string) string {
	text, _ := os.ReadFile("../../docs/operations.md")
	for _, block := range regexp.MustCompile(`(?m)(^ {4}.*\n)+`).FindAllString(string(text), -1) {
		if strings.Contains(block, word) {
			return block
		}
	}
	t.Fatalf("the guide has no settings with %s", word)
	return ""
}

// runBalancer runs a program with the guide's settings. It uses the second server only if the first fails.
func runBalancer(t *testing.T, program, first, second string) (address string) {
	path := "/usr/sbin/" + program
	installed.Need(t, path)
	dir, address := t.TempDir(), child.FreeAddress()
	file := filepath.Join(dir, "settings")
	args := []string{"-db", "-f", file}
	settings := fmt.Sprintf("global\nmaxconn 100\n%sdefaults\n%sfrontend in\nbind %s\n%sdefault_backend kedge\nbackend kedge\nserver a %s\nserver b %s backup\n",
		guide(t, "tune.bufsize"), guide(t, "retry-on"), address, guide(t, "http-request"), first, second)
	if program == "nginx" {
		args = []string{"-p", dir, "-e", "log", "-c", file}
		settings = fmt.Sprintf(`daemon off; master_process off; pid pid; error_log log; events {}
			http { access_log off; client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
			upstream kedge { server %s max_fails=0; server %s backup; keepalive 8; } server { listen %s; %s } }`, first, second, address, guide(t, "proxy_pass"))
	}
	if err := os.WriteFile(file, []byte(settings), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), path, args...)
	cmd.Stderr = t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	testcluster.Eventually(t, program+" listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return address
}

func TestTheGuidesBalancers(t *testing.T) {
	c := start(t, config{Servers: 1})
	for _, program := range []string{"nginx", "haproxy"} {
		t.Run(program+" carries Git", func(t *testing.T) {
			address := runBalancer(t, program, c.Servers[0].Address, c.Servers[0].Address)
			remote := testcluster.WithToken("http://"+address+"/acme/"+program+".git", c.Token)
			checkSame(t, c, seed(t, c, remote, files{"f": noise(2 << 20)}), remote)
		})

		t.Run(program+" names the client last", func(t *testing.T) {
			echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				fmt.Fprint(w, strings.Join(r.Header.Values("X-Forwarded-For"), ", "))
			}))
			defer echo.Close()
			behind := echo.Listener.Addr().String()
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+runBalancer(t, program, behind, behind), nil)
			request.Header.Set("X-Forwarded-For", "forged")
			response, err := c.Client().Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			named, _ := io.ReadAll(response.Body)
			checkSays(t, string(named), "forged, 127.")
		})

		t.Run(program+" carries Git for the owner peer", func(t *testing.T) {
			address := runBalancer(t, program, c.Servers[0].Address, c.Servers[0].Address)
			remote := testcluster.WithToken("http://"+address+"/peer/"+program+".git", c.Token)
			checkSame(t, c, seed(t, c, remote, files{"f": "1"}), remote)
		})

		t.Run(program+" carries the longest cursor", func(t *testing.T) {
			address := runBalancer(t, program, c.Servers[0].Address, c.Servers[0].Address)
			cursor := strings.Repeat(hashtest.Hex("1")+".", 512*20/hashtest.Hash.Size()+1)
			response, err := http.Get("http://" + address + "/healthz?after=" + cursor) //nolint:noctx // The balancer ends with the test.
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if response.StatusCode != http.StatusOK {
				t.Errorf("got %d, want the server's answer", response.StatusCode)
			}
		})

		t.Run(program+" hides what is not for clients", func(t *testing.T) {
			address := runBalancer(t, program, c.Servers[0].Address, c.Servers[0].Address)
			for _, path := range []string{"/metrics", "/%6detrics", "//metrics", "/peer/x", "/%70eer/x", "/peer%2fx"} {
				response, err := http.Get("http://" + address + path) //nolint:noctx // The balancer ends with the test.
				if err != nil {
					t.Fatal(err)
				}
				response.Body.Close()
				if response.StatusCode != http.StatusNotFound {
					t.Errorf("%s gives %d", path, response.StatusCode)
				}
			}
		})

		t.Run(program+" repeats nothing", func(t *testing.T) {
			var requests atomic.Int64
			dying := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodGet {
					requests.Add(1)
					panic(http.ErrAbortHandler)
				}
			}))
			defer dying.Close()
			address := runBalancer(t, program, dying.Listener.Addr().String(), dying.Listener.Addr().String())
			// Each GET leaves a connection to be used again, on which proxies repeat the most readily.
			for _, method := range []string{"DELETE", "GET", "DELETE", "GET", "PUT"} {
				request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+address+"/api/v1/repos/acme/web", nil)
				request.Close = true
				if response, err := http.DefaultClient.Do(request); err == nil {
					response.Body.Close()
				}
			}
			if requests.Load() != 3 {
				t.Errorf("three changes arrived %d times", requests.Load())
			}
		})

		t.Run(program+" passes a close on", func(t *testing.T) {
			var arrived, closed atomic.Bool
			paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				arrived.Store(true)
				<-r.Context().Done()
				closed.Store(true)
			}))
			t.Cleanup(paused.Close) // After the balancer has ended.
			address := runBalancer(t, program, paused.Listener.Addr().String(), paused.Listener.Addr().String())
			post := beginPost(t, &server{Address: address}, "/acme/web.git/git-receive-pack", c.Token, pushType, 4, []byte("0000"))
			testcluster.Eventually(t, "the request arrives", arrived.Load)
			post.Close()
			testcluster.Eventually(t, "the close arrives", closed.Load)
		})
	}
}

// nginx does not check /readyz, so it meets each server that is restarted.
func TestNginxGoesRoundAStoppedServer(t *testing.T) {
	c := start(t, config{Servers: 1})
	remote := testcluster.WithToken("http://"+runBalancer(t, "nginx", "127.0.0.1:1", c.Servers[0].Address)+"/acme/web.git", c.Token)
	checkSame(t, c, seed(t, c, remote, files{"f": noise(2 << 20)}), remote)
}

// Each of these is a minute unless it is set.
func TestGuideGivesNginxNoShortTimeout(t *testing.T) {
	for _, name := range []string{"client_body_timeout", "proxy_send_timeout", "proxy_read_timeout", "send_timeout"} {
		if !strings.Contains(guide(t, "proxy_pass"), " "+name+" 6m;") {
			t.Errorf("the guide does not set %s", name)
		}
	}
}

func TestNginxRepeatsNoPost(t *testing.T) {
	var requests atomic.Int64
	dying := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			requests.Add(1)
			panic(http.ErrAbortHandler)
		}
	}))
	defer dying.Close()
	address := runBalancer(t, "nginx", dying.Listener.Addr().String(), dying.Listener.Addr().String())
	for _, body := range []string{"", "{}"} {
		for _, method := range []string{"GET", "POST", "GET", "PATCH"} {
			request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+address+"/api/v1/repos/acme/web", strings.NewReader(body))
			request.Close = true
			if response, err := http.DefaultClient.Do(request); err == nil {
				response.Body.Close()
			}
		}
	}
	if requests.Load() != 4 {
		t.Errorf("four changes arrived %d times", requests.Load())
	}
}
