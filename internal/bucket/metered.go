package bucket

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metered is a Bucket that counts the calls made through it. A call counts once,
// however many attempts, pages or parts it takes.
type Metered struct {
	inner                                    Bucket
	get, read, put, swap, list, del, uploads meter
	sent, received                           prometheus.Counter
}

var _ Bucket = (*Metered)(nil)

type meter struct {
	calls, failures prometheus.Counter
	seconds         prometheus.Observer
}

// NewMetered wraps inner, and registers its metrics with r unless r is nil.
func NewMetered(inner Bucket, r prometheus.Registerer) *Metered {
	factory := promauto.With(r)
	counter := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	calls := counter("kedge_storage_requests_total", "op", "Calls to object storage.")
	failures := counter("kedge_storage_errors_total", "op", "Calls to object storage that failed, retries and all.")
	bytes := counter("kedge_storage_bytes_total", "direction", "Bytes of objects sent to and received from storage.")
	seconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "kedge_storage_request_seconds",
		Help:    "Time taken by calls to object storage.",
		Buckets: prometheus.ExponentialBuckets(0.002, 2, 14),
	}, []string{"op"})
	op := func(name string) meter {
		return meter{calls.WithLabelValues(name), failures.WithLabelValues(name), seconds.WithLabelValues(name)}
	}
	return &Metered{
		inner: inner,
		get:   op("get"), read: op("read"), put: op("put"), swap: op("swap"),
		list: op("list"), del: op("delete"), uploads: op("uploads"),
		sent: bytes.WithLabelValues("sent"), received: bytes.WithLabelValues("received"),
	}
}

// Unwrap is for [As].
func (m *Metered) Unwrap() any { return m.inner }

func (m *Metered) observe(op meter, start time.Time, err *error) {
	op.calls.Inc()
	op.seconds.Observe(time.Since(start).Seconds())
	if !IsAnswer(*err) && !errors.Is(*err, context.Canceled) {
		op.failures.Inc()
	}
}

// Get implements Bucket.
func (m *Metered) Get(ctx context.Context, key string, known Version, opts ...Option) (data []byte, info Info, err error) {
	defer m.observe(m.get, time.Now(), &err)
	data, info, err = m.inner.Get(ctx, key, known, opts...)
	m.received.Add(float64(len(data)))
	return data, info, err
}

// ReadAt implements Bucket.
func (m *Metered) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...Option) (err error) {
	defer m.observe(m.read, time.Now(), &err)
	if err = m.inner.ReadAt(ctx, key, dst, offset, opts...); err == nil {
		m.received.Add(float64(len(dst)))
	}
	return err
}

// Put implements Bucket.
func (m *Metered) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...Option) (err error) {
	defer m.observe(m.put, time.Now(), &err)
	if err = m.inner.Put(ctx, key, body, size, opts...); err == nil {
		m.sent.Add(float64(size))
	}
	return err
}

// Swap implements Bucket.
func (m *Metered) Swap(ctx context.Context, key string, old Version, body []byte, opts ...Option) (_ Version, err error) {
	defer m.observe(m.swap, time.Now(), &err)
	m.sent.Add(float64(len(body)))
	return m.inner.Swap(ctx, key, old, body, opts...)
}

// List implements Bucket.
func (m *Metered) List(ctx context.Context, prefix, after string, limit int) (_ []Info, err error) {
	defer m.observe(m.list, time.Now(), &err)
	return m.inner.List(ctx, prefix, after, limit)
}

// Delete implements Bucket.
func (m *Metered) Delete(ctx context.Context, keys ...string) (err error) {
	if len(keys) == 0 {
		return nil
	}
	defer m.observe(m.del, time.Now(), &err)
	return m.inner.Delete(ctx, keys...)
}

// Uploads implements Bucket.
func (m *Metered) Uploads(ctx context.Context, prefix string) (_ []Upload, err error) {
	defer m.observe(m.uploads, time.Now(), &err)
	return m.inner.Uploads(ctx, prefix)
}

// Abort implements Bucket.
func (m *Metered) Abort(ctx context.Context, upload Upload) (err error) {
	defer m.observe(m.uploads, time.Now(), &err)
	return m.inner.Abort(ctx, upload)
}
