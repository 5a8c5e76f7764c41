package blocks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
	if 5*refused.Load() > 4*attempts.Load() {
		t.Errorf("%d attempts were refused, of %d; want under four in five", refused.Load(), attempts.Load())
	}
}

// putRecord is put for a file of the log.
func (w *world) putRecord() bucket.Link {
	w.files++
	return must(bucket.Write(context.Background(), w.store, fmt.Sprint(w.files, ".record"), []byte("entries")))
}

// scanning keeps so many requests of a server reading bytes that it lacks, until stop is called.
func (s *server) scanning(requests int) (stop func()) {
	var all sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	for range requests {
		link, ctx := s.world.put(1, bucket.ChunkBytes).link, bucket.WithCaller(ctx, bucket.Bulk)
		all.Go(func() {
			for ctx.Err() == nil {
				if _, err := s.Read(ctx, link, Route{}); err != nil && ctx.Err() == nil {
					s.world.t.Error(err)
					return
				}
			}
		})
	}
	return func() {
		cancel()
		all.Wait()
	}
}

func TestBlocksOfAFleetWithoutPeersLeaveAPushItsReads(t *testing.T) {
	inWorld(t, 40, func(t *testing.T, w *world, _ *server) {
		limit := rate.NewLimiter(60, 1)
		w.throttle(func(string) bool { return limit.Allow() })
		for _, s := range w.servers {
			defer s.scanning(30)()
		}
		time.Sleep(3 * time.Second)
		for i := range 20 {
			s, ctx, begun := w.server(i), bucket.WithCaller(t.Context(), bucket.Urgent), time.Now()
			_, errRecord := s.Read(t.Context(), w.putRecord(), Route{})
			errBlock := s.open(w.put(1, blockBytes)).read(ctx, 0, 1)
			errReadBack := bucket.Look(t.Context(), s.config.Bucket, w.putRecord().Key)
			if err := errors.Join(errRecord, errBlock, errReadBack); err != nil || time.Since(begun) > 6*time.Second {
				t.Fatalf("the reads of a push took %v, want under half of its time: %v", time.Since(begun), err)
			}
		}
	})
}

func TestRequestDoesNotWaitBehindAllOfAnothersReads(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		var attempts, answered atomic.Int64
		w.throttle(func(string) bool { return attempts.Add(1)%5 == 0 })
		var many sync.WaitGroup
		defer many.Wait()
		ctx := bucket.WithCaller(t.Context(), bucket.Bulk)
		for range 200 {
			link := w.put(1, bucket.ChunkBytes).link
			many.Go(func() {
				if _, err := s.Read(ctx, link, Route{}); err != nil {
					t.Error(err)
				}
				answered.Add(1)
			})
		}
		time.Sleep(3 * time.Second)
		before := answered.Load()
		_, err := s.Read(bucket.WithCaller(t.Context(), bucket.Bulk), w.put(1, bucket.ChunkBytes).link, Route{})
		if ahead := answered.Load() - before; err != nil || ahead > 10 {
			t.Errorf("it waited for %d of the other's reads, want a few: %v", ahead, err)
		}
	})
}

func TestLoneScanOfAStoreThatRefusesMostTakesFewReads(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		const stripes = 64
		var attempts, answered atomic.Int64
		w.throttle(func(string) bool {
			takes := 3*attempts.Add(1)%10 < 3
			if takes {
				answered.Add(1)
			}
			return takes
		})
		stop := s.scanning(1)
		time.Sleep(3 * time.Second)
		stop()
		answered.Store(0)
		f := s.open(w.put(stripes*stripeBytes, blockBytes))
		for i := range stripes * stripeBytes / blockBytes {
			must(0, f.read(t.Context(), i, i+1))
		}
		if answered.Load() > stripes/4 {
			t.Errorf("it took %d reads, want far fewer than its %d stripes", answered.Load(), stripes)
		}
	})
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
	var attempts, refused atomic.Int64
	for range 6 { // One round counts about a dozen attempts, which are too few to show a share.
		scanUnderALimit(t, &attempts, &refused)
	}
	if attempts.Load() == 0 || 4*refused.Load() > 3*attempts.Load() {
		t.Errorf("%d attempts were refused, of %d; want under three in four", refused.Load(), attempts.Load())
	}
}

