package bucketcopy_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

// relisted lists the files under data/ with other versions than their bytes give.
type relisted struct {
	bucket.Bucket
	version func(bucket.Info) bucket.Version
}

func (b relisted) List(ctx context.Context, prefix, after string, limit int) ([]bucket.Info, error) {
	page, err := b.Bucket.List(ctx, prefix, after, limit)
	for i, o := range page {
		if strings.HasPrefix(o.Key, wal.DataPrefix) {
			page[i].Version = b.version(o)
		}
	}
	return page, err
}

// withLargeFiles returns a bucket, and the keys of a pack and an LFS object of over a megabyte.
func withLargeFiles(t *testing.T) (b *buckettest.Memory, keys []string) {
	source, content := newSource(t), ""
	for seed := byte(0); len(content) < 3<<20; seed++ {
		content += noise(seed)
	}
	source.commit("acme/web", content)
	source.upload("acme/web", content)
	b = source.bucket.Copy()
	for _, o := range must(bucket.ListAll(t.Context(), b, wal.DataPrefix)) {
		if o.Size > 1<<20 {
			keys = append(keys, o.Key)
		}
	}
	if len(keys) != 2 {
		t.Fatalf("the large files are %v", keys)
	}
	return b, keys
}

func TestLargeFileIsNotReadAgainForItsUnequalVersion(t *testing.T) {
	t.Parallel()
	from, large := withLargeFiles(t)
	var reads atomic.Int64
	stored := buckettest.NewMemory()
	counted := before(stored, func(call buckettest.Call) error {
		if call.Op == buckettest.ReadAt && slices.Contains(large, call.Key) && read(stored, call.Key) != "" {
			reads.Add(1)
		}
		return nil
	})
	to := relisted{counted, func(o bucket.Info) bucket.Version { return o.Version + "-encrypted" }}
	for range 2 {
		c := open(t, from, to)
		pass(t, c)
		must(0, c.Save(t.Context()))
	}
	if reads.Load() > 0 {
		t.Errorf("the copy's large files were read %d times", reads.Load())
	}
	flip(from, large[0], 100)
	if _, err := open(t, from, to).Pass(t.Context()); err == nil {
		t.Error("a pass misses damage to the source's")
	}
}

func TestFollowEndsOnceItsSourceHasBeenResumed(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", "one")
	from := source.bucket.Copy()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	passes := 0
	err := open(t, from, to).Follow(ctx, time.Millisecond, func(bucketcopy.Report, error) {
		write(from, cluster.IDKey, fence.ID{Cluster: "source", Resumed: 1}.String())
		passes++
		if passes > 3 {
			stop()
		}
	})
	if !errors.Is(err, bucket.ErrOtherStore) {
		t.Errorf("it gives %v after %d passes; want it to end, so that the command begins again", err, passes)
	}
	pass(t, open(t, from, to))
}
