package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucket/retry"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

var errSwapFailed = errors.New("the connection was closed")

// ofRequest marks the calls of one request, and not those of the server's own timekeeping.
type ofRequest struct{}

// collectWithFaults collects a repository with a brief window, and has fault make the collection's swaps of the counter and of pins.
func (w *world) collectWithFaults(fault func(ctx context.Context, key string, apply func() error) error) error {
	w.retain = 3 * time.Second
	s := w.startWith(func(s *server, c *replica.Config) { c.Clock = age.NewClock(s.client, w.retain) })
	s.push("main", git.ID{}, adding(blob(1, 100)))
	garbage := s.push("old", git.ID{}, adding(blob(2, 100)))
	s.fork(child).destroy()
	s.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		switch {
		case call.Op != buckettest.Swap || (call.Key != age.Key && !isOfPins(call)):
			return apply()
		case ctx.Value(ofRequest{}) == nil:
			return errSwapFailed
		}
		return fault(ctx, call.Key, apply)
	})
	time.Sleep(time.Second)                        // A swap that began before the faults would bring the counter back.
	must(0, w.bucket.Delete(w.Context(), age.Key)) // So the collection must both start it and raise it.
	s.delete("old", garbage)
	time.Sleep(2 * w.retain)
	j := s.newJob(testRepo, jobs.RequestedAttempts, nil)
	defer j.Close()
	_, err := planRequested(context.WithValue(w.Context(), ofRequest{}, true), j, Options{})
	if pins := must(bucket.ListAll(w.Context(), w.bucket, testRepo.PinPrefix())); err == nil && (s.stores(garbage) || len(pins) > 0) {
		w.Errorf("the collection left the garbage, or the pins %v", pins)
	}
	return err
}

// A silentDriver answers no swap.
type silentDriver struct {
	retry.Driver
	w *world
}

func (d silentDriver) Swap(ctx context.Context, _ string, _ bucket.Version, _ []byte) (bucket.Version, error) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Minute):
		d.w.Error("a silent swap was not given up")
	}
	return bucket.Absent, errSwapFailed
}

// swapInSilence ends as a real bucket's swap does if the store holds it.
func (w *world) swapInSilence(ctx context.Context, key string) error {
	_, err := retry.Wrap(silentDriver{w: w}).Swap(ctx, key, bucket.Absent, nil)
	return err
}

func TestGCOutlastsFailedSwaps(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"cut", "unanswered", "silent"} {
		inWorld(t, func(w *world) {
			var ticks, pins atomic.Int64
			err := w.collectWithFaults(func(ctx context.Context, key string, apply func() error) error {
				swaps := &pins
				if key == age.Key {
					swaps = &ticks
				}
				switch n := swaps.Add(1); {
				case n != 1 && n != 3:
					return apply()
				case kind == "unanswered":
					_ = apply() // Nobody hears of its outcome.
				case kind == "silent":
					return w.swapInSilence(ctx, key)
				}
				return errSwapFailed
			})
			if err != nil || ticks.Load() < 3 || pins.Load() == 0 {
				w.Errorf("%s: after %d swaps of the counter and %d of pins, gc gives %v", kind, ticks.Load(), pins.Load(), err)
			}
		})
	}
}

func TestGCSaysWhyItCannotRaiseTheCounter(t *testing.T) {
	t.Parallel()
	for good := range int64(2) {
		inWorld(t, func(w *world) {
			var swaps atomic.Int64
			err := w.collectWithFaults(func(_ context.Context, _ string, apply func() error) error {
				if swaps.Add(1) <= good {
					return apply()
				}
				return errSwapFailed
			})
			if !errors.Is(err, errSwapFailed) {
				w.Errorf("after %d good swaps, gc gives %v", good, err)
			}
		})
	}
}

