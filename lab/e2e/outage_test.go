package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// briefOutage is the longest that requests are promised to wait out.
const briefOutage = 5 * time.Second

// restartCold brings a server back with an empty cache.
func restartCold(s *server) {
	s.Kill()
	s.Wipe()
	s.Start()
}

func lfsPath(name, content string) string {
	return fmt.Sprintf("/%s.git/info/lfs/objects/%x", name, sha256.Sum256([]byte(content)))
}

func TestBriefOutageFailsNoRequest(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"cut", "error", "lose-reply,delay=1m"} {
		t.Run(fault, func(t *testing.T) {
			c := start(t, config{})
			warm := c.Servers[0]
			ann := makeBusy(t, c)
			seed(t, c, warm.Remote("acme/open"), files{"a": "1"})
			if status, text := warm.Do(http.MethodPatch, "/api/v1/repos/acme/open/settings", c.Token, strings.NewReader(`{"public_read":true}`)); status != http.StatusOK {
				t.Fatal(text)
			}
			cold := startCold(t, c, warm)
			ann.Commit(files{"a": noise(2 << 20)})

			begun, ran := time.Now(), testcluster.Stopwatch()
			outage := c.Fault(fault)
			var clients sync.WaitGroup
			var excused atomic.Bool
			fail := func(err error) {
				// To the servers, a stall of the machine is more of the outage. One that comes later excuses nothing.
				if stall := time.Since(begun) - ran(); stall > time.Second {
					excused.Store(true)
					t.Logf("after a stall of %v: %v", stall, err)
					return
				}
				t.Error(err)
			}
			for _, s := range []*server{warm, cold} {
				for _, args := range [][]string{
					{"push", s.Remote("acme/web"), "main:refs/heads/" + s.Name},
					{"clone", s.Remote("acme/web"), t.TempDir()},
					{"ls-remote", s.URL + "/acme/open.git"},
				} {
					clients.Go(func() {
						if _, err := ann.Try(nil, args...); err != nil {
							fail(err)
						}
					})
				}
				clients.Go(func() {
					if status, text := s.Do(http.MethodPut, lfsPath("acme/web", s.Name), c.Token, strings.NewReader(s.Name)); status != http.StatusOK {
						fail(fmt.Errorf("LFS: %d %s", status, text))
					}
				})
			}
			time.Sleep(briefOutage)
			outage.End()
			clients.Wait()
			if excused.Load() {
				t.Skip("the machine stood still, so the outage was not brief")
			}
		})
	}
}

// Each request has read the index, and is waiting for something else, when all of
// storage falls silent.
func TestRequestsUnderWayEndInALongOutage(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	for _, branch := range []string{"main", "b", "c", "d", "e"} { // The index has the bytes of only the last few.
		ann.Git("push", s.Remote("acme/log"), "main:refs/heads/"+branch)
	}
	seed(t, c, s.Remote("acme/pack"), files{"a": noise(1 << 20)})
	restartCold(s)
	events := beginGet(t, c, s, "/api/v1/repos/acme/web/events?stream")
	defer events.Close()

	var clients sync.WaitGroup
	hears := func(want string, answer func() string) {
		clients.Go(func() { checkSays(t, answer(), want) })
	}
	git := func(args ...string) func() string {
		return func() string {
			_, err := ann.Try(nil, args...)
			return fmt.Sprint(err)
		}
	}
	call := func(method, path, body string) func() string {
		return func() string {
			_, text := s.Do(method, path, c.Token, strings.NewReader(body))
			return text
		}
	}
	const unreachable = "storage is unreachable"
	log, pack, lfs := c.Fault("hang,key=data/acme/log/"), c.Fault("hang,key=.pack"), c.Fault("hang,key=/lfs/")
	hears(unreachable, git("clone", s.Remote("acme/log"), t.TempDir()))
	hears("try again", git("clone", s.Remote("acme/pack"), t.TempDir()))
	hears(unreachable, call(http.MethodGet, "/api/v1/repos/acme/pack/files/a", ""))
	hears(unreachable, call(http.MethodGet, "/-/repos/acme/log", ""))
	hears(unreachable, call(http.MethodPut, lfsPath("acme/web", "content"), "content"))
	hears(unreachable, func() string {
		text, _ := io.ReadAll(events)
		return string(text)
	})
	log.Await(1)
	pack.Await(1)
	lfs.Await(1)
	rest, waited := c.Fault("hang"), testcluster.Stopwatch()
	clients.Wait()
	if took := waited(); took > refusalTime {
		t.Errorf("the last request ended after %v", took)
	}
	log.End()
	pack.End()
	lfs.End()
	rest.End()
	c.Clone(t, s.Remote("acme/pack"))
}

func TestPushToAColdServerEndsInALongOutage(t *testing.T) {
	c := start(t, config{})
	ann := makeBusy(t, c)
	cold := startCold(t, c, c.Servers[0])
	check := unchanged(t, ann, c.Servers[0].Remote("acme/web"))
	ann.Commit(files{"a": noise(8 << 20)})
	var client sync.WaitGroup
	upload := c.Fault("hang,ops=put,key=.pack")
	client.Go(func() {
		_, err := ann.Try(nil, "push", cold.Remote("acme/web"), "main")
		checkSays(t, fmt.Sprint(err), "storage is unreachable")
	})
	upload.Await(1)
	rest, waited := c.Fault("hang"), testcluster.Stopwatch()
	client.Wait()
	if took := waited(); took > refusalTime {
		t.Errorf("the push ended after %v", took)
	}
	upload.End()
	rest.End()
	testcluster.Eventually(t, "all are ready", func() bool { return c.Servers[0].Ready() && cold.Ready() })
	check()
}

func TestServerThatStartsInAnOutageSaysSo(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	s.Kill()
	outage := c.Fault("hang")
	var client sync.WaitGroup
	client.Go(func() {
		defer outage.End()
		for !listens(s) && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		checkRefusedInTime(t, ann, "storage is unreachable", "ls-remote", s.Remote("acme/web"))
	})
	s.Start()
	client.Wait()
	checkSame(t, c, ann, s.Remote("acme/web"))
}

func listens(s *server) bool {
	conn, err := net.Dial("tcp", s.Address)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// beginGet returns the body of an answer whose headers have come.
func beginGet(t *testing.T, c *cluster, s *server, path string) io.ReadCloser {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+path, nil)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := c.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	return response.Body
}

// The indexes still answer, so the store does not count as down, and each step that does without a file waits anew.
func TestRequestsEndInAnOutageOfTheDataAlone(t *testing.T) {
	long.Test(t)
	c := start(t, config{})
	s := c.Servers[0]
	work := seed(t, c, s.Remote("acme/web"), files{"a": "0"})
	for i := range 4 {
		work.Commit(files{"a": fmt.Sprint("version ", i)})
		work.Git("push", s.Remote("acme/web"), "main")
	}
	work.Commit(files{"a": "last"})
	restartCold(s)
	defer c.Fault("hang,key=data/").End()
	var clients sync.WaitGroup
	for _, command := range []string{"fetch", "push"} {
		clients.Go(func() {
			waited := testcluster.Stopwatch()
			_, err := work.Try(nil, command, s.Remote("acme/web"), "main")
			checkSays(t, fmt.Sprint(err), "storage is unreachable")
			if took := waited(); took > refusalTime {
				t.Errorf("the %s ended after %v", command, took)
			}
		})
	}
	clients.Wait()
}
