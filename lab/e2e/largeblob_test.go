package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestLargeFilesStayInTheBucketUntilTheyAreFetched(t *testing.T) {
	c := start(t, config{Servers: 3})
	ann := makeBusy(t, c)
	readsRanges := func(s *server) bool { return s.Metric("kedge_replica_range_read_bytes_total") > 0 }
	round := 0
	testcluster.Eventually(t, "a replica reads a large blob from the bucket", func() bool {
		round++
		ann.Commit(files{"a": fmt.Sprint(round), "large": noise(300<<10 + round)})
		ann.Git("push", c.Servers[round%3].Remote("acme/web"), "main")
		for _, s := range c.Servers {
			checkRef(t, ann, s.Remote("acme/web"), "refs/heads/main", "main")
			checkSame(t, c, ann, s.Remote("acme/web"))
		}
		return slices.ContainsFunc(c.Servers, readsRanges)
	})
	// The base of this delta is in the bucket, for some of the servers.
	for i, s := range c.Servers {
		ann.Commit(files{"large": ann.Git("show", "main:large") + fmt.Sprint(i)})
		ann.Git("push", s.Remote("acme/web"), "main")
	}
	for _, s := range c.Servers {
		checkSame(t, c, ann, s.Remote("acme/web"))
	}
}

func TestSmallChangeToALargeFileFindsDisk(t *testing.T) {
	long.Test(t)
	c := start(t, config{Flags: []string{"--cache-limit", "256MiB"}})
	remote, r := c.Servers[0].Remote("acme/web"), c.Init(t)
	table := strings.Repeat("some,rows,of,a,table\n", 132_000_000/21)
	r.Commit(files{"table": table})
	r.Git("push", remote, "main")
	r.Commit(files{"table": table + "one more\n"})
	r.Git("push", remote, "main")
}
