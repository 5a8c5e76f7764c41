package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestRequestsOfAPush(t *testing.T) {
	c := start(t, config{})
	own := c.Add("--own-connections")
	r := seed(t, c, own.Remote("acme/web"), files{"f": "1"})
	for _, test := range []struct {
		server *server
		header string
		want   int
	}{
		{own, "X-Other: 1", 3},
		{own, "X-Forwarded-For: 127.0.0.1", 4},
		{own, "Forwarded: for=127.0.0.1", 4},
		{own, "Via: 1.1 proxy", 4},
		{c.Servers[0], "X-Other: 1", 4},
	} {
		r.Commit(files{"f": noise(8)})
		trace := filepath.Join(t.TempDir(), "trace")
		r.Env = append(r.Env, "GIT_TRACE_CURL="+trace)
		r.Git("-c", "http.extraHeader="+test.header, "push", test.server.Remote("acme/web"), "main")
		sent, _ := os.ReadFile(trace)
		if got := bytes.Count(sent, []byte("Send header: Host:")); got != test.want {
			t.Errorf("a push to %s with %q makes %d requests; want %d", test.server.Name, test.header, got, test.want)
		}
	}
}

// A heldPost is a push that a TCP relay has kept back, on the connection of its listing.
type heldPost struct {
	upstream net.Conn
	request  []byte
}

// holdPost has Git push through a relay, which cuts Git off once it has the POST, and hides that from the server.
func holdPost(t *testing.T, c *cluster, r *repo, refspec string) heldPost {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	upstream := dial(t, c.Servers[0])
	held := make(chan []byte, 1)
	go func() {
		defer close(held)
		client, err := listener.Accept()
		listener.Close()
		if err != nil {
			return
		}
		defer client.Close()
		requests, answers := bufio.NewReader(client), bufio.NewReader(upstream)
		for {
			request, err := http.ReadRequest(requests)
			if err != nil {
				return
			}
			var text bytes.Buffer
			request.Write(&text)
			if request.Method == http.MethodPost {
				held <- text.Bytes()
				return
			}
			text.WriteTo(upstream)
			answer, err := http.ReadResponse(answers, request)
			if err != nil {
				return
			}
			answer.Write(client)
		}
	}()
	r.Fails("fatal", "push", testcluster.WithToken("http://"+listener.Addr().String()+"/acme/web.git", c.Token), refspec)
	return heldPost{upstream, <-held}
}

// sendOn returns as much of the answer as comes.
func (p heldPost) sendOn(conn net.Conn) string {
	conn.Write(p.request)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err.Error()
	}
	answer, _ := io.ReadAll(response.Body)
	return string(answer)
}

func TestLateAndRepeatedPushesOnOwnConnections(t *testing.T) {
	c := start(t, config{Servers: 2, Flags: []string{"--own-connections"}})
	other := c.Servers[1]
	remote := other.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	const branch = "refs/heads/topic"
	r.Git("push", remote, "main:topic")

	t.Log("a push is given up, repeated and undone")
	late := holdPost(t, c, r, ":topic")
	r.Git("push", remote, ":topic")
	r.Git("push", remote, "main:topic")
	checkSays(t, late.sendOn(late.upstream), "changed back")
	checkRef(t, r, remote, branch, "main")

	t.Log("a push is sent again, on its own connection and on others")
	twice := holdPost(t, c, r, ":topic")
	checkSays(t, twice.sendOn(twice.upstream), "ok "+branch)
	checkSays(t, twice.sendOn(dial(t, other)), saysCopy)
	r.Git("push", remote, "main:topic")
	for _, conn := range []net.Conn{twice.upstream, dial(t, other)} {
		checkSays(t, twice.sendOn(conn), "ng "+branch)
	}
	checkRef(t, r, remote, branch, "main")

	t.Log("a rival makes the same change")
	loser := holdPost(t, c, r, "main:raced")
	r.Git("push", remote, "main:raced")
	checkSays(t, loser.sendOn(loser.upstream), "ng refs/heads/raced ref does not have the expected value")

	t.Log("a connection is lost before a push that is not ambiguous")
	checkSays(t, holdPost(t, c, r, "main:new").sendOn(dial(t, other)), "ok refs/heads/new")

	t.Log("a large push, which Git begins with an empty POST, undoes a deletion")
	r.Git("push", remote, ":topic")
	r.Commit(files{"f": noise(2 << 20)})
	r.Git("push", remote, "main:topic")

	t.Log("the repository is deleted and made again")
	orphan := holdPost(t, c, r, "main:orphan")
	other.Do(http.MethodDelete, "/api/v1/repos/acme/web", c.Token, nil)
	r.Git("push", remote, "main")
	for _, conn := range []net.Conn{orphan.upstream, dial(t, other)} {
		checkSays(t, orphan.sendOn(conn), "deleted")
	}
	checkSame(t, c, r, remote)
}

