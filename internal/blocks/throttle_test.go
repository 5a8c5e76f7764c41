package blocks

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
	"kedge.dev/kedge/internal/cluster"
)

// A throttlingDriver reads a world's bucket.
type throttlingDriver struct {
	retry.Driver
	store bucket.Bucket
	takes func(key string) bool
}

func (d throttlingDriver) ReadAt(ctx context.Context, _ *retry.Attempt, key string, dst []byte, offset int64) (bucket.Tag, error) {
	time.Sleep(10 * time.Millisecond)
	if !d.takes(key) {
		return "", retry.ErrNotNow
	}
	return "", d.store.ReadAt(ctx, key, dst, offset)
}

// Get answers the pings, which have another prefix.
func (throttlingDriver) Get(context.Context, *retry.Attempt, string, bucket.Version, int) ([]byte, bucket.Info, bucket.Tag, error) {
	return nil, bucket.Info{}, "", retry.Final(bucket.ErrNotFound)
}

// throttle also parts the servers from each other.
func (w *world) throttle(takes func(key string) bool) {
	for _, s := range w.servers {
		s.view = []cluster.Member{s.self}
		s.config.Bucket = bucket.Monitored(retry.Wrap(throttlingDriver{store: w.store, takes: takes}))
	}
}

func TestFleetLeavesTheLogAShareOfAThrottledPrefix(t *testing.T) {
	const readers = 100
	var attempts, refused atomic.Int64
	inWorld(t, 20, func(t *testing.T, w *world, _ *server) {
		pack, limit := w.put(readers+1, bucket.ChunkBytes), rate.NewLimiter(500, 50)
		settled := time.Now().Add(5 * time.Second)
		w.throttle(func(string) bool {
			takes := limit.Allow()
			if time.Now().After(settled) {
				attempts.Add(1)
				if !takes {
					refused.Add(1)
				}
			}
			return takes
		})
		var fleet sync.WaitGroup
		defer fleet.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for _, s := range w.servers {
			for i := range int64(readers) {
				tail := must(bucket.LinkOf(pack.link.Key, bytes.NewReader(pack.data[i+1:]), 1, bucket.ChunkBytes))
				tail.Offset = i + 1
				fleet.Go(func() {
					for ctx.Err() == nil {
						_, _ = s.Read(ctx, tail, Route{})
					}
				})
			}
		}
		time.Sleep(10 * time.Second)
	})
	// A read of a record has the same odds as any other.
	knownbug.ShowsIf(t, "zone-returns-at-once", 5*refused.Load() > 4*attempts.Load(),
		fmt.Sprint(refused.Load(), " attempts were refused, of ", attempts.Load()))
}

func TestServersWithoutPeersReadABlockOnlyOnce(t *testing.T) {
	const servers = 8
	var reads atomic.Int64
	inWorld(t, servers, func(t *testing.T, w *world, _ *server) {
		f := w.put(blockBytes, blockBytes)
		w.throttle(func(string) bool { return reads.Add(1) > 0 })
		for _, s := range w.servers {
			must(0, s.open(f).read(t.Context(), 0, 1))
		}
	})
	knownbug.ShowsIf(t, "large-fleet-without-peers", reads.Load() >= servers, "the store's load grows with the fleet")
}

func TestSteadyShareOfRefusalsCostsOnlyTheRetries(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		const scans = 40
		var refused sync.Map
		w.throttle(func(key string) bool {
			_, again := refused.LoadOrStore(key, true)
			return again
		})
		begun := time.Now()
		for range scans {
			must(0, s.open(w.put(2*blockBytes, blockBytes)).read(t.Context(), 0, 2))
		}
		if each := time.Since(begun) / scans; each > 200*time.Millisecond {
			t.Errorf("a read that was refused once took %v, want one backoff and two round trips", each)
		}
	})
}

func TestScansOfAThrottledPrefixEnd(t *testing.T) {
	if share := scanUnderALimit(t); share > 0.75 {
		t.Errorf("%.2f of the attempts were refused, want under three in four", share)
	}
}

// A read of a record has the same odds as any other, and a push needs several in turn.
func TestScansLeaveTheLogAShareOfAThrottledPrefix(t *testing.T) {
	share := scanUnderALimit(t)
	knownbug.ShowsIf(t, "blocks-starve-the-log", share > 0.3, fmt.Sprintf("%.2f of the attempts were refused", share))
}

func scanUnderALimit(t *testing.T) (refusedShare float64) {
	const stripes = 24
	var attempts, refused atomic.Int64
	inWorld(t, 6, func(t *testing.T, w *world, _ *server) {
		pack, limit := w.put(stripes*stripeBytes, blockBytes), rate.NewLimiter(12, 1)
		settled := time.Now().Add(3 * time.Second)
		w.throttle(func(string) bool {
			takes := limit.Allow()
			if time.Now().After(settled) {
				attempts.Add(1)
				if !takes {
					refused.Add(1)
				}
			}
			return takes
		})
		var scans sync.WaitGroup
		for _, s := range w.servers {
			f := s.open(pack)
			scans.Go(func() {
				for at := int64(0); at < f.Size(); at += blockBytes {
					if err := f.ReadAt(t.Context(), make([]byte, 1), at); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		scans.Wait()
	})
	return float64(refused.Load()) / float64(attempts.Load())
}

func TestUnluckyReadGoesOnOnlyWhileOthersAreAnswered(t *testing.T) {
	for _, answering := range []bool{true, false} {
		inWorld(t, 1, func(t *testing.T, w *world, s *server) {
			unlucky, other, begun := w.put(blockBytes, blockBytes), w.put(blockBytes, blockBytes), time.Now()
			w.throttle(func(key string) bool { return key != unlucky.link.Key || time.Since(begun) > 2*bucket.GiveUpAfter })
			if answering {
				f := s.open(other)
				time.AfterFunc(time.Second, func() { must(0, f.read(t.Context(), 0, 1)) })
			}
			if err := s.open(unlucky).read(t.Context(), 0, 1); (err == nil) != answering {
				t.Errorf("others are answered: %v; the read ended with %v", answering, err)
			}
		})
	}
}
