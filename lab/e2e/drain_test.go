package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// The request's last line is held back, so that the server gets to it only in the drain, as one that is behind does.
func TestDrainAnswersARequestThatItHadNotYetRead(t *testing.T) {
	t.Parallel()
	s := testcluster.Start(t, testcluster.Config{}).Servers[0]
	conn := dial(t, s)
	if _, err := io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: kedge\r\n"); err != nil {
		t.Fatal(err)
	}
	s.Signal(syscall.SIGTERM)
	testcluster.Eventually(t, "the server takes no more connections", func() bool {
		other, err := net.Dial("tcp", s.Address)
		if err == nil {
			other.Close()
		}
		return err != nil
	})
	_, _ = io.WriteString(conn, "\r\n") // If it fails, so does the read.
	checkAnswers(t, conn)
}

func checkAnswers(t *testing.T, conn net.Conn) {
	t.Helper()
	checkSays(t, readAll(t, rawPost{conn, t}.headers()), "ok")
}

// A paused server is as far behind as any. Half of the requests are on connections that it has yet to accept.
func TestDrainAnswersAllThatReachedAPausedServer(t *testing.T) {
	s := start(t, config{}).Servers[0]
	ask := func(conn net.Conn) {
		if _, err := io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: kedge\r\n\r\n"); err != nil {
			t.Fatal(err)
		}
	}
	var conns []net.Conn
	open := func() {
		for range 50 {
			conns = append(conns, dial(t, s))
		}
	}
	open()
	for _, conn := range conns {
		ask(conn)
		checkAnswers(t, conn)
	}
	s.Signal(syscall.SIGSTOP)
	open()
	asking := conns[1 : len(conns)-1] // The two that stay silent must not keep the server running.
	for _, conn := range asking {
		ask(conn)
	}
	s.Signal(syscall.SIGTERM)
	s.Signal(syscall.SIGCONT)
	for _, conn := range asking {
		checkAnswers(t, conn)
	}
	if err := s.Wait(); err != nil {
		t.Error(err)
	}
}

// A balancer that makes no checks, as nginx, can pass a refused connection to another server, but not a reset one.
func TestDrainAnswersOrRefusesEachNewConnection(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a port stop taking connections before it closes")
	}
	s := start(t, config{}).Servers[0]
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			response, err := client.Get(s.URL + "/healthz")
			for ; err == nil; response, err = client.Get(s.URL + "/healthz") {
				response.Body.Close()
			}
			if !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("got %v, want an answer or a refused connection", err)
			}
		})
	}
	s.Stop()
	clients.Wait()
}

func dial(t *testing.T, s *server) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", s.Address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(rawTimeout))
	return conn
}

// The balancer asks each server once a second whether it is ready, keeps its connections, and repeats no POST.
func TestRollingRestartWithDefaultSettings(t *testing.T) {
	c := start(t, config{Servers: 2, DefaultGrace: true})
	var (
		down   [2]atomic.Bool
		turn   atomic.Int64
		rounds [4]atomic.Int64
		work   sync.WaitGroup
	)
	ctx, stop := context.WithCancel(t.Context())
	defer work.Wait()
	defer stop()
	for i, s := range c.Servers {
		work.Go(func() {
			for checks := time.Tick(time.Second); ctx.Err() == nil; <-checks {
				down[i].Store(!s.Ready())
			}
		})
	}
	balancer := httptest.NewServer(fullDuplex(&httputil.ReverseProxy{
		Transport: &http.Transport{MaxIdleConnsPerHost: len(rounds)}, FlushInterval: -1,
		Rewrite: func(r *httputil.ProxyRequest) {
			i := turn.Add(1) % 2
			if down[i].Load() {
				i = 1 - i
			}
			r.Out.URL.Scheme, r.Out.URL.Host = "http", c.Servers[i].Address
		},
	}))
	t.Cleanup(balancer.Close)
	remote := testcluster.WithToken(balancer.URL+"/acme/web.git", c.Token)
	seed(t, c, remote, files{"a": "1"})
	var agents []*repo
	for n := range rounds {
		agent := c.Clone(t, remote)
		agents = append(agents, agent)
		work.Go(func() {
			for ; ctx.Err() == nil && !t.Failed(); rounds[n].Add(1) {
				for _, command := range []string{"commit --allow-empty -m x", fmt.Sprint("push origin HEAD:agent/", n), "fetch"} {
					if _, err := agent.Try(nil, strings.Fields(command)...); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	for i, s := range c.Servers {
		s.Stop()
		s.Start()
		testcluster.Eventually(t, "the balancer uses the server again", func() bool { return !down[i].Load() })
		for n := range rounds {
			before := rounds[n].Load()
			testcluster.Eventually(t, "an agent pushes", func() bool { return rounds[n].Load() > before+1 || t.Failed() })
		}
	}
	stop()
	work.Wait()
	for n, agent := range agents {
		checkRef(t, agent, remote, fmt.Sprint("refs/heads/agent/", n), "HEAD")
	}
}

// A restore needs further requests of its client, which a closed port would refuse.
func TestDrainLetsARunningRestoreGetItsConsent(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, work := c.Servers[0], c.Init(t)
	work.Git("commit", "--allow-empty", "-m", "one")
	work.Git("push", s.Remote("acme/web"), "HEAD:refs/heads/main")
	const path, ticket = "/api/v1/repos/acme/web/bundle", "?ticket=0123456789abcdef"
	bundle := push.BundleSignature(hashtest.Hash) + fmt.Sprintf("%s refs/heads/main\n%[1]s refs/heads/restored\n\n", work.Git("rev-parse", "HEAD"))
	conn := dial(t, s)
	answers := bufio.NewReader(conn)
	wantStatus := func(want int) {
		t.Helper()
		answer, err := http.ReadResponse(answers, nil)
		if err != nil || answer.StatusCode != want {
			t.Fatalf("the restore gets %v, %v; want %d", answer, err, want)
		}
		answer.Body.Close()
	}
	fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: kedge\r\nAuthorization: Bearer %s\r\nContent-Type: application/x-git-bundle\r\n"+
		"Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", path+ticket, c.Token, len(bundle))
	wantStatus(http.StatusContinue)
	s.Signal(syscall.SIGTERM)
	testcluster.Eventually(t, "the drain waits", func() bool { return strings.Contains(s.Log(), "keeping the port open") })
	fmt.Fprint(conn, bundle)
	var asked api.Asked
	testcluster.Eventually(t, "the restore asks", func() bool {
		_, answer := s.Do("POST", path+"/consent"+ticket, c.Token, nil)
		return json.Unmarshal([]byte(answer), &asked) == nil && asked.Asked
	})
	s.Do("POST", fmt.Sprint(path, "/consent", ticket, "&since=", asked.Position), c.Token, nil)
	wantStatus(http.StatusOK)
	if err := s.Wait(); err != nil {
		t.Error(err)
	}
}
