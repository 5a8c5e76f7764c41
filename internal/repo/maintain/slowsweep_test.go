package maintain

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// All waits in this file are by the world's fake clock.
const storeCall = 30 * time.Millisecond

// idleRepos makes repositories that each have a live file of some size, and garbage whose window has just ended.
func (w *world) idleRepos(owner string, count, size int) {
	s := w.start()
	for i := range count {
		r := s.on(wal.Repo(fmt.Sprint(owner, "/", i)))
		first := r.push("main", git.ID{}, adding(blob(i, 10)))
		r.push("main", first, adding(blob(count+i, size)))
	}
	w.outliveRetention()
}

func (w *world) startOnSlowStore() *server {
	s := w.start()
	s.client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
		time.Sleep(storeCall)
		return apply()
	})
	return s
}

// With littleMemory, a small repository has one slot.
const littleMemory = minSmallJobs * 16 * smallJobBytes

func sweepsInTime(t *testing.T, repos, size int, memory int64) (err error) {
	const limit = 15 * time.Second
	inWorld(t, func(w *world) {
		w.idleRepos("idle", repos, size)
		begun := time.Now()
		s := w.startOnSlowStore()
		s.pools = newPools(memory)
		report := must(s.SweepAll(w.Context(), 1000, func(string) {}))
		if report.Visited != repos || report.Collected != repos {
			w.Fatalf("the sweep did %+v", report)
		}
		if took := time.Since(begun); took > limit {
			err = fmt.Errorf("the sweep took %v for %+v, at %v a call", took, report, storeCall)
		}
	})
	return err
}

func TestSweepOfManyIdleRepositoriesEndsInTime(t *testing.T) {
	if err := sweepsInTime(t, 40, 10, 16<<30); err != nil {
		t.Error(err)
	}
}

func TestSweepOfManyLargerRepositoriesEndsInTime(t *testing.T) {
	if err := sweepsInTime(t, 16, smallStoredBytes, 16<<30); err != nil {
		t.Error(err)
	}
}

func TestSweepOfManyRepositoriesThatAreLargeForItsMemoryEndsInTime(t *testing.T) {
	knownbug.ShowsAs(t, "slow-sweep", sweepsInTime(t, 16, smallStoredBytes, littleMemory), "the sweep took")
}

// expanding returns a commit, sent with deltas, that stores little and weighs more than a small repository may.
func expanding() change {
	file := blob(1, 60<<10)
	c := adding(file)
	for i := range 2*smallWeight/len(file.body) + 1 {
		next := adding(file.edited(fmt.Sprint(i)), c.id)
		c = change{next.id, append(c.objects, next.objects...)}
	}
	return c
}

func TestSweepCollectsOnlyWhatIsSmallOutsideTheHeavyLane(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*server)
		slots   int64
		small   bool
	}{
		"small":                {func(*server) {}, 1, true},
		"large":                {func(s *server) { s.push("big", git.ID{}, adding(blob(9, smallStoredBytes))) }, 1, false},
		"expanding":            {func(s *server) { s.push("big", git.ID{}, expanding()) }, 1, false},
		"expanding, with room": {func(s *server) { s.push("big", git.ID{}, expanding()) }, 4, true},
		"borrowing": {func(s *server) {
			parent := s.on("other/parent")
			parent.push("big", git.ID{}, adding(blob(9, smallStoredBytes)))
			parent.fork(testRepo)
		}, 1, false},
		"growing meanwhile": {func(s *server) {
			other := s.start()
			s.pauseAt(0, func(c buckettest.Call) bool { return c.Key == RetentionKey }, func() { other.push("big", git.ID{}, expanding()) })
		}, 1, false},
		"growing meanwhile, with room": {func(s *server) {
			other := s.start()
			s.pauseAt(0, func(c buckettest.Call) bool { return c.Key == RetentionKey }, func() { other.push("big", git.ID{}, expanding()) })
		}, 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := w.start()
				s.pools = newPools(c.slots * littleMemory)
				c.prepare(s)
				garbage := s.push("main", git.ID{}, adding(blob(2, 10)))
				main := s.push("main", garbage, adding(blob(3, 10)))
				w.outliveRetention()
				end := s.holdHeavy("acme/first")
				s.holdHeavy("acme/second")
				var sweeping sync.WaitGroup
				sweeping.Go(func() {
					if report, err := s.sweepRepos(w.Context(), 100, false, func(string) {}); err != nil || report.Failed > 0 {
						t.Errorf("the sweep did %+v: %v", report, err)
					}
				})
				time.Sleep(time.Minute)
				if s.stores(garbage) == c.small {
					t.Errorf("while the heavy lane was full, it was collected: %t", !c.small)
				}
				end()
				sweeping.Wait()
				if s.stores(garbage) {
					t.Error("it was never collected")
				}
				w.check(main)
			})
		})
	}
}

