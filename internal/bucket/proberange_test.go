package bucket_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// oddRanges has one flaw, and only in a Get of an object's start.
type oddRanges struct {
	bucket.Bucket
	flaw string
	// first has the first such answer's bytes, by key.
	first *sync.Map
}

func (b oddRanges) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	data, info, err := b.Bucket.Get(ctx, key, known, opts...)
	if bucket.OptionsOf(opts).FirstBytes == 0 {
		return data, info, err
	}
	switch b.flaw {
	case "ignores the range":
		return b.Bucket.Get(ctx, key, known)
	case "ignores the condition":
		return b.Bucket.Get(ctx, key, bucket.Absent, opts...)
	case "confirms any version":
		if known != bucket.Absent {
			return nil, bucket.Info{}, bucket.ErrUnchanged
		}
	case "finds no object":
		return nil, bucket.Info{}, bucket.ErrNotFound
	case "gives the part a version":
		info.Version += "-part"
	case "keeps the bytes":
		if err == nil {
			kept, _ := b.first.LoadOrStore(key, data)
			data = kept.([]byte)
		}
	}
	return data, info, err
}

func TestProbeRefusesAStoreWhoseRangesWouldGiveAWrongIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for flaw, want := range map[string]error{
			"ignores the range":        nil,
			"ignores the condition":    nil,
			"confirms any version":     bucket.ErrUnsafe,
			"finds no object":          bucket.ErrUnsafe,
			"gives the part a version": bucket.ErrUnsafe,
			"keeps the bytes":          bucket.ErrUnsafe,
		} {
			if err := bucket.Probe(t.Context(), oddRanges{buckettest.NewMemory(), flaw, new(sync.Map)}); !errors.Is(err, want) {
				t.Errorf("a store that %s: got %v, want %v", flaw, err, want)
			}
		}
	})
}
