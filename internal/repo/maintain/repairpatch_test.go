package maintain

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// A garbling bucket changes one byte of a key in the first read that has it.
type garbling struct {
	bucket.Bucket
	key  string
	at   int64
	once sync.Once
}

func (b *garbling) garble(key string, data []byte, offset int64) {
	if key == b.key && offset <= b.at && b.at < offset+int64(len(data)) {
		b.once.Do(func() { data[b.at-offset]++ })
	}
}

func (b *garbling) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	defer b.garble(key, dst, offset)
	return b.Bucket.ReadAt(ctx, key, dst, offset, opts...)
}

func (b *garbling) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	data, info, err := b.Bucket.Get(ctx, key, known, opts...)
	data = slices.Clone(data)
	b.garble(key, data, 0)
	return data, info, err
}

// The repair writes back bytes that it cannot check.
func TestRepairOfAForkWritesNoStaleOrGarbledBytesOfAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		packs, second := w.forksOfOneRecord()
		own, other := packs[second-1].Link, packs[second].Link
		key := own.Key
		good := w.backUp()[key]
		damagedAt := func(links ...bucket.Link) []byte {
			data := slices.Clone(good)
			for _, link := range links {
				data[link.Offset+link.Size/2]++
			}
			return data
		}
		repair := func(name string, s *server, fork wal.Repo, copied []byte) {
			done, err := s.Repair(w.Context(), fork, backup{key: copied}, w.TempDir(), func(string) {})
			if err != nil || !slices.Equal(done.PutBack, []string{key}) || len(done.Lost) > 0 {
				t.Errorf("%s: the repair of %s gives %+v, %v", name, fork, done, err)
			}
		}
		writes := func(c buckettest.Call) bool { return isWrite(c) && c.Key == key }
		otherRepairs := func(s *server) {
			s.pauseAt(0, writes, func() { repair("meanwhile", w.start(), grandchild, good) })
		}
		for name, c := range map[string]struct {
			stored, copied []byte
			fault          func(*server)
		}{
			"another repair runs":                {damagedAt(own, other), good, otherRepairs},
			"another repair puts back all of it": {nil, damagedAt(other), otherRepairs},
			"a read is garbled": {damagedAt(own), good, func(s *server) {
				s.config.Bucket = &garbling{Bucket: s.client, key: key, at: other.Offset + other.Size/2}
			}},
			"writes fail for a while": {damagedAt(own), good, func(s *server) {
				until := sync.OnceValue(func() time.Time { return time.Now().Add(5 * time.Second) })
				s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
					if writes(call) && time.Now().Before(until()) {
						return bucket.ErrUnavailable
					}
					return apply()
				})
			}},
			"a write is never answered": {damagedAt(own), good, func(s *server) {
				var first sync.Once
				s.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
					if call.Op == buckettest.Swap && call.Key == key {
						first.Do(func() { <-ctx.Done() })
					}
					if err := ctx.Err(); err != nil {
						return err
					}
					return apply()
				})
			}},
		} {
			must(0, w.bucket.Delete(w.Context(), key))
			if c.stored != nil {
				must(bucket.Write(w.Context(), w.bucket, key, c.stored))
			}
			s := w.start()
			c.fault(s)
			repair(name, s, child, c.copied)
			for _, fork := range []wal.Repo{child, grandchild} {
				if _, err := w.start().Verify(w.Context(), fork, nil); err != nil {
					t.Errorf("%s: %s: %v", name, fork, err)
				}
			}
		}
	})
}
