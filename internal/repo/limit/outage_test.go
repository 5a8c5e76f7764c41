package limit

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestReadsOfTheLimitsEndTogetherInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		store.Intercept(func(ctx context.Context, _ buckettest.Call, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		})
		monitor := bucket.Monitored(store)
		k := New(Config{Bucket: monitor, Log: slog.New(slog.DiscardHandler)})
		defer time.Sleep(time.Minute) // Lets the monitor's last timers fire.
		defer k.Close()
		var callers sync.WaitGroup
		begun := time.Now()
		for range 12 {
			callers.Go(func() {
				ctx, done := t.Context(), monitor.Watch()
				defer done()
				if err := k.sync(ctx, nil); !errors.Is(err, bucket.ErrUnavailable) || time.Since(begun) > 15*time.Second {
					t.Errorf("after %v by the fake clock, a read gives %v", time.Since(begun), err)
				}
			})
		}
		callers.Wait()
	})
}
