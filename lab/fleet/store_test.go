package fleet

import (
	"context"
	"io"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/dev/standin/control"
)

// A store is the bucket as one server uses it. It has S3's latency and speed. It refuses nothing, but the bill shows what S3 would.
type store struct {
	*buckettest.Memory
	host *host
	bill *bill
}

func newStore(b *buckettest.Memory, h *host, bill *bill) store {
	s := store{b.Client(), h, bill}
	s.Intercept(s.exchange)
	return s
}

func isRead(op buckettest.Op) bool { return op == buckettest.Get || op == buckettest.ReadAt }

func (s store) exchange(ctx context.Context, call buckettest.Call, apply func() error) error {
	if !s.host.awaitRunning() {
		time.Sleep(oneWay)
		return bucket.ErrUnavailable
	}
	s.bill.count(call)
	tier := control.Tiers["standard"]
	half := oneWay + time.Duration(tier.Read)/2
	switch call.Op {
	case buckettest.Put, buckettest.Swap:
		half = oneWay + time.Duration(tier.Write)/2
	case buckettest.Delete:
		half = oneWay / 20 // A batch is one call for each key.
	default:
	}
	if !clock.Sleep(ctx, half) {
		return ctx.Err()
	}
	err := apply()
	if !clock.Sleep(ctx, half) {
		return ctx.Err()
	}
	s.host.awaitRunning()
	return err
}

func (s store) carry(ctx context.Context, l *link, bytes int) {
	const pieceBytes = 256 << 10 // Other connections get their turns in between.
	for ; bytes > 0; bytes -= pieceBytes {
		piece := min(bytes, pieceBytes)
		clock.Sleep(ctx, max(l.take(piece), time.Duration(piece)*time.Second/time.Duration(control.S3Limits.ConnectionBytes)))
	}
}

func (s store) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	data, info, err := s.Memory.Get(ctx, key, known, opts...)
	s.bill.read(len(data))
	s.carry(ctx, s.host.in, len(data))
	return data, info, err
}

func (s store) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	err := s.Memory.ReadAt(ctx, key, dst, offset, opts...)
	if err == nil {
		s.bill.read(len(dst))
		s.carry(ctx, s.host.in, len(dst))
	}
	return err
}

func (s store) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	s.carry(ctx, s.host.out, int(size))
	return s.Memory.Put(ctx, key, body, size, opts...)
}

func (s store) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	s.carry(ctx, s.host.out, len(body))
	version, err := s.Memory.Swap(ctx, key, old, body, opts...)
	if err == nil && key == repo.IndexKey() {
		s.bill.mu.Lock()
		defer s.bill.mu.Unlock()
		s.bill.committer = s.host
	}
	return version, err
}
