package replica

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

func TestSeedTakesAFewAtATimeAndForgetsThoseThatStopAsking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s seeded
		admits := func(name string) bool {
			_, err := s.admit(t.Context(), cluster.Member{Name: name}, nil)
			return err == nil
		}
		if !admits("a") || !admits("b") || admits("c") || !admits("a") {
			t.Fatal("the first two, and only they, should have a place")
		}
		for range 2 {
			time.Sleep(seedIdleTime * 3 / 4)
			s.renew(cluster.Member{Name: "a"})
			s.renew(cluster.Member{Name: "c"})
		}
		if !admits("d") || admits("e") {
			t.Fatal("only the place of the one that fell silent should be free")
		}
	})
}

// The cold replica knows the index already, so no read of it brings news.
func TestDemandWarmsAReplicaThoughNobodyPushes(t *testing.T) {
	for name, outage := range map[string]time.Duration{"at once": 0, "after a failure": time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := buckettest.NewMemory()
				writer := newSet(t, store.Client(), nil).Open(peerRepo)
				empty, err := writer.Confirm(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				defer empty.Release()
				noPeer := onePeer{answer: func(context.Context, []byte, io.Writer) error { return errNotHere }}
				cold := newSet(t, store, noPeer).Open(peerRepo)
				_, errCreate := writer.Propose(t.Context(), empty.State, wal.Entry{Create: &wal.Create{}})
				if _, err := cold.ConfirmHead(t.Context()); errors.Join(errCreate, err) != nil {
					t.Fatal(errCreate, err)
				}
				begun := time.Now()
				store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
					if call.Op == buckettest.ReadAt && time.Since(begun) < outage {
						return errNotHere
					}
					return apply()
				})
				for _, relays := cold.Relay(); relays; _, relays = cold.Relay() {
					time.Sleep(time.Second)
					if time.Since(begun) > outage+time.Minute {
						t.Fatal("the replica is still cold")
					}
				}
			})
		})
	}
}
