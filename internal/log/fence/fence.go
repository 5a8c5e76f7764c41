// Package fence stops the service when the bucket is seen to have been rolled back.
//
// A [Fence] remembers what this process has itself read from the bucket or written to it. A call that is sent later, and finds
// something older, proves that the store has dropped a confirmed write. A peer's word, a late answer and an old disk prove
// nothing, so they never trip it. The verdict is written by a compare-and-swap of the version that was found, so one stale answer
// does not trip it either.
//
//   - An index that has gone back is replaced with a [wal.HeldIndex] (index.go). That holds one repository.
//   - If the age counter or the list of revocations has gone back, so has the whole bucket. The cluster's [ID] then says that it
//     has stopped (stop.go).
//
// Only an administrator ends either, with kedge bucket take-back or kedge bucket resume.
package fence

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
)

// Config is what a Fence depends on. Only Bucket is required.
type Config struct {
	Bucket bucket.Bucket
	// Store is Bucket without the check of the cluster's id, which fails every call once the cluster has stopped.
	Store bucket.Bucket
	// OnStop is called when this process has stopped the cluster. It must not block.
	OnStop  func()
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// A Fence is a Bucket that refuses to be used while the cluster is stopped.
type Fence struct {
	bucket.Bucket
	config  Config
	stopped atomic.Bool

	mu sync.Mutex
	// own is the id that this process began with. It is zero until [Fence.Begin], and if the bucket has none.
	own ID
	// seen is kept in file too, unless that is empty.
	seen memory
	file string
	// saved is nil unless file is being written, and is closed after that.
	saved chan struct{}
	// kept has the repositories that are in use, and recent the others that were seen last.
	kept   map[wal.Repo]*sighting
	recent *simplelru.LRU
	// held has the repositories that were held when they were last read.
	held map[wal.Repo]bool
}

// New returns a Fence that has seen nothing.
func New(config Config) *Fence {
	config.Store = cmp.Or(config.Store, config.Bucket)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	f := &Fence{Bucket: config.Bucket, config: config, kept: map[wal.Repo]*sighting{}, held: map[wal.Repo]bool{}}
	f.recent, _ = simplelru.NewLRU(maxRecentRepos, nil) // The size is positive.
	gauge := func(name, help string, value func() float64) {
		promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	gauge("kedge_held_repositories", "Repositories that this server has found held, because an index went back.",
		func() float64 { return float64(len(f.heldRepos())) })
	gauge("kedge_stopped", "1 while the cluster is stopped, because the bucket was rolled back.", func() float64 {
		if f.Stopped() {
			return 1
		}
		return 0
	})
	return f
}

// Of returns the Fence among a bucket's wrappers, or nil. A nil Fence sees nothing.
func Of(b bucket.Bucket) *Fence {
	f, _ := bucket.As[*Fence](b)
	return f
}

// Unwrap is for [bucket.As].
func (f *Fence) Unwrap() any { return f.Bucket }

// Get implements Bucket.
func (f *Fence) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	if f.Stopped() {
		return nil, bucket.Info{}, ErrStopped
	} else if key != age.Key {
		return f.Bucket.Get(ctx, key, known, opts...)
	}
	before := f.remembered().Counter
	data, info, err := f.Bucket.Get(ctx, key, known, opts...)
	if err == nil {
		err = f.seeCounter(ctx, before, data)
	}
	return data, info, err
}

// List implements Bucket.
func (f *Fence) List(ctx context.Context, prefix, after string, limit int) ([]bucket.Info, error) {
	if f.Stopped() {
		return nil, ErrStopped
	}
	return f.Bucket.List(ctx, prefix, after, limit)
}

// Swap implements Bucket.
func (f *Fence) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	if f.Stopped() {
		return bucket.Absent, ErrStopped
	}
	version, err := f.Bucket.Swap(ctx, key, old, body, opts...)
	if key == age.Key && err == nil {
		err = f.seeCounter(ctx, age.Mark{}, body)
	}
	return version, err
}

// Put implements Bucket.
func (f *Fence) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	if f.Stopped() {
		return ErrStopped
	}
	return f.Bucket.Put(ctx, key, body, size, opts...)
}

// Delete implements Bucket.
func (f *Fence) Delete(ctx context.Context, keys ...string) error {
	if f.Stopped() {
		return ErrStopped
	}
	return f.Bucket.Delete(ctx, keys...)
}
