package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/git/scratch/scratchtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// startCold returns a server that has no replica of acme/web, and knows that warm has one.
func startCold(t *testing.T, c *cluster, warm *server) *server {
	t.Helper()
	var cold *server
	testcluster.Eventually(t, "a new server relays", func() bool {
		if cold != nil {
			cold.Stop() // A killed one would stay in the bucket, for the next to wait on.
		}
		cold = c.Add()
		before := warm.Metric("kedge_requests_total", `kind="push-listing"`)
		cold.Do(http.MethodGet, "/acme/web"+pushListing, c.Token, nil)
		return warm.Metric("kedge_requests_total", `kind="push-listing"`) > before
	})
	return cold
}

// makeBusy returns a repository with enough pushes to make its replica worth relaying to.
func makeBusy(t *testing.T, c *cluster) *repo {
	t.Helper()
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"a": "1"})
	moveMain(t, c, r, "acme/web", 10)
	c.Clone(t, remote)
	return r
}

func TestColdServerRelaysALargeRepository(t *testing.T) {
	c := start(t, config{})
	warm := c.Servers[0]
	ann := seed(t, c, warm.Remote("acme/web"), files{"a": noise(65 << 20)})
	c.Clone(t, "--bare", warm.Remote("acme/web"))
	cold := startCold(t, c, warm)
	checkSame(t, c, ann, cold.Remote("acme/web"))
	if bytes := cold.Metric("kedge_cache_bytes"); bytes > 0 {
		t.Errorf("one clone made the cold server download %v bytes", bytes)
	}
	ann.Commit(files{"b": noise(3 << 20)})
	ann.Git("push", cold.Remote("acme/web"), "main")
	if pushes := warm.Metric("kedge_requests_total", `kind="push"`); pushes < 4 {
		t.Errorf("the warm server saw %v posts; want a probe and a push, twice", pushes)
	}
	testcluster.Eventually(t, "demand warms the replica", func() bool {
		checkRef(t, ann, cold.Remote("acme/web"), "refs/heads/main", "main")
		return cold.Metric("kedge_cache_bytes") > 65<<20
	})
}

func TestRelayFallsBackWhenTheWarmServerIsGone(t *testing.T) {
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
	for _, how := range []string{"direct", "relayed"} {
		for _, size := range []int{10, 1 << 20} {
			t.Run(fmt.Sprint(how, " ", size), func(t *testing.T) {
				c := start(t, config{})
				ann, s := makeBusy(t, c), c.Servers[0]
				if how == "relayed" {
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

// The warm server is paused with the push's record on its way to the bucket. When
// it wakes, the ref is back at its old value, so a second application would pass.
func TestRelayedPushOutlivesAPauseAndAppliesOnce(t *testing.T) {
	t.Parallel()
	for _, size := range []int{10, 2 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := start(t, config{})
			ann, warm := makeBusy(t, c), c.Servers[0]
			cold := startCold(t, c, warm)
			body, record := nextPush(ann, size), c.Fault("hold,key=.record,ops=put,count=1")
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
func TestRelayedPushDoesNotWaitForAWarmServerThatIsStuck(t *testing.T) {
	c := start(t, config{})
	ann, warm := makeBusy(t, c), c.Servers[0]
	cold := startCold(t, c, warm)
	c.Fault("hang,client=" + warm.Name)
	checkSays(t, postPush(cold, c.Token, "acme/web", nextPush(ann, 10)), "ok refs/heads/main")
	for line := range strings.Lines(warm.Log()) {
		if strings.Contains(line, "kind=push ") && strings.Contains(line, "storage is unreachable") {
			t.Errorf("the push waited until the warm server gave up: %s", line)
		}
	}
	checkRef(t, ann, cold.Remote("acme/web"), "refs/heads/main", "main")
}

func TestRelayedPushThatTheDiskDamagesIsNotApplied(t *testing.T) {
	c := start(t, config{})
	ann := makeBusy(t, c)
	cold := startCold(t, c, c.Servers[0])
	// Only the checksum of a pack could tell, so the damage goes into a command.
	push := nextPush(ann, 2<<20)
	push = bytes.Replace(push, []byte(ann.ID("main~").String()), []byte(strings.Repeat("0", 40)), 1)
	at := bytes.Index(push, []byte("refs/heads/main")) + len("refs/heads/")

	body, sender := io.Pipe()
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, cold.Remote("acme/web")+"/git-receive-pack", body)
		request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
		if answer, err := http.DefaultClient.Do(request); err == nil {
			_, _ = io.Copy(io.Discard, answer.Body)
			answer.Body.Close()
		}
	}()
	_, _ = sender.Write(push)
	testcluster.Eventually(t, "the push is on the disk", func() bool { return scratchtest.Flip(t, cold.Cache, int64(at)) })
	_ = sender.Close()
	<-answered
	for name := range ann.Listed(c.Servers[0].Remote("acme/web")) {
		if strings.HasSuffix(name, "ain") && name != "refs/heads/main" {
			t.Errorf("the push made a ref that it never named: %q", name)
		}
	}
}