func (w *world) loseIndexOfNewRepo() {
	s := w.start()
	s.push("main", git.ID{}, adding(blob(1, 100)))
	s.push("other", git.ID{}, adding(blob(2, 100)))
	time.Sleep(time.Minute) // Some writes come after the answer.
	must(0, w.bucket.Delete(w.Context(), testRepo.IndexKey()))
}

func TestListHasARepositoryWhoseIndexIsLost(t *testing.T) {
	t.Parallel()
	for _, isOld := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			if isOld { // An older build wrote no such key.
				must(0, w.bucket.Delete(w.Context(), testRepo.NameKey()))
				must(s.SweepAll(w.Context(), 100, func(string) {}))
			}
			time.Sleep(time.Minute) // Some writes come after the answer.
			must(0, w.bucket.Delete(w.Context(), testRepo.IndexKey()))
			for _, pattern := range []string{"*", "acme/*", string(testRepo)} {
				listed, _, err := browse.Repos(w.Context(), w.bucket, &auth.Grant{Repos: []string{pattern, "acme/none"}, Access: auth.Admin}, "", "", 10)
				if want := []browse.Listed{{Name: testRepo, Unreadable: true}}; err != nil || !slices.Equal(listed, want) {
					w.Errorf("a token for %s lists %v, %v; want %v", pattern, listed, err, want)
				}
			}
		})
	}
}

func TestListOfForksHasOneWhoseIndexIsLost(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		root := w.start()
		root.push("main", git.ID{}, adding(blob(1, 100)))
		root.fork(child)
		must(bucket.Write(w.Context(), w.bucket, fork.ListPrefix+string(testRepo)+"/bob/never!0", nil)) // Its fork failed.
		time.Sleep(time.Minute)                                                                         // Some writes come after the answer.
		must(0, w.bucket.Delete(w.Context(), child.IndexKey()))
		s := w.start()
		listed, _, err := s.Forks.List(w.Context(), s.state(), []string{"*"}, "", 10)
		if want := []fork.Listed{{Name: child, Unreadable: true}}; err != nil || !slices.Equal(listed, want) {
			w.Errorf("the forks are %v, %v; want %v", listed, err, want)
		}
	})
}

func TestSweepNamesARepositoryWhoseIndexIsLost(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.loseIndexOfNewRepo()
		must(bucket.Write(w.Context(), w.bucket, child.NewKey(0, wal.KindPack), []byte("of a first push that failed")))
		var said string
		report := must(w.start().SweepAll(w.Context(), 100, func(line string) { said += line }))
		if report.Failed != 1 || !strings.Contains(said, "acme/app: "+wal.ErrLostIndex.Error()) {
			w.Errorf("the sweep gave %+v, and said %q", report, said)
		}
	})
}

func TestSweepDeletesTheMarkersOfADeletedRepositorysHooks(t *testing.T) {
	t.Parallel()
	for _, isReused := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			mark := func(g wal.Generation) string {
				id := fmt.Sprintf("%d-%s", g, wal.NewNonce())
				must(bucket.Write(w.Context(), w.bucket, testRepo.HookKey(id), nil))
				return id
			}
			createWithHook := func() string {
				s.push("main", git.ID{}, adding(blob(1, 100)))
				id := mark(s.state().Generation)
				if code := s.log(wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: id}}}); code != wal.Accepted {
					w.Fatal(code)
				}
				return id
			}
			old := createWithHook()
			s.log(wal.Entry{Delete: &wal.Delete{}})
			s.log(wal.Entry{Acknowledge: &wal.Acknowledge{ID: old, Through: s.state().Position}})
			want := []string{testRepo.HookKey(mark(99))} // Its hook may yet be logged.
			if isReused {
				want = append(want, testRepo.HookKey(createWithHook()))
			}
			w.outliveDeletion()
			must(s.SweepAll(w.Context(), 100, func(string) {}))
			if got := w.keysUnder(wal.HookPrefix); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
				w.Errorf("reused: %v; the markers are %v, and should be %v", isReused, got, want)
			}
		})
	}
}
