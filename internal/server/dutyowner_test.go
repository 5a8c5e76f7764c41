package server

import (
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/log/wal"
)

func TestPassedChangesLandThoughSomeServersCannotWriteTheirOwnersKeys(t *testing.T) {
	const repos = 8
	var left int
	synctest.Test(t, func(t *testing.T) {
		f, waiting := startDutyFleet(t), map[int]func() bool{}
		for n := range repos { // Each ranks the servers in another order.
			repo := fmt.Sprint("repos/acme/r", n)
			f.do("PUT", repo, "")
			f.do("POST", repo+"/commits", commitOf("first"))
			waiting[n] = dutyRows["waiting landings and queues"].begin(f, repo)
		}
		f.strike(2, storeFault{ops: writeOps, prefix: wal.IndexPrefix + "acme/"}.hook)
		defer f.strike(dutyServers, nil)
		for begun := time.Now(); len(waiting) > 0 && time.Since(begun) < 3*time.Minute; time.Sleep(5 * time.Second) {
			maps.DeleteFunc(waiting, func(_ int, isDone func() bool) bool { return isDone() })
		}
		left = len(waiting)
	})
	knownbug.ShowsIf(t, "server-that-fails-one-owner-stops-its-landings", left > 0, fmt.Sprintf("%d of %d changes still wait", left, repos))
}