func scanUnderALimit(t *testing.T, attempts, refused *atomic.Int64) {
	const stripes = 24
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
}

// The prefix answers other keys meanwhile, or was already refusing most reads. So it is overloaded, and not out.
func TestThrottledReadWaitsLongButNotForEver(t *testing.T) {
	for _, answering := range []bool{true, false} {
		for refusedFor, outlasts := range map[time.Duration]bool{50 * time.Second: true, 2 * time.Minute: false} {
			inWorld(t, 1, func(t *testing.T, w *world, s *server) {
				unlucky, other := w.put(blockBytes, blockBytes), w.put(1, bucket.ChunkBytes).link
				var (
					begun    time.Time
					attempts atomic.Int64
				)
				w.throttle(func(key string) bool {
					if key == other.Key {
						return attempts.Add(1)%10 == 0
					}
					return key != unlucky.link.Key || time.Since(begun) > refusedFor
				})
				if answering {
					defer s.scanning(1)()
				}
				for !answering && attempts.Load() < 50 {
					must(s.Read(t.Context(), other, Route{}))
				}
				begun = time.Now()
				if err := s.open(unlucky).read(t.Context(), 0, 1); (err == nil) != outlasts || (err != nil && !errors.Is(err, bucket.ErrUnavailable)) {
					t.Errorf("refused for %v, while others are answered: %v; the read ended with %v", refusedFor, answering, err)
				}
			})
		}
	}
}

func TestBulkReadsOfAPrefixThatFallsSilentEndAsInAnyOutage(t *testing.T) {
	for _, keys := range []int{1, 2, 4, 6, 50} {
		for refusedFor, outlasts := range map[time.Duration]bool{5 * time.Second: true, time.Hour: false} {
			inWorld(t, 1, func(t *testing.T, w *world, s *server) {
				var attempts atomic.Int64
				begun := time.Now()
				w.throttle(func(string) bool { return (keys == 50 && attempts.Add(1) == 5) || time.Since(begun) > refusedFor })
				var (
					reads  sync.WaitGroup
					failed atomic.Int64
				)
				for range keys {
					file := s.open(w.put(blockBytes, blockBytes))
					reads.Go(func() {
						if file.read(t.Context(), 0, 1) != nil {
							failed.Add(1)
						}
					})
				}
				reads.Wait()
				if (failed.Load() == 0) != outlasts || (!outlasts && time.Since(begun) > 12*time.Second) {
					t.Errorf("refused for %v: %d of %d reads failed, in %v", refusedFor, failed.Load(), keys, time.Since(begun))
				}
			})
		}
	}
}

// Refusals that all come in one moment, as a cold server's first reads meet them, do not show an outage.
func TestBulkReadsOutlastAStoreThatRefusesNineInTen(t *testing.T) {
	for seed := range uint64(20) {
		inWorld(t, 1, func(t *testing.T, w *world, s *server) {
			var (
				mu    sync.Mutex
				reads sync.WaitGroup
			)
			luck, begun := rand.New(rand.NewPCG(seed, 0)), time.Now()
			w.throttle(func(string) bool {
				mu.Lock()
				defer mu.Unlock()
				return time.Since(begun) > 12*time.Second || (time.Since(begun) > time.Second && luck.IntN(10) == 0)
			})
			for range 1 + 100*(seed%2) {
				link := w.put(1, bucket.ChunkBytes).link
				reads.Go(func() {
					if _, err := s.Read(bucket.WithCaller(t.Context(), bucket.Bulk), link, Route{}); err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				})
			}
			reads.Wait()
		})
	}
}

func TestLogSoonGivesUpOnAPrefixThatAnswersNothing(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		w.throttle(func(string) bool { return false })
		begun := time.Now()
		if _, err := s.Read(t.Context(), w.putRecord(), Route{}); !errors.Is(err, bucket.ErrUnavailable) || time.Since(begun) > 12*time.Second {
			t.Errorf("got %v after %v; want it to give up as any call does", err, time.Since(begun))
		}
	})
}

