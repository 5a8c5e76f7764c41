package maintain

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// pushWithLook makes a large push through a server that has a fence, and calls before as it looks for the pack.
func (w *world) pushWithLook(before func(key string) error) (git.ID, error) {
	s := w.startWith(func(_ *server, c *replica.Config) { c.Bucket = fence.New(fence.Config{Bucket: c.Bucket}) })
	s.push("main", git.ID{}, adding(blob(1, 100)))
	looks := 0
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op != buckettest.Put && wal.KindOf(call.Key) == wal.KindPack && !w.isHeld() {
			looks++
			if err := before(call.Key); err != nil {
				return err
			}
		}
		return apply()
	})
	large := adding(blob(2, 2*wal.MaxInlinePackBytes))
	err := s.tryPush("large", git.ID{}, large.id, large.objects...)
	s.client.Intercept(nil)
	if looks != 1 {
		w.Errorf("the server looked for the pack %d times, want once", looks)
	}
	return large.id, err
}

func (w *world) isHeld() bool {
	_, err := commit.ReadHead(w.Context(), w.bucket, testRepo, commit.Head{})
	return errors.Is(err, wal.ErrHeld)
}

func TestPackThatTheStoreDropsHoldsTheRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		var dropped string
		_, err := w.pushWithLook(func(key string) error {
			dropped = key
			return w.bucket.Delete(w.Context(), key)
		})
		if !errors.Is(err, replica.ErrUnknown) || !w.isHeld() {
			w.Errorf("the push gives %v, and the repository is held: %v; want an unknown outcome and a hold", err, w.isHeld())
		}
		if err := bucket.Look(w.Context(), w.bucket, dropped); err != nil {
			w.Errorf("the pack was not written again: %v", err)
		}
	})
}

func TestPackThatIsCollectedBeforeTheLookHoldsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		_, err := w.pushWithLook(func(key string) error {
			other := w.start()
			names := []string{other.state().Packs[1].Link.Name()}
			other.log(wal.Entry{Condemn: &wal.Condemn{Packs: names}})
			other.log(wal.Entry{Repack: &wal.Repack{Inputs: names}})
			return w.bucket.Delete(w.Context(), key)
		})
		if err != nil || w.isHeld() {
			w.Errorf("the push gives %v, and the repository is held: %v", err, w.isHeld())
		}
	})
}

func TestLookThatFailsProvesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		tip, err := w.pushWithLook(func(string) error { return bucket.ErrUnavailable })
		if err != nil {
			w.Fatal(err)
		}
		w.check(tip)
	})
}

// The store drops the pack as it confirms it. The cluster then stops after each of the push's later calls in turn, and last not at all.
func TestPushThatMeetsAStopLeavesNoLostPack(t *testing.T) {
	for stopAt, stopped := int64(1), true; stopped; stopAt++ {
		inWorld(t, func(w *world) {
			var f *fence.Fence
			s := w.startWith(func(_ *server, c *replica.Config) {
				f = fence.New(fence.Config{Bucket: c.Bucket, Store: w.bucket})
				c.Bucket = f
			})
			must(bucket.Write(w.Context(), w.bucket, cluster.IDKey, []byte("c")))
			f.Begin(fence.ID{Cluster: "c"}, "", "")
			s.push("main", git.ID{}, adding(blob(1, 100)))
			var (
				dropped atomic.Pointer[string]
				calls   atomic.Int64
			)
			s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				time.Sleep(time.Millisecond)
				err := apply()
				if wal.KindOf(call.Key) == wal.KindPack && dropped.CompareAndSwap(nil, &call.Key) {
					return w.bucket.Delete(w.Context(), call.Key)
				}
				if dropped.Load() != nil && calls.Add(1) == stopAt {
					must(bucket.Write(w.Context(), w.bucket, cluster.IDKey, []byte("c stopped")))
					_ = f.Review(w.Context())
				}
				return err
			})
			large := adding(blob(2, 2*wal.MaxInlinePackBytes))
			err := s.tryPush("large", git.ID{}, large.id, large.objects...)
			s.client.Intercept(nil)
			stopped = f.Stopped()
			if err == nil {
				w.Errorf("with a stop after call %d, the push was acknowledged", stopAt)
			}
			if errLook := bucket.Look(w.Context(), w.bucket, *dropped.Load()); errLook != nil && errors.Is(err, replica.ErrUnknown) {
				w.Errorf("with a stop after call %d, the push may have applied, and its pack gives: %v", stopAt, errLook)
			}
		})
	}
}

func TestPackIsPutBackOnlyBehindAStopOrAHoldAndOverNothing(t *testing.T) {
	for _, c := range []struct {
		name, id       string
		purged, stored bool
	}{
		{name: "stopped", id: "c stopped", stored: true},
		{name: "purged", id: "c stopped", purged: true},
		{name: "running", id: "c"},
		{name: "resumed", id: "c resumed 1"},
		{name: "another cluster's", id: "d stopped"},
	} {
		inWorld(t, func(w *world) {
			f, key := fence.New(fence.Config{Bucket: w.bucket}), testRepo.NewKey(0, wal.KindPack)
			f.Begin(fence.ID{Cluster: "c"}, "", "")
			must(bucket.Write(w.Context(), w.bucket, cluster.IDKey, []byte(c.id)))
			if c.purged {
				must(bucket.Write(w.Context(), w.bucket, key, nil))
			}
			_ = f.PutBack(w.Context(), testRepo, fence.ErrStopped, key, strings.NewReader("pack"), 4)
			if data, _, _ := w.bucket.Get(w.Context(), key, bucket.Absent); (len(data) > 0) != c.stored {
				w.Errorf("%s: the key has %q", c.name, data)
			}
		})
	}
}

func TestNoPushIsAcknowledgedBeforeItsLogHasASign(t *testing.T) {
	inWorld(t, func(w *world) {
		failing, first := w.start(), adding(blob(1, 100))
		failing.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put && call.Key == testRepo.NameKey() {
				return bucket.ErrUnavailable
			}
			return apply()
		})
		if err := failing.tryPush("main", git.ID{}, first.id, first.objects...); !errors.Is(err, replica.ErrUnknown) {
			w.Errorf("with no sign, the first push gives %v, want an unknown outcome", err)
		}
		failing.shutDown()
		w.start().push("main", first.id, adding(blob(2, 100), first.id))
		must(0, w.bucket.Delete(w.Context(), testRepo.IndexKey()))
		if err := commit.CheckNamedLog(w.Context(), w.bucket, testRepo); !errors.Is(err, wal.ErrLostIndex) {
			w.Errorf("after the second push, the loss of the index gives %v", err)
		}
	})
}
