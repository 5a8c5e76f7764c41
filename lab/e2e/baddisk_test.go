package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A write to a pipe that nobody reads stalls as one to a dead disk does.
func TestStalledWriteOfWhatWasSeenHoldsUpNoRequest(t *testing.T) {
	long.Test(t)
	c := start(t, config{Flags: []string{"--retain=10s"}})
	s := c.Servers[0]
	work := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	var seen []string
	testcluster.Eventually(t, "the server notes what it has seen", func() bool {
		seen, _ = filepath.Glob(filepath.Join(s.Cache, "*", "seen-*[^w]")) // The pattern is well formed.
		return len(seen) == 1 && syscall.Mkfifo(seen[0]+".new", 0o600) == nil
	})
	defer s.Kill()
	swaps := c.Fault("slow,delay=1ms,ops=swap,key=maintain/")
	swaps.Await(2) // The first raise of the age counter begins the write.
	checkSame(t, c, work, s.Remote("acme/web"))
}

func TestServerWhoseDiskTakesNoFileIsGivenNoWork(t *testing.T) {
	c := start(t, config{Servers: 2})
	healthy, broken := c.Servers[0], c.Servers[1]
	work, round := seed(t, c, healthy.Remote("acme/web"), files{"a": "1"}), 0
	commitsAny := func() bool {
		swaps := func() float64 { return broken.Metric("kedge_storage_requests_total", `"swap"`) }
		before := swaps()
		round++
		for i := range 8 {
			work.Git("push", healthy.Remote(fmt.Sprint("acme/r", i)), fmt.Sprint("main:refs/heads/b", round))
		}
		return swaps() > before
	}
	testcluster.Eventually(t, "the second server commits for some repository", commitsAny)
	testcluster.Eventually(t, "a file takes its folder's place", func() bool {
		broken.Wipe()
		return os.WriteFile(broken.Cache, nil, 0o600) == nil
	})
	testcluster.Eventually(t, "it commits for none", func() bool { return !commitsAny() })
	broken.Wipe()
	testcluster.Eventually(t, "it commits again once it is mended", commitsAny)
}