func TestKeysThatAreAlwaysRefusedHoldUpNoOther(t *testing.T) {
	for badKeys, limit := range map[int]time.Duration{1: time.Second, 3: time.Second, 10: 15 * time.Second} {
		inWorld(t, 1, func(t *testing.T, w *world, s *server) {
			good := w.put(1, blockBytes)
			w.throttle(func(key string) bool { return key == good.link.Key })
			var refused sync.WaitGroup
			defer refused.Wait()
			for range badKeys {
				link := w.put(1, bucket.ChunkBytes).link
				refused.Go(func() { _, _ = s.Read(bucket.WithCaller(t.Context(), bucket.Bulk), link, Route{}) })
			}
			time.Sleep(12 * time.Second)
			begun := time.Now()
			if err := s.open(good).read(t.Context(), 0, 1); err != nil || time.Since(begun) > limit {
				t.Errorf("beside %d such keys: got %v after %v, want the bytes within %v", badKeys, err, time.Since(begun), limit)
			}
		})
	}
}

// Nobody clones. Each server reads the records of three pushes a second, which in all is twice what the store allows.
func TestRecordsOfAFleetWithoutPeersAreReadInTime(t *testing.T) {
	const (
		pushes   = 60
		pushTime = 12 * time.Second
	)
	missedBy := func(servers int) int64 {
		var missed atomic.Int64
		inWorld(t, servers, func(t *testing.T, w *world, _ *server) {
			limit := rate.NewLimiter(30, 1)
			w.throttle(func(string) bool { return limit.Allow() })
			var reads sync.WaitGroup
			defer reads.Wait()
			for range pushes {
				record, begun := w.putRecord(), time.Now()
				for _, s := range w.servers {
					reads.Go(func() {
						switch _, err := s.Read(t.Context(), record, Route{}); {
						case err != nil && !errors.Is(err, bucket.ErrUnavailable):
							t.Error(err)
						case err != nil || time.Since(begun) > pushTime:
							missed.Add(1)
						}
					})
				}
				time.Sleep(time.Second / 3)
			}
		})
		return missed.Load()
	}
	if missed := missedBy(5); missed > 0 {
		t.Fatalf("%d reads failed or were late in a fleet whose records fit the limit", missed)
	}
	missed := missedBy(20)
	knownbug.ShowsIf(t, "large-fleet-without-peers", missed > 0, fmt.Sprintf("%d reads of records failed or took over %v", missed, pushTime))
}

func TestServerWithoutPeersReadsALongFileInFewRequests(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s.isolated = true
		file := s.open(w.put(4*loneStripeBytes, blockBytes))
		must(0, file.read(t.Context(), 1, 2))
		if read := s.readBytes.Load(); read != blockBytes {
			t.Errorf("%d bytes were read for one block", read)
		}
		if !bytes.Equal(must(file.Map(t.Context())), file.data) || s.reads.Load() != 6 {
			t.Errorf("it took %d reads, want one for the block, two around it, and three more", s.reads.Load())
		}
	})
}

func TestReadEndsInTimeWhenAThrottledPrefixFallsSilent(t *testing.T) {
	var took time.Duration
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		file, other := w.put(blockBytes, blockBytes), w.put(1, bucket.ChunkBytes).link
		var attempts atomic.Int64
		w.throttle(func(key string) bool { return key == other.Key && attempts.Add(1)%10 == 0 })
		for attempts.Load() < 50 {
			must(s.Read(t.Context(), other, Route{}))
		}
		begun := time.Now()
		if err := s.open(file).read(t.Context(), 0, 1); !errors.Is(err, bucket.ErrUnavailable) {
			t.Errorf("the read ended with %v", err)
		}
		took = time.Since(begun)
	})
	knownbug.ShowsIf(t, "some-failures-outlast-15s", took > 15*time.Second, fmt.Sprint("it failed after ", took))
}
