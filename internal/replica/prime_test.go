package replica_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/replica"
)

// A joining server has so many peers, which say that the repository is busy.
type joining struct {
	replica.Peers
	others int
}

func (j joining) Rank(repo string) []cluster.Member {
	return append(j.Peers.Rank(repo), make([]cluster.Member, j.others)...)
}

func (j joining) Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error) {
	if name == "busy" {
		return []byte("no-name\n" + testRepo), nil
	}
	return j.Peers.Call(ctx, to, name, body)
}

func TestNewServerOfALargeFleetOpensItsBusyRepositoriesFirst(t *testing.T) {
	for _, c := range []struct {
		others  int
		isStuck bool
	}{{8, false}, {400, false}, {400, true}} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			writer := start(t, store)
			writer.push(newBlob(1, warmedBytes))
			writer.push(newBlob(2, 100))
			writer.gc()
			reader := startAmong(t, store, 0, joining{start(t, store).peers, c.others})
			letGo := reader.holdBack(packReads)
			reader.set.Prime()
			synctest.Wait()
			if got := reader.set.IsPriming(); got != (c.others > 8) {
				t.Fatalf("%+v: priming: %t", c, got)
			}
			if !c.isStuck {
				letGo()
			}
			time.Sleep(11 * time.Second)
			if reader.set.IsPriming() {
				t.Errorf("%+v: it is still not ready", c)
			}
			if c.isStuck || c.others == 8 {
				return
			}
			snap, reads := reader.confirm(), reader.count(packReads)
			defer snap.Release()
			if _, found, err := snap.Objects(t.Context()).Find(newBlob(3, 100).id()); found || err != nil || reads.Load() > 0 {
				t.Errorf("found: %t, %v, after %d reads", found, err, reads.Load())
			}
		})
	}
}

// A listening server keeps its handlers where a test can call them.
type listening struct {
	crowded
	handlers map[string]func(context.Context, cluster.Member, []byte) ([]byte, error)
}

func (l listening) Handle(name string, handler func(context.Context, cluster.Member, []byte) ([]byte, error)) {
	l.handlers[name] = handler
	l.crowded.Handle(name, handler)
}

func TestServerNamesARepositoryToNewOnesOnlyWhileItIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		writer := start(t, store)
		peers := listening{crowded{start(t, store).peers}, map[string]func(context.Context, cluster.Member, []byte) ([]byte, error){}}
		reader := startAmong(t, store, 0, peers)
		for _, c := range []struct {
			pushes int
			want   string
		}{{1, ""}, {8, string(testRepo)}} {
			for range c.pushes {
				writer.tick()
				reader.confirm().Release()
			}
			if got := must(peers.handlers["busy"](t.Context(), cluster.Member{}, nil)); string(got) != c.want {
				t.Errorf("after %d more entries it named %q", c.pushes, got)
			}
		}
	})
}

// writeTables makes some packs whose hash tables are not in their tails.
func writeTables(writer *server, packs int) {
	for p := range packs {
		blobs := make([]blob, 12_000)
		for i := range blobs {
			blobs[i].body = fmt.Appendf(nil, "%d %d", p, i)
		}
		writer.pushPack(blobs[0], packOf(blobs))
	}
}

func awaitPrimed(s *server) time.Duration {
	begun := time.Now()
	for s.set.Prime(); s.set.IsPriming(); {
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(begun)
}

func TestNewServerIsNotReadyWhileItsHashTablesAreStillComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packs, readTime = 6, 4 * time.Second
		store := buckettest.NewMemory()
		writeTables(start(t, store), packs)
		reader := startAmong(t, store, 0, joining{crowded{start(t, store).peers}, 400})
		var reads atomic.Int64
		reader.when(packReads, func(ctx context.Context, apply func() error) error {
			clock.Sleep(ctx, time.Duration(reads.Add(1))*readTime) // Those that begin together share a link.
			return cmp.Or(ctx.Err(), apply())
		})
		if took := awaitPrimed(reader); reads.Load() != packs || took/readTime != packs {
			t.Errorf("it was ready after %v and %d reads", took, reads.Load())
		}
	})
}

// A pinging server notes whom it has pinged.
type pinging struct {
	joining
	pinged *sync.Map
}

func (pinging) Rank(string) []cluster.Member {
	return append([]cluster.Member{{Name: "committer"}}, make([]cluster.Member, 400)...)
}

func (p pinging) WarmPeers(name string) []cluster.Member {
	if strings.HasSuffix(name, "keepers") {
		return []cluster.Member{{Name: "keeper 1"}, {Name: "keeper 2"}}
	}
	return make([]cluster.Member, 400)
}

func (p pinging) Ping(_ context.Context, m cluster.Member) error {
	p.pinged.Store(m.Name, true)
	return nil
}

func TestFirstRequestOfANewServerBorrowsOnOpenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		writer := start(t, store)
		writer.push(newBlob(1, 100))
		peers := pinging{joining{Peers: start(t, store).peers}, new(sync.Map)}
		reader := startAmong(t, store, 0, peers)
		for reader.set.Prime(); reader.set.IsPriming(); time.Sleep(40 * time.Millisecond) {
			writer.tick()
		}
		for _, name := range []string{"committer", "keeper 1", "keeper 2"} {
			if _, ok := peers.pinged.Load(name); !ok {
				t.Errorf("it has not called the %s", name)
			}
		}
		snap := reader.confirm()
		defer snap.Release()
		if !snap.WithShortcut(t.Context(), snap.Objects(t.Context())).Borrows() {
			t.Error("it would not borrow")
		}
	})
}
