package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func countReadsOf(store *buckettest.Memory) *atomic.Int32 {
	reads := new(atomic.Int32)
	store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Get {
			reads.Add(1)
		}
		return apply()
	})
	return reads
}

func TestRestartedPeerIsGreetedWithItsNewKey(t *testing.T) {
	t.Parallel()
	store := buckettest.NewMemory()
	nodes := []*node{startNode(t, store.Client(), "a"), startNode(t, store.Client(), "b")}
	awaitAgreement(t, nodes...)
	a, b := nodes[0], nodes[1]
	// It is as if the two had last met in an earlier run of b.
	a.keys.byName.Store("b", peerKey{"that of an earlier run", b.roster.ownStatus().Run - 1})
	var refused atomic.Int32
	b.middleware.Store(new(countStaleGreetings(&refused, b)))
	w, err := a.connect(t.Context(), b.Self(), "test")
	if err != nil {
		t.Fatal(err)
	}
	w.close()
	if n := refused.Load(); n > 0 {
		t.Errorf("%d greetings named the earlier key", n)
	}
}

func countStaleGreetings(count *atomic.Int32, callee *node) middleware {
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if publicKey(r.Header.Get(calleeKeyHeader)) != callee.directory.identity.Load().key {
			count.Add(1)
		}
		next.ServeHTTP(w, r)
	}
}

func TestKeysOfALargeZoneAreReadAheadOnceForEachRun(t *testing.T) {
	for size, want := range map[int]int32{8: 0, 40: 40} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			c := &Cluster{running: t.Context(), roster: newRoster(Member{Name: "self"}, "near", slog.New(slog.DiscardHandler))}
			c.directory = newDirectory(store, c.roster, time.Hour)
			reads := countReadsOf(store)
			go c.readKeysAhead(t.Context())
			start := func(zone string, count int, run uint64) {
				for i := range count {
					s := status{Name: fmt.Sprint(zone, i), URL: "http://host", Zone: zone, Run: run}
					if _, err := bucket.Write(t.Context(), store, entryKey(s.Name), encode(entry{status: s, Key: publicKey(fmt.Sprint(run))})); err != nil {
						t.Fatal(err)
					}
					c.roster.gossipAlive(s)
				}
			}
			start("near", size, 1)
			start("far", size, 1)
			time.Sleep(time.Second)
			if n := reads.Load(); n > 10 {
				t.Errorf("%d reads in a second", n)
			}
			time.Sleep(newcomerTime)
			if n := reads.Swap(0); n != want {
				t.Errorf("%d reads in a zone of %d", n, size)
			}
			start("near", size/4, 2)
			time.Sleep(time.Hour)
			if n, key := reads.Load(), c.keys.known("near0"); n != want/4 || (want > 0 && key != "2") {
				t.Errorf("%d reads after %d have restarted, and a key is %q", n, size/4, key)
			}
		})
	}
}

// A storeBound is a peer that answers a ping once each end has read the other's key.
type storeBound struct {
	*Cluster
	answers   bool
	suspected atomic.Bool
}

func (p *storeBound) Suspect(Member) { p.suspected.Store(true) }

func (p *storeBound) Ping(ctx context.Context, m Member) error {
	begun := time.Now()
	if err := p.readKey(ctx, m.Name); err != nil || (p.answers && clock.Sleep(ctx, time.Since(begun))) {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestStrangerIsNotGivenUpForASlowStore(t *testing.T) {
	for _, answers := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			store.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
				time.Sleep(time.Second)
				return apply()
			})
			c := &Cluster{running: t.Context(), roster: newRoster(Member{Name: "self"}, "near", slog.New(slog.DiscardHandler))}
			c.directory = newDirectory(store, c.roster, time.Hour)
			peer := &storeBound{Cluster: c, answers: answers}
			if alive := NewWatchdog(t.Context(), peer).Alive(Member{Name: "other"}); alive != answers || peer.suspected.Load() == answers {
				t.Errorf("a peer that answers (%v) is alive: %v", answers, alive)
			}
			time.Sleep(time.Minute)
		})
	}
}
