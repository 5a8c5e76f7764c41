package bucket_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// withDeadData answers all calls but those under data/, which give up as a driver's would. Those under slow/ succeed after 5 s.
func withDeadData() *bucket.Monitor {
	store := buckettest.NewMemory()
	store.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		wait, end := time.Duration(0), apply
		if strings.HasPrefix(call.Key, "data/") {
			wait, end = bucket.GiveUpAfter, func() error { return bucket.ErrUnavailable }
		} else if strings.HasPrefix(call.Key, "slow/") {
			wait = 5 * time.Second
		}
		select {
		case <-time.After(wait):
			return end()
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return bucket.Monitored(store)
}

func TestFailedWaitsOfARequestShareOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, ctx, begun := withDeadData(), bucket.WithBudget(t.Context()), time.Now()
		get := func(ctx context.Context, key string, want error) {
			if _, _, err := m.Get(ctx, key, bucket.Absent); !errors.Is(err, want) {
				t.Errorf("after %v, %s gives %v; want %v", time.Since(begun), key, err, want)
			}
		}
		var together sync.WaitGroup
		for range 3 {
			together.Go(func() { get(ctx, "data/a", bucket.ErrUnavailable) })
		}
		together.Wait()
		get(ctx, "data/b", bucket.ErrUnavailable)
		if took := time.Since(begun); took < 12*time.Second {
			t.Errorf("the budget ran out after %v; want waits that overlap to count once", took)
		}
		get(ctx, "index/a", bucket.ErrNotFound)
		get(ctx, "data/c", bucket.ErrUnavailable)
		get(ctx, "data/d", bucket.ErrUnavailable)
		if took := time.Since(begun); took >= 15*time.Second {
			t.Errorf("four failed waits in a row took %v", took)
		}
		get(bucket.WithoutBudget(ctx), "slow/a", bucket.ErrNotFound)
		time.Sleep(15 * time.Second)
		get(ctx, "slow/a", bucket.ErrNotFound)
		time.Sleep(time.Minute) // The Monitor stops ticking.
	})
}
