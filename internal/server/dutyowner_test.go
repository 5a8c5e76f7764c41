package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestPassedChangesLandThoughSomeServersCannotWriteTheirOwnersKeys(t *testing.T) {
	const repos = 8
	for _, c := range []struct {
		servers int
		fault   storeFault
	}{
		{2, storeFault{ops: writeOps, prefix: wal.IndexPrefix + "acme/"}},
		{2, storeFault{ops: writeOps, prefix: wal.IndexPrefix + "acme/", silent: true}},
		{4, storeFault{ops: writeOps, prefix: wal.IndexPrefix + "acme/"}},
		{4, storeFault{ops: writeOps, prefix: "data/acme/"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, waiting := startDutyFleet(t), map[int]func() bool{}
			for n := range repos { // Each ranks the servers in another order.
				repo := fmt.Sprint("repos/acme/r", n)
				f.do("PUT", repo, "")
				f.do("POST", repo+"/commits", commitOf("first"))
				waiting[n] = dutyRows["waiting landings and queues"].begin(f, repo)
			}
			f.strike(c.servers, c.fault.hook)
			defer f.strike(dutyServers, nil)
			limit := time.Duration(1+c.servers) * time.Minute
			for begun := time.Now(); len(waiting) > 0 && time.Since(begun) < limit; time.Sleep(5 * time.Second) {
				maps.DeleteFunc(waiting, func(_ int, isDone func() bool) bool { return isDone() })
			}
			if len(waiting) > 0 || f.left.Load() > 0 {
				t.Errorf("%+v: %d of %d changes still wait, and %d servers have left the ranks", c, len(waiting), repos, f.left.Load())
			}
		})
	}
}

func TestForkExpiresThoughSomeServersCannotWriteItsOwnersKeys(t *testing.T) {
	var expired bool
	synctest.Test(t, func(t *testing.T) {
		f := startDutyFleet(t)
		f.do("PUT", "repos/acme/web", "")
		f.do("POST", "repos/acme/web/commits", commitOf("first"))
		isGone := dutyRows["the expiry of forks"].begin(f, "repos/acme/web")
		f.strike(dutyServers-1, storeFault{ops: writeOps, prefix: wal.IndexPrefix + "acme/"}.hook)
		defer f.strike(dutyServers, nil)
		time.Sleep(150 * time.Second) // Its lifetime, and two sweeps.
		expired = isGone()
	})
	knownbug.ShowsIf(t, "server-that-fails-one-owner-keeps-its-upkeep", !expired, "the fork is still there")
}

func TestServerReturnsToTheRanksOfAStoreThatIsSlowForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startDutyFleet(t)
		f.strike(1, storeFaults["writes fail"].hook)
		defer f.strike(dutyServers, nil)
		for n := 0; f.left.Load() == 0; n++ {
			f.succeeds("PUT", fmt.Sprint("repos/acme/r", n), "")
			f.succeeds("POST", fmt.Sprint("repos/acme/r", n, "/commits"), commitOf("first"))
			time.Sleep(time.Second)
		}
		f.strike(dutyServers, func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if slices.Contains(writeOps, call.Op) && !clock.Sleep(ctx, 1600*time.Millisecond) {
				return ctx.Err()
			}
			return apply()
		})
		time.Sleep(time.Minute)
		if left, returned := f.left.Load(), f.returned.Load(); left != returned {
			t.Errorf("%d servers have left the ranks, and %d have returned", left, returned)
		}
	})
}
