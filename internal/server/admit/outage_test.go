package admit_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/server/admit"
)

func TestQueuedRequestHearsOfAnOutage(t *testing.T) {
	for outage, want := range map[time.Duration]error{5 * time.Second: admit.ErrBusy, time.Hour: bucket.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			store, begun := buckettest.NewMemory(), time.Now()
			store.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
				if time.Since(begun) <= outage {
					return errors.New("down")
				}
				return apply()
			})
			ctx, done := bucket.Monitored(store).Watch(t.Context())
			defer done()
			lane := admit.NewLane(admit.Limits{Running: 1, Waiting: 1, MaxWait: time.Minute})
			leave, _ := lane.Enter(ctx, "first")
			defer leave()
			if _, err := lane.Enter(ctx, "second"); !errors.Is(err, want) {
				t.Errorf("in an outage of %v: %v", outage, err)
			}
		})
	}
}
