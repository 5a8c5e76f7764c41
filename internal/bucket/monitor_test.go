package bucket_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestReadyAsksOnlyWhenOtherCallsHaveNotAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, registry := buckettest.NewMemory(), prometheus.NewRegistry()
		m := bucket.Monitored(bucket.NewMetered(store, registry))
		_, _, err := m.Get(t.Context(), "k", bucket.Absent)
		wantError(t, err, bucket.ErrNotFound)
		must(t, m.Ready(t.Context()))
		wantCounter(t, registry, "kedge_storage_requests_total", "get", 1)

		down := errors.New("down")
		store.Intercept(func(context.Context, buckettest.Call, func() error) error { return down })
		time.Sleep(time.Minute)
		wantError(t, m.Ready(t.Context()), down)
		store.Intercept(nil)
		must(t, m.Ready(t.Context()))
		wantCounter(t, registry, "kedge_storage_requests_total", "get", 3)
	})
}
