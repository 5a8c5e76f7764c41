package replica

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
)

// placed is a server that has a place among the replicas of every repository.
type placed struct {
	alone
	place, set int
}

func (p placed) WarmPeers(string) []cluster.Member {
	warmPeers := make([]cluster.Member, p.set)
	warmPeers[p.place] = p.Self()
	return warmPeers
}

func TestPaceFallsDownTheTreeAndRisesWithTheBacklog(t *testing.T) {
	for _, test := range []struct {
		peers                          placed
		missingMiB, waiters, wantedMiB int64
	}{
		{placed{place: 7, set: 8}, 6, 0, 96},
		{placed{place: 2, set: 400}, 6, 0, 96},
		{placed{place: 100, set: 400}, 6, 0, 20},
		{placed{place: 399, set: 400}, 6, 0, 5},
		{placed{place: 399, set: 400}, 300, 0, 30},
		{placed{place: 399, set: 400}, 6, 1, 96},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newSet(t, buckettest.NewMemory(), test.peers).Open(peerRepo)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.pending = []*localPack{{link: bucket.Link{Size: test.missingMiB << 20}}}
			c.packWaiters.Store(test.waiters)
			if pace := c.backgroundPaceLocked() >> 20; pace != test.wantedMiB {
				t.Errorf("%d MiB a second", pace)
			}
		})
	}
}