// JGit posts on a new connection, and go-git on any of its process's pool.
func TestClientThatChangesConnectionsKeepsItsPosition(t *testing.T) {
	c := start(t, config{Servers: 1, Flags: []string{"--own-connections"}})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	held, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(holdPost(t, c, r, "main:topic").request)))
	if err != nil {
		t.Fatal(err)
	}
	creation, _ := io.ReadAll(held.Body)
	r.Git("push", remote, "main:topic")
	transport := &http.Transport{DisableKeepAlives: true}
	for _, agent := range []string{"JGit/6.10.0", "go-git/5.x"} {
		for _, host := range []string{s.Address, "balancer.example.com"} {
			send := func(method, url string, body []byte) (answer, answeredAt string) {
				request, _ := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
				request.Host, request.Header = host, held.Header.Clone()
				request.Header.Set("User-Agent", agent)
				response, err := transport.RoundTrip(request)
				if err != nil {
					t.Fatal(err)
				}
				defer response.Body.Close()
				text, _ := io.ReadAll(response.Body)
				return string(text), cmp.Or(response.Header.Get("Location"), url)
			}
			r.Git("push", remote, ":topic")
			_, listed := send(http.MethodGet, s.URL+"/acme/web.git/info/refs?service=git-receive-pack", nil)
			_, path, _ := strings.Cut(listed, "/acme/")
			post := s.URL + "/acme/" + strings.Replace(path, "info/refs?service=", "", 1)
			answer, _ := send(http.MethodPost, post, creation)
			if redirected := strings.Contains(post, "/~"); redirected != (host == s.Address || agent == "go-git/5.x") {
				t.Errorf("%s, with the host %s, posts to %s", agent, host, post)
			} else if !redirected { // It cannot be told from a late copy of the first creation.
				checkRef(t, r, remote, "refs/heads/topic", "")
				answer, _ = send(http.MethodPost, strings.Replace(post, ".git/", ".git"+advisedMark(t, answer)+"/", 1), creation)
			}
			checkSays(t, answer, "ok refs/heads/topic")
		}
	}
}

// When its connection breaks, Git posts again on a new one, and shows its user the answer to that.
func TestLandingThatIsPostedAgainIsNotCalledRejected(t *testing.T) {
	c := start(t, config{Servers: 1, Flags: []string{"--own-connections"}})
	s := c.Servers[0]
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	r.Commit(files{"f": "2"})
	twice := holdPost(t, c, r, forMain)
	checkSays(t, twice.sendOn(twice.upstream), "ok refs/for/main")
	again := twice.sendOn(dial(t, s))
	checkSays(t, again, saysCopy)
	checkSays(t, again, "-o kedge-since=")
}

// A draining server closes each connection after one answer.
func TestPushKeepsItsPositionOnADrainingServer(t *testing.T) {
	c := start(t, config{})
	s := c.Add("--own-connections", "--drain-grace=1h")
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	s.Signal(syscall.SIGTERM)
	testcluster.Eventually(t, "the server drains", func() bool { return !s.Ready() })
	helper := "credential.helper=!f() { echo username=x && echo password=" + c.Token + "; }; f"
	for _, refspec := range []string{"main:topic", ":topic", "main:topic"} {
		r.Git("-c", helper, "push", s.URL+"/acme/web.git", refspec)
	}
	checkRef(t, r, c.Servers[0].Remote("acme/web"), "refs/heads/topic", "main")
}

// Git takes any name from http.userAgent. A client that is not known at all gets no position, and is doubted.
func TestLatePushIsRefusedWhateverItsUserAgent(t *testing.T) {
	for mode, flags := range map[string][]string{"own": {"--own-connections"}, "shared": nil} {
		t.Run(mode, func(t *testing.T) {
			c := start(t, config{Servers: 1, Flags: flags})
			s := c.Servers[0]
			remote := s.Remote("acme/web")
			r := seed(t, c, remote, files{"f": "1"})
			r.Git("config", "http.userAgent", "build-agent/1.0")
			r.Git("push", remote, "main:topic")
			late := holdPost(t, c, r, ":topic")
			r.Git("push", remote, ":topic")
			r.Git("push", remote, "main:topic")
			checkSays(t, late.sendOn(late.upstream), "changed back")

			// The same POST, as from a client that is given no position.
			late.request = seal.ReplaceAll(late.request, []byte("/"))
			answer := late.sendOn(dial(t, s))
			checkSays(t, answer, "could be a late copy")
			checkRef(t, r, remote, "refs/heads/topic", "main")

			late.request = bytes.Replace(late.request, []byte(".git/"), []byte(".git"+advisedMark(t, answer)+"/"), 1)
			checkSays(t, late.sendOn(dial(t, s)), "ok refs/heads/topic")
		})
	}
}

