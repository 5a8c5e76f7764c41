package retry

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
)

const (
	maxParts         = 10000
	maxParallelParts = 8
	maxUploads       = 3
	// A body up to this size should be answered as quickly as a read.
	briefPutBytes = 1 << 20
	abortTimeout  = 2 * time.Second
)

// Put implements Bucket.
func (b *Bucket) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) (err error) {
	body = localBody{body}
	if size <= bucket.PartBytes {
		return describe("put", key, b.putWhole(ctx, key, body, size))
	}
	// An upload vanishes if it is aborted, and also if it is completed by a
	// request whose reply was lost. Only starting over is right in both cases.
	for range maxUploads {
		if err = b.putParts(ctx, key, body, size, bucket.OptionsOf(opts)); !errors.Is(err, ErrUploadGone) {
			break
		}
	}
	return describe("put", key, err)
}

// A localBody's failures are not the store's, and asking again does not help.
type localBody struct{ io.ReaderAt }

func (b localBody) ReadAt(p []byte, offset int64) (int, error) {
	n, err := b.ReaderAt.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		err = Final(err)
	}
	return n, err
}

// A timedBody may be slow, as one from another store is. A driver reads all of it for its hash before it sends
// anything, and that time says nothing of this store.
type timedBody struct {
	io.ReaderAt
	attempt *Attempt
}

func (b timedBody) ReadAt(p []byte, offset int64) (int, error) {
	if b.attempt.latestEnd().IsZero() {
		defer b.attempt.excuse(time.Now())
	}
	return b.ReaderAt.ReadAt(p, offset)
}

func (b *Bucket) putWhole(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	stallTimeout := b.puts.stallTimeout()
	if size > briefPutBytes {
		stallTimeout = bulkStallTimeout
	}
	isErasable, erasable := size > 0 && bucket.IsErasable(key), erasablePut{driver: b.driver, key: key}
	return b.retry(ctx, stallTimeout, nil, func(a *Attempt) (err error) {
		tag, begun := bucket.Tag(rand.Text()), time.Now()
		if content := io.NewSectionReader(timedBody{body, a}, 0, size); isErasable {
			err = erasable.send(ctx, a, content, tag)
		} else {
			err = b.driver.Put(ctx, a, key, content, tag)
		}
		if err == nil && size <= briefPutBytes {
			b.puts.note(time.Since(begun))
		}
		return err
	})
}

func (b *Bucket) putParts(ctx context.Context, key string, body io.ReaderAt, size int64, o bucket.Options) error {
	var upload bucket.Upload
	begun := time.Now()
	tag := bucket.Tag(rand.Text()) // An upload is completed only once.
	err := b.retry(ctx, bulkStallTimeout, nil, func(a *Attempt) (err error) {
		upload, err = b.driver.Begin(ctx, a, key, tag)
		return err
	})
	if err != nil {
		return err
	}
	parts, err := b.sendParts(ctx, upload, body, size, o)
	if err := cmp.Or(err, checkAge(begun)); err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = b.Abort(ctx, upload) // if this fails too, Uploads finds what is left
		return err
	}
	// Some stores copy every part before they send a byte.
	stallTimeout := bulkStallTimeout + time.Duration(len(parts))*briefStallTimeout/4
	// No abort may follow this, even if it fails. It may yet land, and Ceph would then
	// keep an object whose parts are gone.
	err = b.retry(ctx, stallTimeout, nil, func(a *Attempt) error { return b.driver.Complete(ctx, a, upload, parts) })
	return cmp.Or(err, checkAge(begun))
}

// checkAge fails if a lifecycle rule may be aborting the upload. The wall clock counts too, since only it runs while a machine is suspended.
func checkAge(begun time.Time) error {
	if max(time.Since(begun), time.Since(begun.Round(0))) > bucket.MaxUploadTime {
		return fmt.Errorf("%w: it has taken over %v", ErrUploadGone, bucket.MaxUploadTime)
	}
	return nil
}

func (b *Bucket) sendParts(ctx context.Context, upload bucket.Upload, body io.ReaderAt, size int64, o bucket.Options) ([]bucket.Version, error) {
	partBytes := ((size-1)/(maxParts*bucket.PartBytes) + 1) * bucket.PartBytes
	parts := make([]bucket.Version, (size-1)/partBytes+1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelParts)
	if o.Background {
		group.SetLimit(1)
	}
	for i := range parts {
		start := int64(i) * partBytes
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return b.retry(ctx, bulkStallTimeout, nil, func(a *Attempt) (err error) {
				parts[i], err = b.driver.PutPart(ctx, a, upload, i+1, io.NewSectionReader(timedBody{body, a}, start, min(partBytes, size-start)))
				return err
			})
		})
	}
	return parts, group.Wait()
}

// Uploads implements Bucket.
func (b *Bucket) Uploads(ctx context.Context, prefix string) (found []bucket.Upload, _ error) {
	var cursor bucket.Upload
	for {
		err := b.retry(ctx, bulkStallTimeout, nil, func(a *Attempt) error {
			page, next, err := b.driver.Uploads(ctx, a, prefix, cursor)
			if err == nil {
				found, cursor = append(found, page...), next
			}
			return err
		})
		if err != nil {
			return nil, describe("list uploads of", prefix, err)
		}
		if cursor.Key == "" {
			return found, nil
		}
	}
}

// Abort implements Bucket. An upload that is gone already is not an error.
func (b *Bucket) Abort(ctx context.Context, upload bucket.Upload) error {
	err := b.retry(ctx, bulkStallTimeout, nil, func(a *Attempt) error { return b.driver.Abort(ctx, a, upload) })
	if errors.Is(err, ErrUploadGone) {
		return nil
	}
	return describe("abort upload of", upload.Key, err)
}
