// Package retry makes a [bucket.Bucket] of a [Driver] for a store across a network. It divides a call
// into requests, such as the parts of an upload, and sends each again until it succeeds or has long made no progress.
package retry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// A Bucket is safe for concurrent use.
type Bucket struct {
	driver      Driver
	onProgress  atomic.Pointer[func()]
	quick       quickRetries
	spares      spares
	reads, puts latency
}

var (
	_ bucket.Bucket           = (*Bucket)(nil)
	_ bucket.ProgressReporter = (*Bucket)(nil)
	_ bucket.QuickRetrier     = (*Bucket)(nil)
)

// Wrap returns the Bucket of a driver.
func Wrap(d Driver) *Bucket { return &Bucket{driver: d} }

// Unwrap is for [bucket.As].
func (b *Bucket) Unwrap() any { return b.driver }

// Address says where the bucket is.
func (b *Bucket) Address() string { return b.driver.Address() }

// Close drops idle connections.
func (b *Bucket) Close() { b.driver.Close() }

// OnProgress implements [bucket.ProgressReporter].
func (b *Bucket) OnProgress(f func()) { b.onProgress.Store(&f) }

// RetryQuickly implements [bucket.QuickRetrier].
func (b *Bucket) RetryQuickly() { b.quick.allowed.Store(true) }

func (b *Bucket) noteProgress() {
	if f := b.onProgress.Load(); f != nil {
		(*f)()
	}
}

func describe(verb, key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", verb, key, err)
}

// Get implements Bucket.
func (b *Bucket) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) (data []byte, info bucket.Info, err error) {
	var tag bucket.Tag
	o := bucket.OptionsOf(opts)
	err = b.retry(ctx, b.reads.stallTimeout(), o.MayRetry, func(a *Attempt) (err error) {
		begun := time.Now()
		data, info, tag, err = b.driver.Get(ctx, a, key, known, o.FirstBytes)
		if err == nil && isErased(info) {
			err = Final(bucket.ErrNotFound)
		}
		if bucket.IsAnswer(err) && len(data) <= briefPutBytes {
			b.reads.note(time.Since(begun))
		}
		if o.OnPutOff == nil || !errors.Is(err, ErrNotNow) {
			return err
		}
		if again := o.OnPutOff(); !again {
			return Final(fmt.Errorf("%w: %w", bucket.ErrPutOff, err))
		}
		return err
	})
	if err != nil {
		return nil, bucket.Info{}, describe("get", key, err)
	}
	o.NoteTag(tag)
	return data, info, nil
}

// ReadAt implements Bucket.
func (b *Bucket) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	if len(dst) == 0 {
		return nil
	}
	return describe("read", key, b.retry(ctx, b.reads.stallTimeout(), nil, func(a *Attempt) error {
		tag, err := b.driver.ReadAt(ctx, a, key, dst, offset)
		switch o := bucket.OptionsOf(opts); {
		case err == nil:
			o.NoteTag(tag)
		case errors.Is(err, bucket.ErrMismatch):
			return b.unlessErased(ctx, a, key, err)
		case o.Paced && errors.Is(err, ErrNotNow):
			return Final(fmt.Errorf("%w: %w", bucket.ErrPutOff, err))
		}
		return err
	}))
}

// Swap implements Bucket.
func (b *Bucket) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	version, err := b.swapUntilTaken(ctx, key, old, body, bucket.OptionsOf(opts).HasTwin())
	if err != nil && !errors.As(err, new(finalError)) && !errors.Is(err, ErrNotNow) {
		err = transientError{err}
	}
	return version, describe("swap", key, err)
}

// swapUntilTaken repeats a swap that the store has put off, unless its caller repeats it with other bytes.
func (b *Bucket) swapUntilTaken(ctx context.Context, key string, old bucket.Version, body []byte, once bool) (version bucket.Version, err error) {
	var putOff error
	gaveUp := b.retry(ctx, briefStallTimeout, nil, func(*Attempt) error {
		if version, err = b.swapInTime(ctx, key, old, body, once); once || !errors.Is(err, ErrNotNow) {
			return nil
		}
		putOff = err
		return err
	})
	// A gateway may have passed the first request on all the same, and a conflict says that nothing was written.
	if putOff != nil && errors.Is(err, bucket.ErrConflict) {
		err = putOff
	}
	return version, cmp.Or(gaveUp, err)
}

// swapInTime gives up on an answer, unless the caller times its own swaps, as a committer does.
func (b *Bucket) swapInTime(ctx context.Context, key string, old bucket.Version, body []byte, timed bool) (bucket.Version, error) {
	if timed {
		begun := time.Now()
		version, err := b.driver.Swap(ctx, key, old, body)
		// It is never repeated here, so it is the first to show that writes have turned slow.
		if took := time.Since(begun); bucket.IsAnswer(err) && took > briefStallTimeout {
			b.puts.note(took)
		}
		return version, err
	}
	waiting, cancel := context.WithTimeout(ctx, bucket.SwapTimeout(len(body)))
	defer cancel()
	version, err := b.driver.Swap(waiting, key, old, body)
	if !bucket.IsAnswer(err) && waiting.Err() != nil && ctx.Err() == nil {
		err = bucket.ErrUnanswered
	}
	return version, err
}

// List implements Bucket.
func (b *Bucket) List(ctx context.Context, prefix, after string, limit int) (found []bucket.Info, _ error) {
	for cursor := ""; len(found) < limit; {
		err := b.retry(ctx, b.reads.stallTimeout(), nil, func(a *Attempt) error {
			pageKeys := min(limit-len(found), MaxKeys)
			if cursor != "" { // Erased keys can fill many short pages.
				pageKeys = MaxKeys
			}
			page, next, err := b.driver.List(ctx, a, prefix, after, cursor, pageKeys)
			if err == nil {
				found, cursor = append(found, slices.DeleteFunc(page, isErased)...), next
			}
			return err
		})
		if err != nil {
			return nil, describe("list", prefix, err)
		}
		if cursor == "" {
			break
		}
	}
	return found[:min(limit, len(found))], nil
}

// Delete implements Bucket. A store is silent while it goes through a batch, so after
// a stall, or a gateway's timeout, the batches begin again at one key. They grow while they take little longer than that did.
func (b *Bucket) Delete(ctx context.Context, keys ...string) error {
	var oneKey time.Duration
	for size := MaxKeys; len(keys) > 0; {
		err := b.retry(ctx, bulkStallTimeout, nil, func(a *Attempt) error {
			batch, begun := keys[:min(size, len(keys))], time.Now()
			if err := b.driver.Delete(ctx, a, batch); err != nil {
				if errors.Is(err, ErrStalled) || errors.Is(err, ErrGatewayTimeout) {
					size = 1
				}
				return err
			}
			b.noteProgress()
			took := time.Since(begun)
			if size == 1 {
				oneKey = took
			}
			if keys = keys[len(batch):]; took < min(oneKey+briefStallTimeout, bulkStallTimeout/2) {
				size = min(2*size, MaxKeys)
			}
			return nil
		})
		if err != nil {
			return describe("delete", keys[0], err)
		}
	}
	return nil
}

// Rules implements [bucket.Ruled].
func (b *Bucket) Rules(ctx context.Context) (rules bucket.Rules, err error) {
	err = b.retry(ctx, b.reads.stallTimeout(), nil, func(a *Attempt) (err error) {
		rules, err = b.driver.Rules(ctx, a)
		return err
	})
	return rules, describe("read", "the bucket's versioning and lifecycle rules", err)
}