// It may post on a connection whose last listing was another push's, so that position only clears what came before it.
func TestUnknownClientIsDoubtedSinceItsConnectionsListing(t *testing.T) {
	c := start(t, config{Servers: 1, Flags: []string{"--own-connections"}})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	creation := holdPost(t, c, r, "main:topic")
	listed := func() net.Conn {
		conn := dial(t, s)
		listing := "GET /acme/web.git/info/refs?service=git-receive-pack HTTP/1.1\r\nHost: kedge\r\nAuthorization: Bearer " + c.Token + "\r\n\r\n"
		checkSays(t, heldPost{request: []byte(listing)}.sendOn(conn), "refs/heads/main")
		return conn
	}
	before := listed()
	r.Git("push", remote, "main:topic")
	r.Git("push", remote, ":topic")
	checkSays(t, creation.sendOn(before), "could be a late copy")
	checkSays(t, creation.sendOn(listed()), "ok refs/heads/topic")

	r.Commit(files{"f": "2"})
	before = listed()
	r.Git("push", remote, "main")
	r.Commit(files{"f": "3"})
	checkSays(t, holdPost(t, c, r, "main").sendOn(before), "ok refs/heads/main")
}

// advisedMark returns what a refusal tells the client to end its URL in.
func advisedMark(t *testing.T, answer string) string {
	t.Helper()
	advised := regexp.MustCompile(`in (/~\d+)`).FindStringSubmatch(answer)
	if advised == nil {
		t.Fatalf("the refusal names no URL: %s", answer)
	}
	return advised[1]
}

// A proxy that pools connections and sets no header makes the flag untrue.
func TestPushTakesNoPositionFromAnotherTokensListing(t *testing.T) {
	c := start(t, config{Servers: 1, Flags: []string{"--own-connections"}})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote, "main:topic")
	late := holdPost(t, c, r, ":topic")
	r.Git("push", remote, ":topic")
	r.Git("push", remote, "main:topic")
	pooled, other := dial(t, c.Servers[0]), c.Mint(auth.Grant{Subject: "other", Access: auth.Write})
	listing := "GET /acme/web.git/info/refs?service=git-receive-pack HTTP/1.1\r\nHost: kedge\r\nAuthorization: Bearer " + other + "\r\n\r\n"
	checkSays(t, heldPost{request: []byte(listing)}.sendOn(pooled), "refs/heads/topic")
	checkSays(t, late.sendOn(pooled), "late copy")
	checkRef(t, r, remote, "refs/heads/topic", "main")
}

func TestPoolingProxyIsNoticedDespiteOwnConnections(t *testing.T) {
	c := start(t, config{Servers: 1, Flags: []string{"--own-connections"}})
	s := c.Servers[0]
	pool := &http.Transport{MaxConnsPerHost: 1}
	defer pool.CloseIdleConnections()
	proxy := httptest.NewServer(&httputil.ReverseProxy{Transport: pool, Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", s.Address
		body, _ := io.ReadAll(r.In.Body) // An answer that begins early would close it.
		r.Out.Body = io.NopCloser(bytes.NewReader(body))
	}})
	defer proxy.Close()
	remote := testcluster.WithToken(proxy.URL+"/acme/web.git", c.Token)
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote, "main:topic")
	late := holdPost(t, c, r, ":topic")
	r.Git("push", remote, ":topic")
	r.Git("push", remote, "main:topic")
	checkSays(t, late.sendOn(holdPost(t, c, r, "main:other").upstream), "changed back")
}

// The proxy gives the held POST a connection on which another client has listed since. The flag says that this cannot happen,
// so the late push may apply. It must then be in the log, and be undone as any other is.
func TestLatePushThroughAnUnnoticedPoolCanBeUndone(t *testing.T) {
	c := start(t, config{Flags: []string{"--own-connections"}})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote, "main:topic")
	late := holdPost(t, c, r, ":topic")
	r.Git("push", remote, ":topic")
	r.Git("push", remote, "main:topic")
	late.sendOn(holdPost(t, c, r, "main:other").upstream)
	if _, err := c.Kedge("repo", "restore", "acme/web", "topic", "--server", c.Servers[0].URL, "--token", c.Token); err != nil || r.Listed(remote)["refs/heads/topic"] == "" {
		t.Errorf("the branch is not back: %v", err)
	}
}
