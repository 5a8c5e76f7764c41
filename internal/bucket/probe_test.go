package bucket_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// checkThenWrite passes every sequential test, and loses every race.
type checkThenWrite struct{ bucket.Bucket }

func (b checkThenWrite) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	if _, info, _ := b.Get(ctx, key, bucket.Absent); info.Version != old {
		return bucket.Absent, bucket.ErrConflict
	}
	time.Sleep(time.Millisecond)
	for {
		_, info, _ := b.Get(ctx, key, bucket.Absent)
		if version, err := b.Bucket.Swap(ctx, key, info.Version, body); err == nil {
			return version, nil
		}
	}
}

// staleReads confirms any version that a reader knows.
type staleReads struct{ bucket.Bucket }

func (b staleReads) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	if known != bucket.Absent {
		return nil, bucket.Info{}, bucket.ErrUnchanged
	}
	return b.Bucket.Get(ctx, key, known, opts...)
}

// refusesButWrites is how a store looks through a proxy that repeats requests.
type refusesButWrites struct{ bucket.Bucket }

func (b refusesButWrites) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	_, _ = b.Bucket.Swap(ctx, key, old, body, opts...)
	return b.Bucket.Swap(ctx, key, old, body, opts...)
}

// matchesNothing is like MinIO of January 2025, which lets a missing object match any version.
type matchesNothing struct{ bucket.Bucket }

func (b matchesNothing) Swap(ctx context.Context, key string, old bucket.Version, body []byte, _ ...bucket.Option) (bucket.Version, error) {
	if errors.Is(bucket.Look(ctx, b, key), bucket.ErrNotFound) {
		old = bucket.Absent
	}
	return b.Bucket.Swap(ctx, key, old, body)
}

// matchesDeleted is like versitygw 1.8.0 with versioning, where a deleted object still matches its last version.
type matchesDeleted struct {
	bucket.Bucket
	deleted sync.Map
}

func (b *matchesDeleted) Delete(ctx context.Context, keys ...string) error {
	b.deleted.Store(keys[0], true)
	return b.Bucket.Delete(ctx, keys...)
}

func (b *matchesDeleted) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	if _, isDeleted := b.deleted.Load(key); isDeleted {
		old = bucket.Absent
	}
	return b.Bucket.Swap(ctx, key, old, body, opts...)
}

// listsByFolder is like SeaweedFS 4.18, in whose listings a slash comes before all other characters.
type listsByFolder struct{ bucket.Bucket }

func (b listsByFolder) List(ctx context.Context, prefix, after string, limit int) ([]bucket.Info, error) {
	found, err := b.Bucket.List(ctx, prefix, after, limit)
	slices.SortFunc(found, func(x, y bucket.Info) int {
		return slices.Compare(strings.Split(x.Key, "/"), strings.Split(y.Key, "/"))
	})
	return found, err
}

// listsFromTheStart ignores where a listing is to go on.
type listsFromTheStart struct{ bucket.Bucket }

func (b listsFromTheStart) List(ctx context.Context, prefix, _ string, limit int) ([]bucket.Info, error) {
	return b.Bucket.List(ctx, prefix, "", limit)
}

func TestProbeCatchesUnsafeStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := buckettest.NewMemory()
		for _, b := range []bucket.Bucket{checkThenWrite{m}, staleReads{m}, refusesButWrites{m}, matchesNothing{m}, &matchesDeleted{Bucket: m}, listsByFolder{m}, listsFromTheStart{m}} {
			if err := bucket.Probe(t.Context(), b); !errors.Is(err, bucket.ErrUnsafe) {
				t.Errorf("%T: got error %v", b, err)
			}
		}
		wantKeys(t, m, "", "", 1)
	})
}

// Release 1.7.0 of versitygw has the flaw of checkThenWrite. To try it:
//
//	GOBIN=/tmp/racy go install github.com/versity/versitygw/cmd/versitygw@v1.7.0
//	KEDGE_TEST_RACY_VERSITY=/tmp/racy/versitygw go test ./internal/bucket -run Racy
//
// That shows that the probe catches a real store's flaw, as an earlier build's did 200 times of 200. It is off
// because it needs that release. Set it after a change to the probe. See journal/decisions/storage-client.md.
func TestProbeCatchesRacyVersity(t *testing.T) {
	program := os.Getenv("KEDGE_TEST_RACY_VERSITY")
	if program == "" {
		t.Skip("KEDGE_TEST_RACY_VERSITY is not set")
	}
	b := buckettest.Open(t, buckettest.StartVersityProgram(t, program), buckettest.Name)
	wantError(t, bucket.Probe(t.Context(), b), bucket.ErrUnsafe)
}

func TestProbeNeverCallsAFlakyStoreUnsafe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var late, probes sync.WaitGroup
		m, lost := buckettest.NewMemory(), errors.New("lost")
		m.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			time.Sleep(rand.N(time.Second))
			switch n := rand.N(10); {
			case call.Op != buckettest.Swap || n > 2:
				return apply()
			case n == 0:
				return bucket.ErrConflict
			}
			late.Go(func() {
				time.Sleep(rand.N(3 * time.Second))
				_ = apply()
			})
			return lost
		})
		for range 400 {
			probes.Go(func() {
				if err := bucket.Probe(t.Context(), m); errors.Is(err, bucket.ErrUnsafe) {
					t.Error(err)
				}
			})
		}
		probes.Wait()
		late.Wait()
	})
}

func TestProbeReportsAnOutage(t *testing.T) {
	m, down := buckettest.NewMemory(), errors.New("down")
	m.Intercept(func(context.Context, buckettest.Call, func() error) error { return down })
	wantError(t, bucket.Probe(t.Context(), m), down)
}

// The guarantees say that no check can tell such a store from one that outlasts its machines.
func TestProbePassesAStoreThatIsOnlyInMemory(t *testing.T) {
	must(t, bucket.Probe(t.Context(), buckettest.NewMemory()))
}

func TestProbeLeavesNothingInAStoreThatDeletesSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := buckettest.NewMemory()
		m.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Delete && !clock.Sleep(ctx, 5*time.Second) {
				return ctx.Err()
			}
			return apply()
		})
		must(t, bucket.Probe(t.Context(), m))
		if left, err := bucket.ListAll(t.Context(), m, ""); len(left) > 0 || err != nil {
			t.Errorf("want nothing left, got %v, %v", left, err)
		}
	})
}
