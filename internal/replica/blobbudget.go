package replica

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

// maxBlobBudgetBytes bounds the large blobs that a server has in memory.
const maxBlobBudgetBytes = 512 << 20

var errBlobBudgetFull = errors.New("too many large blobs are on their way to clients")

// A blobBudget counts the large blobs in memory. Each lasts until its slowest client has
// read it, and only the garbage collector knows when that is.
type blobBudget struct {
	bytes atomic.Int64
	// collected is when a collection was last forced, in Unix nanoseconds.
	collected atomic.Int64
}

// load waits for room for a blob of about sizeBytes, which read must allocate anew.
func (b *blobBudget) load(ctx context.Context, sizeBytes int64, read func() ([]byte, error)) ([]byte, error) {
	for deadline := time.Now().Add(retryPause); b.bytes.Add(sizeBytes) > maxBlobBudgetBytes; {
		b.release(sizeBytes)
		b.collect()
		if time.Now().After(deadline) || !clock.Sleep(ctx, retryPause/10) {
			return nil, errBlobBudgetFull
		}
	}
	blob, err := read()
	if err != nil {
		b.release(sizeBytes)
		return nil, err
	}
	runtime.AddCleanup(&blob[0], b.release, sizeBytes)
	return blob, nil
}

func (b *blobBudget) release(sizeBytes int64) { b.bytes.Add(-sizeBytes) }

func (b *blobBudget) collect() {
	last, now := b.collected.Load(), time.Now().UnixNano()
	if time.Duration(now-last) >= retryPause && b.collected.CompareAndSwap(last, now) {
		runtime.GC()
	}
}
