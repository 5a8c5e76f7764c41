package bucketcopy

import (
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
)

const (
	// maxSwaps bounds the attempts to change one key, but for those that meet an outage.
	maxSwaps   = 8
	firstPause = 25 * time.Millisecond
	maxPause   = time.Second
)

// swapping repeats an attempt while that asks for it. No wrapper repeats a swap that may have landed,
// so the attempt must read the key again. While the store is out, the pauses between attempts grow.
func swapping(ctx context.Context, attempt func() (again bool, _ error)) error {
	pause, paused := firstPause, time.Duration(0)
	for swaps := 1; ; {
		again, err := attempt()
		switch {
		case !again || paused > bucket.GiveUpAfter || swaps == maxSwaps:
			return err
		case !errors.Is(err, bucket.ErrTransient):
			swaps++
			continue
		}
		wait := pause/2 + random.Below(pause/2)
		if !clock.Sleep(ctx, wait) {
			return err
		}
		paused += wait
		pause = min(2*pause, maxPause)
	}
}

// readIfAny returns nil for a key that names nothing, and only then.
func readIfAny(ctx context.Context, b bucket.Bucket, key string) ([]byte, bucket.Version, error) {
	data, info, err := b.Get(ctx, key, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, bucket.Absent, nil
	} else if err == nil && data == nil {
		data = []byte{}
	}
	return data, info.Version, err
}

// update swaps a key to what change makes of it, unless that is nil.
func update(ctx context.Context, b bucket.Bucket, key string, change func(old []byte) ([]byte, error)) error {
	return swapping(ctx, func() (again bool, _ error) {
		data, version, err := readIfAny(ctx, b, key)
		if err == nil {
			data, err = change(data)
		}
		if err != nil || data == nil {
			return false, err
		}
		_, err = b.Swap(ctx, key, version, data)
		return err != nil, err
	})
}
