package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
)

const (
	// TrialKey is for a write that only shows whether the store takes any.
	TrialKey = probePrefix + "write"
	// trialBytes is about the size of an index.
	trialBytes = 16 << 10
	// noVersion is one that no object has.
	noVersion Version = `"00000000000000000000000000000000"`
)

var trialBody [trialBytes]byte

// ErrNoWrites is an [ErrUnavailable] of writes alone. A store that is over its quota
// refuses them, and a Ceph that is full holds them until it has room. Both still serve reads.
var ErrNoWrites = fmt.Errorf("%w for writes, and may be full", ErrUnavailable)

// TryPut writes a small object that means nothing.
func TryPut(ctx context.Context, b Bucket, key string) error {
	return b.Put(ctx, key, bytes.NewReader(trialBody[:]), trialBytes)
}

// TrySwap is for a prefix under which nothing may be left. It sends a swap whose condition cannot hold, and returns nil if the store says so.
func TrySwap(ctx context.Context, b Bucket, key string) error {
	_, err := SwapSurely(ctx, b, key, noVersion, trialBody[:])
	if errors.Is(err, ErrConflict) || errors.Is(err, ErrReplaced) {
		return nil
	}
	return err
}
