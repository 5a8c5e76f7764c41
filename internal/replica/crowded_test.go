package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestIdleReplicasGiveUpTheirDescriptors(t *testing.T) {
	const limit = 8
	synctest.Test(t, func(t *testing.T) {
		s := start(t, buckettest.NewMemory())
		s.cache.LimitFiles(limit)
		for i := range byte(2 * limit) {
			s.Close()
			s.Proposer = s.set.Open(wal.Repo(fmt.Sprint("acme/app", i)))
			s.serves(s.push(newBlob(i, largeBytes)))
			packs := slices.DeleteFunc(s.files(), func(name string) bool { return !strings.Contains(name, ".pack") })
			isOwn := func(name string) bool { return strings.Contains(name, fmt.Sprint("app", i, "%2F")) }
			if len(packs) > limit || !slices.ContainsFunc(packs, isOwn) {
				t.Fatalf("the cache has %v, want at most %d packs, with that of repository %d", packs, limit, i)
			}
			time.Sleep(idleAfter / 30)
		}
		s.checkEviction()
	})
}
