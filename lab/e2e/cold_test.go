package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/scratch/scratchtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// startCold returns a server that has no replica, and counts warm among its peers. If it
// is the second server, the first ranks before it for acme/web, and so commits its pushes.
func startCold(t *testing.T, c *cluster, warm *server) *server {
	t.Helper()
	cold := c.Add()
	testcluster.Eventually(t, "the new server knows the warm one", func() bool {
		_, report := cold.Do(http.MethodGet, "/-/cluster/report", c.Token, nil)
		return strings.Contains(report, warm.URL)
	})
	return cold
}

// makeBusy returns a repository with enough pushes to count as busy.
func makeBusy(t *testing.T, c *cluster) *repo {
	t.Helper()
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"a": "1"})
	moveMain(t, c, r, "acme/web", 10)
	c.Clone(t, remote)
	return r
}

func TestColdServerAnswersForALargeRepositoryItself(t *testing.T) {
	c := start(t, config{})
	warm := c.Servers[0]
	ann := seed(t, c, warm.Remote("acme/web"), files{"a": noise(65 << 20)})
	c.Clone(t, "--bare", warm.Remote("acme/web"))
	cold := startCold(t, c, warm)
	gitRequests := func() (n float64) {
		for _, kind := range []string{"fetch-listing", "fetch", "push-listing", "push"} {
			n += warm.Metric("kedge_requests_total", `kind="`+kind+`"`)
		}
		return n
	}
	testcluster.Eventually(t, "the warm server is idle", func() bool { return openRequests(warm) == 0 })
	before := gitRequests()
	checkSame(t, c, ann, cold.Remote("acme/web"))
	ann.Commit(files{"b": noise(3 << 20)})
	ann.Git("push", cold.Remote("acme/web"), "main")
	checkRef(t, ann, cold.Remote("acme/web"), "refs/heads/main", "main")
	if after := gitRequests(); before == 0 || after != before {
		t.Errorf("the warm server's Git requests went from %v to %v, want only those that were sent to it", before, after)
	}
	checkRef(t, ann, warm.Remote("acme/web"), "refs/heads/main", "main")
}

func TestColdServerAnswersWhenTheWarmOneIsGone(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for _, request := range []string{"push", "clone"} {
			t.Run(fmt.Sprint(signal, " ", request), func(t *testing.T) {
				c := start(t, config{})
				ann := makeBusy(t, c)
				cold := startCold(t, c, c.Servers[0])
				c.Servers[0].Signal(signal)
				if request == "push" {
					checkSays(t, postPush(cold, c.Token, "acme/web", nextPush(ann, 10)), "ok refs/heads/main")
				}
				checkSame(t, c, ann, cold.Remote("acme/web"))
			})
		}
	}
}

// nextPush commits a file of the given size, and returns the push of that commit.
func nextPush(r *repo, size int) []byte {
	old, next := r.ID("main"), r.Commit(files{"next": noise(size)})
	return pushBody(r.Pack("main", "^main~"), fmt.Sprint(old, " ", next, " refs/heads/main"))
}

// TestHeadersLeaveBeforeTheEntry kills the server as soon as the entry has left it.
// Had no byte been sent by then, Git would silently post the push again.
func TestHeadersLeaveBeforeTheEntry(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"warm", "cold"} {
		for _, size := range []int{10, 1 << 20} {
			t.Run(fmt.Sprint(how, " ", size), func(t *testing.T) {
				c := start(t, config{})
				ann, s := makeBusy(t, c), c.Servers[0]
				if how == "cold" {
					s = startCold(t, c, s)
				}
				body, record := nextPush(ann, size), c.Fault("hold,key=.record,ops=put")
				post := beginPost(t, s, "/acme/web.git/git-receive-pack", c.Token, pushType, len(body), body)
				record.Await(1)
				s.Kill()
				post.headers()
			})
		}
	}
}

