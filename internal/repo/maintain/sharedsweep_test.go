package maintain

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A fleetPeer is one of several servers that all reach each other.
type fleetPeer struct {
	*onePeer
	all    *[]*fleetPeer
	paused atomic.Bool
	calls  atomic.Int64
}

func (p *fleetPeer) Rank(repo string) (ranked []cluster.Member) {
	all := *p.all
	for i := range all {
		ranked = append(ranked, all[(int(crc32.ChecksumIEEE([]byte(repo))>>8)+i)%len(all)].Self())
	}
	return ranked
}

func (p *fleetPeer) find(ctx context.Context, m cluster.Member) (*fleetPeer, error) {
	other := (*p.all)[slices.IndexFunc(*p.all, func(o *fleetPeer) bool { return o.name == m.Name })]
	if other.paused.Load() {
		<-ctx.Done()
		return nil, cluster.ErrUnreachable
	}
	return other, nil
}

func (p *fleetPeer) Ping(ctx context.Context, m cluster.Member) error {
	_, err := p.find(ctx, m)
	return err
}

func (p *fleetPeer) Call(ctx context.Context, m cluster.Member, name string, body []byte) ([]byte, error) {
	other, err := p.find(ctx, m)
	if err != nil {
		return nil, err
	}
	if name == visitCall {
		other.calls.Add(1)
	}
	handler, _ := other.handlers.Load(name)
	return handler.(peerHandler)(ctx, p.Self(), body)
}

// startFleet starts servers on a store that takes storeCall for each call.
func (w *world) startFleet(count int) (servers []*server, peers []*fleetPeer) {
	for i := range count {
		peers = append(peers, &fleetPeer{onePeer: &onePeer{name: fmt.Sprint("s", i)}, all: &peers})
	}
	for _, p := range peers {
		s := w.startWith(func(_ *server, c *replica.Config) { c.Peers = p })
		s.client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(storeCall)
			return apply()
		})
		servers = append(servers, s)
	}
	return servers, peers
}

func TestSweepOfLargerRepositoriesIsSharedAmongServers(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		const repos = 16
		w.idleRepos("idle", repos, smallStoredBytes)
		servers, peers := w.startFleet(8)
		for _, s := range servers {
			s.pools = newPools(littleMemory)
		}
		begun := time.Now()
		report := must(servers[0].SweepAll(w.Context(), DefaultSweepRate, func(string) {}))
		if took := time.Since(begun); took > 15*time.Second || report.Collected != repos || report.DeletedBytes == 0 {
			t.Errorf("the sweep took %v for %+v", took, report)
		}
		if peers[1].calls.Load() == 0 {
			t.Error("a peer was given no visit")
		}
	})
}

func TestSweepVisitsForAPeerThatIsPausedOrHasNoStorage(t *testing.T) {
	inWorld(t, func(w *world) {
		const repos = 12
		w.idleRepos("idle", repos, 10)
		servers, peers := w.startFleet(3)
		peers[1].paused.Store(true)
		servers[2].client.Intercept(func(context.Context, buckettest.Call, func() error) error { return bucket.ErrUnavailable })
		if report := servers[0].sweepAll(); report.Collected != repos || peers[2].calls.Load() == 0 {
			t.Errorf("the sweep did %+v, and asked the server with no storage %d times", report, peers[2].calls.Load())
		}
	})
}

func TestSpansListEachRepositoryOnceAndInOrder(t *testing.T) {
	inWorld(t, func(w *world) {
		var want []string
		for i := range 850 {
			// Their indexes sort in this order, and their data in the opposite one.
			for _, suffix := range []string{"", ".b", ".b-c"} {
				repo := wal.Repo(fmt.Sprintf("acme/r%04d%s", i, suffix))
				want = append(want, repo.DataPrefix())
				must(bucket.Write(w.Context(), w.bucket, repo.IndexKey(), []byte("x")))
				must(bucket.Write(w.Context(), w.bucket, repo.NewKey(0, wal.KindRecord), []byte("x")))
				must(bucket.Write(w.Context(), w.bucket, repo.NewKey(1, wal.KindRecord), []byte("x")))
			}
		}
		slices.Sort(want)
		s := w.start()
		for _, skipped := range []int{0, 1, 1001} {
			var after string
			if skipped > 0 {
				after = want[skipped-1] + pastGenerations
			}
			var got []string
			for inv, err := range (lister{s.config.Bucket, s.config.Log}).inventories(w.Context(), after) {
				if err != nil || inv.Keys != 2 {
					t.Fatalf("listed %+v, want 2 keys: %v", inv, err)
				}
				got = append(got, inv.Repo.DataPrefix())
			}
			if !slices.Equal(got, want[skipped:]) {
				t.Errorf("after %q: listed %d repositories, want %d in order", after, len(got), len(want)-skipped)
			}
		}
	})
}

// The deletion's server died before it had dated it. So its window begins only now, however short that is.
func TestSweepDoesNotWaitOutAWindowThatItHasJustBegun(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 10 * time.Second
		dying, s := w.start(), w.start()
		dying.push("main", git.ID{}, adding(blob(1, 10)))
		dying.log(wal.Entry{Delete: &wal.Delete{}})
		dying.client.Intercept(func(context.Context, buckettest.Call, func() error) error { return bucket.ErrUnavailable })
		time.Sleep(2 * deletedWindows * w.retain)
		begun := time.Now()
		if report, took := s.sweepAll(), time.Since(begun); took >= w.retain || report.Failed > 0 {
			t.Errorf("the sweep took %v for %+v, want less than a window", took, report)
		}
		time.Sleep(2 * deletedWindows * w.retain)
		s.sweepAll()
		if keys, _ := w.usage(testRepo.DataPrefix()); keys > 0 {
			t.Errorf("the next sweep left %d keys of the deleted repository", keys)
		}
	})
}
