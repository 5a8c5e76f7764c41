package blocks

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

func TestRecordsAreReadWhileAFleetWantsMoreThanTheStoreGives(t *testing.T) {
	inWorld(t, 20, func(t *testing.T, w *world, first *server) {
		const readers, records = 100, 300
		pack, record := w.put(readers+1, bucket.ChunkBytes), w.put(100, bucket.ChunkBytes)
		limit, attempts := rate.NewLimiter(500, 50), 0
		w.throttle(func(key string) bool {
			if key == record.link.Key {
				attempts++
			}
			return limit.Allow()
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
		time.Sleep(5 * time.Second)
		for range records {
			if _, err := first.Read(ctx, record.link, Route{}); err != nil {
				t.Fatal(err)
			}
		}
		if attempts > 2*records {
			t.Errorf("%d records took %d attempts, want fewer than two each", records, attempts)
		}
	})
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

func TestShortReadPassesTheScansOfAThrottledRepository(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		const stripes, perStripe = 48, stripeBytes / blockBytes
		f, other := s.open(w.put(stripes*stripeBytes, blockBytes)), s.open(w.put(blockBytes, blockBytes))
		var attempts atomic.Int64
		w.throttle(func(key string) bool { return key == other.stored.link.Key || attempts.Add(1)%2 == 0 })
		for range shareAttempts {
			must(s.Read(t.Context(), w.put(1, bucket.ChunkBytes).link, Route{}))
		}
		for i := range stripes {
			f.begin(t, i*perStripe, (i+1)*perStripe)
		}
		if !s.limits[forRequest].TryAcquire(s.laneBytes / 2) {
			t.Fatal("the scans have filled the lane, which other repositories need")
		}
		s.limits[forRequest].Release(s.laneBytes / 2)
		before := attempts.Load()
		if err := other.read(t.Context(), 0, 1); err != nil || attempts.Load() > before+2 {
			t.Errorf("got %v after %d attempts of scans, want the block after two at most", err, attempts.Load()-before)
		}
	})
}

func TestReadsOfARepositoryThatIsTurnedAwayForGoodFailTogether(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		const scans = 20
		f := s.open(w.put(2*scans*blockBytes, blockBytes))
		var takes atomic.Bool
		w.throttle(func(string) bool { return takes.Load() })
		var reads []*task
		for i := range scans {
			reads = append(reads, f.begin(t, 2*i, 2*i+2))
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(14 * time.Second)
		synctest.Wait()
		for i, read := range reads {
			if !errors.Is(read.err, bucket.ErrUnavailable) {
				t.Fatalf("read %d: got %v, want it to have given up", i, read.err)
			}
		}
		takes.Store(true)
		begun := time.Now()
		for i := range scans {
			must(0, f.read(t.Context(), 2*i, 2*i+2))
		}
		if took := time.Since(begun); took > 5*time.Second {
			t.Errorf("once the store was back, they took %v", took)
		}
	})
}
