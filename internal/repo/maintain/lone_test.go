package maintain

import (
	"context"
	"testing"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
)

type lonePeer struct{ peer }

func (lonePeer) Isolated() bool { return true }

// A crowdedPeer has heard of 400 replicas.
type crowdedPeer struct{ peer }

func (crowdedPeer) WarmPeers(string) []cluster.Member { return make([]cluster.Member, 400) }

func TestServerWithoutPeersReadsNoPackForAPresentFile(t *testing.T) {
	readsNoPackForAPresentFile(t, func(p peer) replica.Peers { return lonePeer{p} })
}

func TestOneServerOfManyReadsNoPackForAPresentFile(t *testing.T) {
	readsNoPackForAPresentFile(t, func(p peer) replica.Peers { return crowdedPeer{p} })
}

func readsNoPackForAPresentFile(t *testing.T, among func(peer) replica.Peers) {
	t.Parallel()
	for _, versions := range []int{1, 4} { // The first are whole.
		inWorld(t, func(w *world) {
			f, warm := w.pushLongChains(versions), w.start()
			warm.runJob(func(ctx context.Context, j *job) error { return derive.SnapshotPack(ctx, j.Job, true) })
			self := cluster.Member{Name: "lone"}
			lone := w.startWith(func(_ *server, c *replica.Config) {
				c.Peers = among(peer{&network{members: []cluster.Member{self}}, self})
			})
			lone.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
				ctx := lone.Context()
				must(snap.Objects(ctx).Opened())
				reads := lone.requestsOf(readsAPack, func() {
					for _, file := range f.files {
						_, body, err := snap.WithShortcut(ctx, snap.Objects(ctx)).Read(file.id())
						if err != nil || string(body) != string(file.body) {
							t.Errorf("got %d bytes, want %d: %v", len(body), len(file.body), err)
						}
					}
				})
				if reads > 0 {
					t.Errorf("with %d versions, it read packs %d times", versions, reads)
				}
			})
		})
	}
}