func TestSweepCollectsAsManyAtOnceAsMemoryAllows(t *testing.T) {
	collectsAtOnce(t, 1<<30, 10, 4)
	collectsAtOnce(t, 11<<28, smallStoredBytes, 5) // Each takes two of 11 slots.
}

func collectsAtOnce(t *testing.T, memory int64, size int, slots int64) {
	inWorld(t, func(w *world) {
		w.idleRepos("idle", 12, size)
		s := w.start()
		s.pools = newPools(memory)
		var begun atomic.Int64
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == RetentionKey {
				begun.Add(1)
				time.Sleep(2 * time.Second)
			}
			return apply()
		})
		var sweeping sync.WaitGroup
		defer sweeping.Wait()
		sweeping.Go(func() { s.sweepAll() })
		time.Sleep(time.Second)
		if begun.Load() != slots {
			t.Errorf("%d collections have begun, want %d", begun.Load(), slots)
		}
	})
}

func TestInterruptedSweepResumesBeforeWhatItWasCollecting(t *testing.T) {
	inWorld(t, func(w *world) {
		const repos = 8
		w.idleRepos("idle", repos, 10)
		time.Sleep(time.Minute)
		s := w.start()
		s.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if isWrite(call) && strings.Contains(call.Key, "idle/2") {
				<-ctx.Done()
				return ctx.Err()
			}
			return apply()
		})
		ctx, interrupt := context.WithCancel(w.Context())
		defer interrupt()
		first, err := s.SweepAll(ctx, 1, func(line string) {
			if strings.HasSuffix(line, "idle/5") {
				interrupt()
			}
		})
		rest := w.start().sweepAll()
		if err == nil || first.Collected != 5 || rest.Visited != repos-2 || rest.Collected != 3 {
			t.Errorf("the first part did %+v: %v; the rest did %+v", first, err, rest)
		}
	})
}

func TestRequestDoesNotWaitBehindAllOfASweep(t *testing.T) {
	inWorld(t, func(w *world) {
		const repos = 4 * heavySlots
		w.start().push("main", git.ID{}, adding(blob(1, 10)))
		w.idleRepos("acme", repos, smallStoredBytes)
		time.Sleep(time.Minute)
		s := w.start()
		s.pools = newPools(littleMemory)
		var begun atomic.Int64
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == RetentionKey {
				begun.Add(1)
				time.Sleep(2 * time.Second)
			}
			return apply()
		})
		var sweeping sync.WaitGroup
		defer sweeping.Wait()
		sweeping.Go(func() { s.sweepAll() })
		time.Sleep(time.Second)
		s.gc()
		if begun.Load() > repos {
			t.Error("the request was the last to begin")
		}
	})
}

func TestSweepEndsInALongOutageAndSkipsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		size      int
		perSecond float64
	}{"small": {10, 1}, "large": {smallStoredBytes, 50}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				const repos = 24
				var storage *bucket.Monitor
				s := w.startWith(func(s *server, c *replica.Config) {
					storage = bucket.Monitored(s.client)
					c.Bucket = storage
				})
				s.config.Bucket = storage
				s.pools = newPools(littleMemory)
				for i := range repos {
					s.on(wal.Repo(fmt.Sprint("clean/", i))).push("main", git.ID{}, adding(blob(i, c.size)))
				}
				out := time.Now().Add(10 * storeCall)
				s.client.Intercept(func(ctx context.Context, _ buckettest.Call, apply func() error) error {
					time.Sleep(storeCall)
					if time.Now().After(out) {
						<-ctx.Done()
						return ctx.Err()
					}
					return apply()
				})
				ctx, done := w.Context(), storage.Watch()
				defer done()
				report, err := s.SweepAll(ctx, c.perSecond, func(string) {})
				if took := time.Since(out); !errors.Is(err, bucket.ErrUnavailable) || took > 15*time.Second {
					t.Errorf("%v into the outage, the sweep had done %+v: %v", took, report, err)
				}
				s.client.Intercept(nil)
				if rest := w.start().sweepAll(); rest.Visited != repos {
					t.Errorf("the next sweep did %+v", rest)
				}
			})
		})
	}
}

func TestSweepOutlastsABriefOutageAndARepositoryThatNeverAnswers(t *testing.T) {
	inWorld(t, func(w *world) {
		const repos, outage, givenUpAfter = 6, 5 * time.Second, 30 * time.Second
		w.idleRepos("idle", repos, 10)
		var storage *bucket.Monitor
		s := w.startWith(func(s *server, c *replica.Config) {
			storage = bucket.Monitored(s.client)
			c.Bucket = storage
		})
		s.config.Bucket = storage
		out := time.Now().Add(10 * storeCall)
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			time.Sleep(storeCall)
			if time.Now().After(out) {
				time.Sleep(time.Until(out.Add(outage)))
			}
			if call.Key == wal.Repo("idle/1").IndexKey() {
				time.Sleep(givenUpAfter)
				return bucket.ErrUnavailable
			}
			return apply()
		})
		ctx, done := w.Context(), storage.Watch()
		defer done()
		if report, err := s.SweepAll(ctx, DefaultSweepRate, func(string) {}); err != nil || report.Failed != 1 || report.Collected != repos-1 {
			t.Errorf("the sweep did %+v: %v", report, err)
		}
	})
}

// Each gc waits out a window, since the server that logged the deletion never dated it.
func TestSweepWaitsForNoCollectionThatIsItselfWaiting(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 10 * time.Second / deletedWindows
		dying, s := w.start(), w.start()
		s.pools = newPools(littleMemory)
		var deleted []wal.Repo
		for i := range heavySlots {
			r := dying.on(wal.Repo(fmt.Sprint("acme/deleted", i)))
			r.push("main", git.ID{}, adding(blob(i, 10)))
			r.log(wal.Entry{Delete: &wal.Delete{}})
			deleted = append(deleted, r.repo)
		}
		dying.client.Intercept(func(context.Context, buckettest.Call, func() error) error { return bucket.ErrUnavailable })
		w.idleRepos("acme", 1, smallStoredBytes)
		time.Sleep(2 * deletedWindows * w.retain)
		var (
			requests sync.WaitGroup
			purged   atomic.Int64
		)
		for _, repo := range deleted {
			requests.Go(func() {
				if report, err := s.GC(w.Context(), repo, Options{}, nil); err == nil && report.Purged {
					purged.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		if report := s.sweepAll(); report.Collected != 1 || report.Failed > 0 || purged.Load() > 0 {
			t.Errorf("the sweep did %+v after %d requests had ended, want one collection before any", report, purged.Load())
		}
		requests.Wait()
		if purged.Load() != heavySlots || !s.queue.IsEmpty() {
			t.Errorf("%d requests have purged, want %d, and an empty queue", purged.Load(), heavySlots)
		}
	})
}
