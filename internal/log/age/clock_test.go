package age_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
)

const retain = 24 * time.Hour

// A world is a bucket, and the servers that keep its counter.
type world struct {
	*testing.T
	bucket  *buckettest.Memory
	servers sync.WaitGroup
}

func inWorld(t *testing.T, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, bucket: buckettest.NewMemory()}
		t.Cleanup(w.servers.Wait)
		story(w)
	})
}

func (w *world) start(faults buckettest.Hook) (_ *age.Clock, stop func()) {
	store := w.bucket.Client()
	store.Intercept(faults)
	c := age.NewClock(store, retain)
	ctx, stop := context.WithCancel(w.Context())
	w.servers.Go(func() {
		for next := time.Now(); clock.Sleep(ctx, time.Until(next)) && ctx.Err() == nil; {
			next = time.Now().Add(c.Interval())
			if _, err := c.Read(ctx); err == nil {
				_ = c.RaiseIfDue(ctx)
			}
		}
	})
	return c, stop
}

// now is what a process learns that has only just started.
func (w *world) now() age.Moment {
	m, err := age.NewClock(w.bucket, retain).Read(w.Context())
	if err != nil {
		w.Fatal(err)
	}
	return m
}

func (w *world) checkAge(tick wal.Tick, truth, mayLag time.Duration) {
	w.Helper()
	now := w.now()
	if now.Add(-truth - time.Millisecond).After(tick) {
		w.Fatalf("what was dated %v ago seems older", truth)
	}
	if truth > mayLag && !now.Add(-truth+mayLag).After(tick) {
		w.Fatalf("what was dated %v ago seems younger by over %v", truth, mayLag)
	}
}

func TestSlowWritesLoseNoTime(t *testing.T) {
	inWorld(t, func(w *world) {
		var c *age.Clock
		for range 3 {
			c, _ = w.start(func(_ context.Context, _ buckettest.Call, apply func() error) error {
				time.Sleep(400 * time.Millisecond)
				defer time.Sleep(400 * time.Millisecond)
				return apply()
			})
			time.Sleep(13 * time.Second)
		}
		tick := w.now().Tick()
		time.Sleep(retain)
		w.checkAge(tick, retain, c.Lag())
	})
}

func TestOutageIsMadeUpForAndAgesNothingThatCameDuringIt(t *testing.T) {
	inWorld(t, func(w *world) {
		var down atomic.Bool
		c, _ := w.start(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			if down.Load() {
				return bucket.ErrUnavailable
			}
			return apply()
		})
		time.Sleep(time.Minute)
		before := w.now().Tick()
		time.Sleep(time.Minute)
		down.Store(true)
		time.Sleep(2 * retain)
		during := w.now().Tick()
		down.Store(false)
		time.Sleep(time.Hour)
		w.checkAge(before, time.Minute+2*retain+time.Hour, c.Lag())
		w.checkAge(during, time.Hour, c.Lag())
	})
}

func TestLostOrDamagedCounterAgesNothingAndGoesOn(t *testing.T) {
	for name, harm := range map[string]func(*world) error{
		"lost":    func(w *world) error { return w.bucket.Delete(w.Context(), age.Key) },
		"damaged": func(w *world) error { return w.bucket.Put(w.Context(), age.Key, strings.NewReader("<html>"), 6) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.start(nil)
				time.Sleep(time.Hour + time.Second)
				tick := w.now().Tick()
				if err := harm(w); err != nil {
					w.Fatal(err)
				}
				time.Sleep(time.Hour)
				w.checkAge(tick, time.Hour, time.Minute)
			})
		})
	}
}

func TestNothingSeemsOlderThanItIs(t *testing.T) {
	for seed := range uint64(8) {
		inWorld(t, func(w *world) {
			dice := rand.New(rand.NewPCG(seed, 0))
			flaky := func() buckettest.Hook {
				dice := rand.New(rand.NewPCG(seed, dice.Uint64()))
				stall := func() {
					time.Sleep(time.Duration(dice.Int64N(int64(time.Millisecond) << dice.IntN(19))))
				}
				return func(_ context.Context, _ buckettest.Call, apply func() error) error {
					stall()
					err := apply()
					stall()
					if dice.IntN(5) == 0 {
						return errors.New("the answer was lost")
					}
					return err
				}
			}
			dated := map[wal.Tick]time.Time{}
			stops := []func(){func() {}, func() {}, func() {}}
			for range 400 {
				if i := dice.IntN(12); i < len(stops) {
					stops[i]()
					_, stops[i] = w.start(flaky())
				}
				time.Sleep(time.Duration(dice.Int64N(int64(time.Minute))))
				dated[w.now().Tick()] = time.Now()
				now := w.now()
				for tick, at := range dated {
					if now.Add(-time.Since(at) - time.Millisecond).After(tick) {
						w.Fatalf("seed %d: what was dated %v ago seems older", seed, time.Since(at))
					}
					if time.Since(at) > time.Hour && !now.Add(-time.Since(at)/4).After(tick) {
						w.Fatalf("seed %d: what was dated %v ago has hardly aged", seed, time.Since(at))
					}
				}
			}
			if data, _, _ := w.bucket.Get(w.Context(), age.Key, bucket.Absent); len(data) > 1<<10 {
				w.Errorf("the counter has grown to %d bytes", len(data))
			}
		})
	}
}
