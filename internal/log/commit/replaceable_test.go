package commit

import (
	"context"
	"io"
	"sync/atomic"

	"kedge.dev/kedge/internal/bucket"
)

// A replaceable is a bucket that a test can change while a committer's timers are using it.
type replaceable struct{ current atomic.Pointer[bucket.Bucket] }

func (r *replaceable) now() bucket.Bucket  { return *r.current.Load() }
func (r *replaceable) use(b bucket.Bucket) { r.current.Store(&b) }

func (r *replaceable) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	return r.now().Get(ctx, key, known, opts...)
}

func (r *replaceable) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	return r.now().ReadAt(ctx, key, dst, offset, opts...)
}

func (r *replaceable) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	return r.now().Put(ctx, key, body, size, opts...)
}

func (r *replaceable) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	return r.now().Swap(ctx, key, old, body, opts...)
}

func (r *replaceable) List(ctx context.Context, prefix, after string, limit int) ([]bucket.Info, error) {
	return r.now().List(ctx, prefix, after, limit)
}

func (r *replaceable) Delete(ctx context.Context, keys ...string) error {
	return r.now().Delete(ctx, keys...)
}

func (r *replaceable) Uploads(ctx context.Context, prefix string) ([]bucket.Upload, error) {
	return r.now().Uploads(ctx, prefix)
}

func (r *replaceable) Abort(ctx context.Context, upload bucket.Upload) error {
	return r.now().Abort(ctx, upload)
}
