package bucket_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func wantCounter(t *testing.T, r prometheus.Gatherer, name, label string, want float64) {
	t.Helper()
	families, err := r.Gather()
	must(t, err)
	got := -1.0
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name && metric.GetLabel()[0].GetValue() == label {
				got = metric.GetCounter().GetValue()
			}
		}
	}
	if got != want {
		t.Errorf("%s{%s} = %v, want %v", name, label, got, want)
	}
}

func TestMetered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry, m := prometheus.NewRegistry(), buckettest.NewMemory()
		b := bucket.NewMetered(m, registry)
		put(t, b, "k", []byte("abc"))
		wantContent(t, b, "k", []byte("abc"))
		must(t, b.ReadAt(t.Context(), "k", make([]byte, 2), 1))
		wantCounter(t, registry, "kedge_storage_bytes_total", "sent", 3)
		wantCounter(t, registry, "kedge_storage_bytes_total", "received", 5)

		down := errors.New("down")
		m.Intercept(func(context.Context, buckettest.Call, func() error) error { return down })
		_, _, err := b.Get(t.Context(), "k", bucket.Absent)
		wantError(t, err, down)
		wantCounter(t, registry, "kedge_storage_requests_total", "get", 2)
		wantCounter(t, registry, "kedge_storage_errors_total", "get", 1)
	})
}
