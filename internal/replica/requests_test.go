package replica_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/rollup"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/maintain"
)

// firstOfTwo has a peer, which it never needs.
type firstOfTwo struct{ replica.Peers }

func (p firstOfTwo) Rank(string) []cluster.Member {
	return []cluster.Member{p.Self(), {Name: "second"}}
}

// startWhole returns a server that checks its store, tends its repository and writes rollups, as a real one does.
func startWhole(t *testing.T, store *buckettest.Memory, peers replica.Peers) *server {
	s, disk := &server{t: t, store: store.Client()}, must(cache.Open(t.TempDir(), 0))
	must(bucket.Write(t.Context(), store, cluster.IDKey, []byte("ours")))
	pinned := bucket.NewPinned(s.store)
	pinned.Hints = wal.MarkerPrefix
	pinned.Pin(cluster.IDKey, "ours")
	rollups := rollup.NewWriter(pinned, slog.New(slog.DiscardHandler))
	config := replica.Config{Bucket: pinned, Cache: disk, Peers: peers, Rollups: true, Clock: age.NewClock(store.Client(), retain)}
	set := propose.New(config, propose.Config{OnCommit: func(repo wal.Repo, head commit.Head, added commit.Added) {
		s.upkeep.OnCommit(repo, head, added)
		rollups.OnCommit(repo, head)
	}})
	s.set = set
	s.peers, _ = set.Peers()
	s.Proposer = set.Open(testRepo)
	s.upkeep = maintain.New(maintain.Config{Bucket: pinned, Replicas: set, Retain: retain})
	t.Cleanup(func() {
		rollups.Close()
		s.upkeep.Close()
		set.Close()
		disk.Close()
	})
	return s
}

// pushQuietly lists the refs, pushes, and then waits until all that follows from the push is done.
func (s *server) pushQuietly(i int) blob {
	must(s.ConfirmHead(s.t.Context()))
	s.Warn()
	synctest.Wait() // The warning is ahead by the read that the push waits for.
	b := s.push(blob{body: fmt.Append(newBlob(byte(i), 1000).body, i)})
	time.Sleep(3 * rollup.QuietTime)
	return b
}

func TestRequestsOfQuietPushesAndColdClones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pushes = 110 // A pack of over 128 KiB is read by block, at a request for each MiB.
		store := buckettest.NewMemory()
		s := startWhole(t, store, firstOfTwo{startWhole(t, store, nil).peers})
		calls := make(chan buckettest.Call, 100*pushes)
		s.when(func(call buckettest.Call) bool { calls <- call; return false }, nil)
		var blobs []blob
		for i := range pushes {
			blobs = append(blobs, s.pushQuietly(i))
			if i > 12 && i%7 != 0 {
				continue
			}
			cold := startWhole(t, store, nil)
			requests := cold.count(func(buckettest.Call) bool { return true })
			must(cold.ConfirmHead(t.Context())) // Git asks without its token, lists and fetches.
			must(cold.ConfirmHead(t.Context()))
			cold.serves(blobs...)
			if requests.Load() > 6 {
				t.Errorf("after %d pushes a cold clone makes %d requests, want at most 6", i+1, requests.Load())
			}
		}
		var reads, writes float64
		for len(calls) > 0 {
			switch (<-calls).Op {
			case buckettest.Get, buckettest.ReadAt:
				reads++
			case buckettest.Delete: // It is free.
			default:
				writes++
			}
		}
		// Three reads are on the push's path: two of the index, and one of the record that it carries. One more follows its swap.
		if writes > 3*pushes || reads > 6.3*pushes {
			t.Errorf("a quiet push makes %.2f requests at a write's price and %.2f reads, want at most 3 and 6.3", writes/pushes, reads/pushes)
		}
	})
}

func TestRollupIsOnlyACache(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"damaged":   func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
		"cut short": func(data []byte) []byte { return data[:len(data)/2] },
		"garbage":   func([]byte) []byte { return []byte("\xff\xff\xff") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := buckettest.NewMemory()
				s, key := startWhole(t, store, nil), testRepo.RollupKey(0)
				var blobs []blob
				for i := range 8 {
					blobs = append(blobs, s.pushQuietly(i))
				}
				data, _, err := store.Get(t.Context(), key, bucket.Absent)
				if err != nil {
					t.Fatal(err)
				}
				must(bucket.Write(t.Context(), store, key, spoil(bytes.Clone(data))))
				startWhole(t, store, nil).serves(blobs...)
			})
		})
	}
}

func TestCollectionLeavesNoGarbageInARollup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		s := startWhole(t, store, nil)
		s.set.KeepTime()
		secret := s.pushQuietly(0)
		for i := range 7 {
			s.pushQuietly(i + 1)
		}
		holders := func(ctx context.Context) (keys []string) {
			for _, o := range must(bucket.ListAll(ctx, store, "")) {
				if data, _, _ := store.Get(ctx, o.Key, bucket.Absent); bytes.Contains(data, secret.body[:100]) {
					keys = append(keys, o.Key)
				}
			}
			return keys
		}
		if keys := holders(t.Context()); len(keys) != 2 {
			t.Fatalf("the object is in %v, want its record and the rollup", keys)
		}
		s.expire(secret)
		s.gc()
		time.Sleep(3 * rollup.QuietTime)
		if keys := holders(t.Context()); len(keys) > 0 {
			t.Errorf("what was collected is still in %v", keys)
		}
	})
}
