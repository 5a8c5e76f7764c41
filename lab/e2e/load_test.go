package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/wire"
)

// checkHeap fails if the server's heap has ever been larger than limitBytes. Go
// never gives back address space, so this gauge is the high-water mark. It leaves out half
// of the extra garbage that a busy server may keep, which is a 16th of its budget.
func checkHeap(t *testing.T, s *server, limitBytes float64) {
	t.Helper()
	peak := s.Metric("go_memstats_heap_sys_bytes") - s.Metric("kedge_memory_budget_bytes")/32
	t.Logf("the heap of %s peaked at %.0f MiB", s.Name, peak/(1<<20))
	if peak > limitBytes {
		t.Errorf("that is over %.0f MiB", limitBytes/(1<<20))
	}
}

func TestHugePushTakesLittleHeap(t *testing.T) {
	long.Test(t)
	c := start(t, config{Servers: 2})
	content := files{"large": noise(60 << 20)}
	for n := range 400 {
		content[fmt.Sprint("files/", n)] = noise(100 << 10)
	}
	ann := seed(t, c, c.Servers[0].Remote("acme/web"), content)
	checkHeap(t, c.Servers[0], 96<<20)
	checkSame(t, c, ann, c.Servers[1].Remote("acme/web"))
}

func TestCostlyPushesShareOneHeapBudget(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	// Each expands to 15 MiB, which one push alone may hold on the heap.
	var posts []rawPost
	var bodies [][]byte
	for n := range 48 {
		body := pushBody(deltaBomb(byte(n), 240), fmt.Sprint(zero, " ", ann.ID("main"), " refs/heads/topic/", n))
		bodies = append(bodies, body)
		posts = append(posts, beginPost(t, s, "/acme/web.git/git-receive-pack", c.Token, pushType, len(body), nil))
	}
	for n, post := range posts {
		post.Write(bodies[n])
	}
	for _, post := range posts {
		checkSays(t, readAll(t, post.headers()), "ok refs/heads/topic/")
	}
	checkHeap(t, s, 256<<20)
}

func TestLongRequestsTakeTurns(t *testing.T) {
	c := start(t, config{})
	s, command := c.Servers[0], zero+" "+zero+" refs/heads/x"
	body := endless(string(wire.AppendPacket(nil, command+"\x00report-status")), command)
	var clients sync.WaitGroup
	for range 24 {
		clients.Go(func() {
			checkSays(t, postPush(s, c.Token, "acme/web", body, "Content-Encoding", "gzip"), "too many refs")
		})
	}
	clients.Wait()
	checkHeap(t, s, 1<<30)
}

// TestStalledClientsDelayNobodyElse has one token stall in every way, with more
// requests than there are processors. The server would drop them after a minute,
// so the test ends by checking that it has not yet.
func TestStalledClientsDelayNobodyElse(t *testing.T) {
	c := start(t, config{})
	s, greedy := c.Servers[0], c.Mint(auth.Grant{Subject: "greedy"})
	big := seed(t, c, s.Remote("acme/big"), files{"a": noise(16 << 20)})
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	const small, large, clones = 300, 70, 20
	body, tip := nextPush(big, 1<<20), big.ID("main~")
	for n := range small + large {
		sent := 100
		if n < large {
			sent = len(body) - 1
		}
		beginPost(t, s, "/acme/big.git/git-receive-pack", greedy, pushType, len(body), body[:sent])
	}
	for range clones {
		beginClone(t, s, greedy, "acme/big", tip)
	}
	allStalled := func() bool {
		places := placesInUse(s)
		allBegun := s.Metric("kedge_reserved_bytes") >= (large+clones)<<20
		return openRequests(s) == small+large+clones && allBegun && places == 0
	}
	testcluster.Eventually(t, "all have stalled", allStalled)

	// The same token's small requests pass, and other tokens' large ones too.
	own := testcluster.WithToken(s.Remote("acme/web"), greedy)
	ann.Commit(files{"a": "2"})
	ann.Git("push", own, "main")
	checkSame(t, c, ann, own)
	big.Git("push", s.Remote("acme/big"), "main")
	checkSame(t, c, big, s.Remote("acme/big"))
	testcluster.Eventually(t, "the stalled requests are all that is left", allStalled)
	checkHeap(t, s, 256<<20)
}

func TestStalledClonesKeepNoNewOneWaiting(t *testing.T) {
	c := start(t, config{Flags: []string{"--memory=1GiB"}})
	s := c.Servers[0]
	big := seed(t, c, s.Remote("acme/big"), files{"a": noise(16 << 20)})
	const clones = 600
	for tip, n := big.ID("main"), 0; n < clones; n++ {
		beginClone(t, s, c.Token, "acme/big", tip)
	}
	allStalled := func() bool { return openRequests(s) == clones && placesInUse(s)+waitingFor(s, "memory") == 0 }
	testcluster.Eventually(t, "all have stalled", allStalled)
	checkSame(t, c, big, s.Remote("acme/big"))
	testcluster.Eventually(t, "none has had to give way", allStalled)
	checkHeap(t, s, 512<<20)
}

func TestStalledClientsAreDropped(t *testing.T) {
	long.Test(t)
	c := start(t, config{})
	s := c.Servers[0]
	big := seed(t, c, s.Remote("acme/big"), files{"a": noise(16 << 20)})
	defer unchanged(t, big, s.Remote("acme/big"))()
	beginClone(t, s, c.Token, "acme/big", big.ID("main")).headers()
	body := nextPush(big, 1<<20)
	stalled := []rawPost{
		beginPost(t, s, "/acme/big.git/git-receive-pack", "no token", pushType, 1000, nil),
		beginPost(t, s, "/absent", "no token", pushType, 1000, nil),
		beginPost(t, s, "/acme/big.git/git-upload-pack", c.Token, fetchType, 1000, nil),
		beginPost(t, s, "/acme/big.git/git-receive-pack", c.Token, pushType, len(body), body[:len(body)-1]),
	}
	trickling := beginPost(t, s, "/acme/big.git/git-receive-pack", c.Token, pushType, len(body), nil)
	go func() {
		for i, err := 0, error(nil); err == nil; i++ {
			time.Sleep(time.Second)
			_, err = trickling.Write(body[i : i+1])
		}
	}()
	for i, post := range stalled {
		if _, err := io.ReadAll(post); err != nil {
			t.Errorf("client %d: %v", i, err)
		}
	}
	testcluster.Eventually(t, "no request is open", func() bool { return openRequests(s) == 0 })
}

func TestAbandonedPushChangesNothing(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	defer unchanged(t, ann, s.Remote("acme/web"))()
	body := nextPush(ann, 4<<20)
	// All of the push arrives, but its request promised a byte more.
	post := beginPost(t, s, "/acme/web.git/git-receive-pack", c.Token, pushType, len(body)+1, nil)
	io.Copy(post, bytes.NewReader(body))
	testcluster.Eventually(t, "the upload has begun", func() bool { return s.Metric("kedge_spooled_bytes") > 0 })
	post.Close()
	testcluster.Eventually(t, "it has ended", func() bool { return openRequests(s) == 0 })
	if status, _ := s.Do(http.MethodGet, "/readyz", "", nil); status != http.StatusOK || len(cachedFiles(s)) > 0 {
		t.Errorf("it left %v", cachedFiles(s))
	}
}