// The warm server, which commits, is paused with the push's record on its way to the
// bucket. When it wakes, the ref is back at its old value, so a second application would pass.
func TestPushToAColdServerOutlivesAPauseAndAppliesOnce(t *testing.T) {
	t.Parallel()
	for _, size := range []int{10, 2 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := start(t, config{})
			ann, warm := makeBusy(t, c), c.Servers[0]
			cold := startCold(t, c, warm)
			body, record := nextPush(ann, size), c.Fault("hold,key=.record,ops=put,count=1,client="+warm.Name)
			post := beginPost(t, cold, "/acme/web.git/git-receive-pack", c.Token, pushType, len(body), body)
			record.Await(1)
			warm.Signal(syscall.SIGSTOP)
			record.End()
			checkSays(t, readAll(t, post.headers()), "ok refs/heads/main")

			ann.Git("push", "--force", cold.Remote("acme/web"), "main~:main")
			warm.Signal(syscall.SIGCONT)
			ann.Git("push", warm.Remote("acme/web"), "main:refs/heads/later")
			checkRef(t, ann, cold.Remote("acme/web"), "refs/heads/main", "main~")
		})
	}
}

// The warm server answers pings all along, and would itself give up only much later.
func TestColdServerDoesNotWaitForAWarmOneThatIsStuck(t *testing.T) {
	c := start(t, config{Flags: []string{"--log-level=debug"}})
	ann, warm := makeBusy(t, c), c.Servers[0]
	cold := startCold(t, c, warm)
	c.Fault("hang,client=" + warm.Name)
	checkSays(t, postPush(cold, c.Token, "acme/web", nextPush(ann, 10)), "ok refs/heads/main")
	for line := range strings.Lines(warm.Log() + cold.Log()) {
		if strings.Contains(line, "storage is unreachable") {
			t.Errorf("the push waited until the warm server gave up: %s", line)
		}
	}
	checkRef(t, ann, cold.Remote("acme/web"), "refs/heads/main", "main")
}

func TestPushThatAColdServersDiskDamagesIsNotApplied(t *testing.T) {
	c := start(t, config{})
	ann, warm := makeBusy(t, c), c.Servers[0]
	cold := startCold(t, c, warm)
	check, body := unchanged(t, ann, warm.Remote("acme/web")), nextPush(ann, 2*scratch.LentBytes)
	last := len(body) - 1
	post := beginPost(t, cold, "/acme/web.git/git-receive-pack", c.Token, pushType, len(body), nil)
	if _, err := post.Write(body[:last]); err != nil {
		t.Fatal(err)
	}
	// This byte would be in the ref's name if the commands were on the disk too.
	at := strings.Index(string(body), "refs/heads/main") + len("refs/heads/")
	testcluster.Eventually(t, "the push is on the disk", func() bool { return scratchtest.Flip(t, cold.Cache, int64(at)) })
	if _, err := post.Write(body[last:]); err != nil {
		t.Fatal(err)
	}
	answer := readAll(t, post.headers())
	checkSays(t, answer, "ng refs/heads/main")
	checkSays(t, answer, "unpack ok") // The client's pack is not blamed.
	check()
	checkSays(t, postPush(cold, c.Token, "acme/web", body), "ok refs/heads/main")
}

func TestColdServerInDemandBuildsItsOwnCopy(t *testing.T) {
	c := start(t, config{})
	warm := c.Servers[0]
	// A smaller pack is read whole by whoever needs one of its objects.
	const size = 33 << 20
	seed(t, c, warm.Remote("acme/web"), files{"a": noise(size)})
	for _, path := range []string{"/acme/web.git/info/refs?service=git-upload-pack", "/api/v1/repos/acme/web/commits"} {
		cold := startCold(t, c, warm)
		testcluster.Eventually(t, "a server has a copy for "+path, func() bool {
			cold.Do(http.MethodGet, path, c.Token, nil)
			return cold.Metric("kedge_cache_bytes") >= size
		})
	}
}
