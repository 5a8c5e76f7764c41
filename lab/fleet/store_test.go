package fleet

import (
	"context"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucket/retry"
	"kedge.dev/kedge/internal/dev/standin/control"
)

// A store is the bucket as one server uses it. It has S3's latency and speed, and its limit on the reads of a prefix.
type store struct {
	*buckettest.Memory
	host  *host
	bill  *bill
	reads *retry.Bucket
}

func newStore(b *buckettest.Memory, h *host, bill *bill) store {
	s := store{Memory: b.Client(), host: h, bill: bill}
	s.reads = retry.Wrap(reader{store: s})
	s.Intercept(s.exchange)
	return s
}

func (s store) RetryQuickly() { s.reads.RetryQuickly() }

func (s store) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	return s.reads.Get(ctx, key, known, opts...)
}

func (s store) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	return s.reads.ReadAt(ctx, key, dst, offset, opts...)
}

func isRead(op buckettest.Op) bool { return op == buckettest.Get || op == buckettest.ReadAt }

func (s store) exchange(ctx context.Context, call buckettest.Call, apply func() error) error {
	if !s.host.awaitRunning() {
		time.Sleep(oneWay)
		return bucket.ErrUnavailable
	}
	if !s.host.isRest {
		s.bill.count(call)
	}
	tier := control.Tiers["standard"]
	half := oneWay + time.Duration(tier.Read)/2
	switch call.Op {
	case buckettest.Put, buckettest.Swap:
		half = oneWay + time.Duration(tier.Write)/2
		half += time.Duration(s.host.slowWrite.Load()) / 2
	case buckettest.Delete:
		half = oneWay / 20 // A batch is one call for each key.
	default:
	}
	half += s.host.distance
	if !clock.Sleep(ctx, half) {
		return ctx.Err()
	}
	err := apply()
	if !clock.Sleep(ctx, s.host.in.late(half)) {
		return ctx.Err()
	}
	s.host.awaitRunning()
	return err
}

func (s store) carry(ctx context.Context, from, to *link, bytes int) {
	const pieceBytes = 256 << 10 // Other connections get their turns in between.
	for ; bytes > 0 && ctx.Err() == nil; bytes -= pieceBytes {
		piece := min(bytes, pieceBytes)
		clock.Sleep(ctx, max(from.take(piece), to.take(piece), time.Duration(piece)*time.Second/time.Duration(control.S3Limits.ConnectionBytes)))
	}
}

func (s store) linkOf(key string) *link {
	if links := s.host.storeLinks; len(links) > 0 && !s.host.isRest {
		return &links[xxhash.Sum64String(key)%uint64(len(links))]
	}
	return nil
}

// whole stands for the offset of a read that has no range.
const whole = -1

// A reader makes one attempt at a read.
type reader struct {
	retry.Driver
	store store
}

func (r reader) read(ctx context.Context, key string, offset int64, read func() (bytes int, _ error)) error {
	s := r.store
	if !s.host.isRest && !s.bill.admit(key) {
		clock.Sleep(ctx, 2*(oneWay+s.host.distance)+time.Duration(control.Tiers["standard"].Read))
		return retry.ErrNotNow
	}
	bytes, err := read()
	if err != nil {
		return retry.Final(err)
	}
	if !s.host.isRest {
		s.bill.read(key, bytes)
	}
	if s.host.front != nil && offset != whole {
		s.carryThroughFront(ctx, key, offset, bytes)
	} else {
		s.carry(ctx, s.linkOf(key), s.host.in, bytes)
	}
	return ctx.Err()
}

func (r reader) Get(ctx context.Context, _ *retry.Attempt, key string, known bucket.Version, firstBytes int) (data []byte, info bucket.Info, tag bucket.Tag, err error) {
	err = r.read(ctx, key, whole, func() (int, error) {
		data, info, err = r.store.Memory.Get(ctx, key, known, bucket.FirstBytes(firstBytes), bucket.TagInto(&tag))
		return len(data), err
	})
	return data, info, tag, err
}

func (r reader) ReadAt(ctx context.Context, _ *retry.Attempt, key string, dst []byte, offset int64) (tag bucket.Tag, err error) {
	err = r.read(ctx, key, offset, func() (int, error) {
		return len(dst), r.store.Memory.ReadAt(ctx, key, dst, offset, bucket.TagInto(&tag))
	})
	return tag, err
}

func (s store) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	s.carry(ctx, s.host.out, nil, int(size))
	return s.Memory.Put(ctx, key, body, size, opts...)
}

func (s store) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	s.carry(ctx, s.host.out, nil, len(body))
	version, err := s.Memory.Swap(ctx, key, old, body, opts...)
	if err == nil && key == repo.IndexKey() {
		s.bill.mu.Lock()
		defer s.bill.mu.Unlock()
		s.bill.committer = s.host
		if s.host.distance > 0 {
			s.bill.remoteSwaps++
		}
	}
	return version, err
}
