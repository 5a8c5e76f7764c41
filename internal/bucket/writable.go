package bucket

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

const (
	trialKey = probePrefix + "write"
	// trialBytes is about the size of an index.
	trialBytes = 16 << 10
)

// ErrNoWrites is an [ErrUnavailable] of writes alone. A store that is over its quota
// refuses them, and a Ceph that is full holds them until it has room. Both still serve reads.
var ErrNoWrites = fmt.Errorf("%w for writes, and may be full", ErrUnavailable)

// Writable lets a server refuse a change outright while its store takes no writes. Once
// a change has been submitted, its outcome could only be called unknown.
type Writable struct {
	doubted atomic.Bool
	trials  singleflight.Group
}

// Doubt notes that something was not written in time.
func (w *Writable) Doubt() { w.doubted.Store(true) }

// Check costs nothing unless there is doubt. Then it waits for a small write, which
// callers share, and fails with [ErrNoWrites] if that does.
func (w *Writable) Check(ctx context.Context, b Bucket) error {
	if !w.doubted.Load() {
		return nil
	}
	trial := w.trials.DoChan(trialKey, func() (any, error) {
		// The write outlives any one caller, and gives up by itself.
		if err := b.Put(context.Background(), trialKey, bytes.NewReader(make([]byte, trialBytes)), trialBytes); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNoWrites, err)
		}
		w.doubted.Store(false)
		return nil, nil
	})
	ctx, done := Wait(ctx, b)
	defer done()
	select {
	case result := <-trial:
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
