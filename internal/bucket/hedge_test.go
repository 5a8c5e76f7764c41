package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

const usualTime = 20 * time.Millisecond

// A tardyStore answers in usualTime, but for the next slow calls. Those take effect, and fail after a second.
type tardyStore struct {
	*bucket.Monitor
	slow, calls atomic.Int64
	version     bucket.Version
}

func withTardyStore(t *testing.T, story func(*testing.T, *tardyStore)) {
	synctest.Test(t, func(t *testing.T) {
		s, memory := new(tardyStore), buckettest.NewMemory()
		if err := memory.Put(t.Context(), "file", bytes.NewReader([]byte("data")), 4); err != nil {
			t.Fatal(err)
		}
		memory.Intercept(func(ctx context.Context, _ buckettest.Call, apply func() error) error {
			s.calls.Add(1)
			slow, err := s.slow.Add(-1) >= 0, apply()
			if slow {
				clock.Sleep(ctx, time.Second)
				return errors.New("no answer")
			}
			time.Sleep(usualTime)
			return err
		})
		s.Monitor = bucket.Monitored(memory)
		story(t, s)
		time.Sleep(time.Minute)
	})
}

var hedgedCalls = map[string]func(context.Context, *tardyStore, ...bucket.Option) (right bool){
	"get": func(ctx context.Context, s *tardyStore, opts ...bucket.Option) bool {
		data, _, err := s.Get(ctx, "file", bucket.Absent, opts...)
		return err == nil && string(data) == "data"
	},
	"read": func(ctx context.Context, s *tardyStore, opts ...bucket.Option) bool {
		dst := make([]byte, 3)
		return s.ReadAt(ctx, "file", dst, 1, opts...) == nil && string(dst) == "ata"
	},
	"put": func(ctx context.Context, s *tardyStore, opts ...bucket.Option) bool {
		return s.Put(ctx, "other", bytes.NewReader([]byte("data")), 4, opts...) == nil
	},
	"swap": func(ctx context.Context, s *tardyStore, opts ...bucket.Option) bool {
		var err error
		s.version, err = s.Swap(ctx, "index", s.version, []byte(time.Now().String()), opts...)
		return err == nil
	},
}

func TestOverdueCallIsSentAgainOnlyIfItAsks(t *testing.T) {
	for name, call := range hedgedCalls {
		t.Run(name, func(t *testing.T) {
			withTardyStore(t, func(t *testing.T, s *tardyStore) {
				for range 40 {
					call(t.Context(), s)
				}
				s.slow.Store(1)
				begun := time.Now()
				if right := call(t.Context(), s, bucket.HedgeIf(true)); !right || time.Since(begun) > 4*usualTime {
					t.Errorf("a hedged call took %v, and its answer was right: %v", time.Since(begun), right)
				}
				if !call(t.Context(), s, bucket.HedgeIf(true)) || s.Twins() != 1 {
					t.Errorf("after a call that was on time there are %d twins, want 1 and a right answer", s.Twins())
				}
				s.slow.Store(1)
				if call(t.Context(), s) {
					t.Error("a call that did not ask for it was sent again")
				}
			})
		})
	}
}

// This is what now and then fails the p99 of TestFleet, in lab/sim, after a restart of all.
func TestFirstWriteOfANewServerIsSentAgainIfItIsSlow(t *testing.T) {
	var wrong error
	withTardyStore(t, func(t *testing.T, s *tardyStore) {
		for range 40 {
			hedgedCalls["get"](t.Context(), s)
		}
		s.slow.Store(1)
		if !hedgedCalls["swap"](t.Context(), s, bucket.HedgeIf(true)) {
			wrong = errors.New("the first swap was waited for until it failed")
		}
	})
	knownbug.ShowsAs(t, "fleet-test-fails-now-and-then", wrong, "was waited for")
}

func TestHedgingAddsLittleToAnOverload(t *testing.T) {
	withTardyStore(t, func(t *testing.T, s *tardyStore) {
		const calls = 1000
		for range calls {
			hedgedCalls["get"](t.Context(), s)
		}
		s.slow.Store(2 * calls)
		var all sync.WaitGroup
		for range calls {
			all.Go(func() { hedgedCalls["get"](t.Context(), s, bucket.HedgeIf(true)) })
		}
		all.Wait()
		if s.Twins() == 0 || s.Twins() > calls/100 {
			t.Errorf("%d late calls had %d twins, want a few", calls, s.Twins())
		}
	})
}
