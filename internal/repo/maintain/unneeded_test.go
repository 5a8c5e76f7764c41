package maintain

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
)

// withHint publishes the test's derived file, for a small repository.
func (w *world) withHint() {
	s := w.start()
	s.push("main", git.ID{}, adding(blob(1, 10)))
	must(0, s.tryDerive(s.state(), 0))
}

type pauseCounter struct {
	cost.Free
	pauses int
}

func (m *pauseCounter) Pause() { m.pauses++ }

func TestARequestGivesUpItsProcessorWhileADerivedFileArrives(t *testing.T) {
	inWorld(t, func(w *world) {
		w.withHint()
		w.start().with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			var meter pauseCounter
			must(snap.ReadDerived(cost.With(w.Context(), &meter), snap.Derived[0]))
			if meter.pauses == 0 {
				t.Error("it kept its processor")
			}
		})
	})
}

func TestAFailureOfStorageIsNotHeldAgainstADerivedFile(t *testing.T) {
	inWorld(t, func(w *world) {
		w.withHint()
		s := w.start()
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if strings.HasSuffix(call.Key, string(kindOfTest)) {
				return bucket.ErrUnavailable
			}
			return apply()
		})
		if s.readHint() == nil {
			t.Fatal("the file was read without storage")
		}
		s.client.Intercept(nil)
		if err := s.readHint(); err != nil {
			t.Error(err)
		}
	})
}

func TestADerivedFileTakesNoMemoryInPlaceOfDisk(t *testing.T) {
	inWorld(t, func(w *world) {
		w.withHint()
		tiny := must(cache.Open(w.TempDir(), int64(len(hint)/2)))
		w.Cleanup(func() { _ = tiny.Close() })
		s := w.startWith(func(_ *server, c *replica.Config) { c.Cache = tiny })
		if err := s.readHint(); !errors.Is(err, replica.ErrNoRoom) {
			t.Errorf("the read gave %v, want %v", err, replica.ErrNoRoom)
		}
	})
}

func TestACloneOfFewObjectsStartsNoUpkeep(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.startTending()
		main := first.push("main", git.ID{}, chain(git.ID{}, 100, 32<<10))
		time.Sleep(time.Minute)
		requestsOf := func(s *server) int64 {
			var requests atomic.Int64
			s.client.Intercept(func(_ context.Context, c buckettest.Call, apply func() error) error {
				// How a pack's blocks are grouped into reads depends on which goroutine asks first.
				if c.Op != buckettest.ReadAt || wal.KindOf(c.Key) != wal.KindPack {
					requests.Add(1)
				}
				return apply()
			})
			s.cloneAndWait(main)
			return requests.Load()
		}
		if without, with := requestsOf(w.start()), requestsOf(w.startTending()); with > without+1 {
			t.Errorf("it took %d requests of storage, and %d with no upkeep", with, without)
		}
	})
}

func TestVerifyChecksADerivedFileThatTheCacheCannotTake(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		s.push("main", git.ID{}, chain(git.ID{}, 4*derive.MinGraphObjects, 64))
		time.Sleep(time.Minute)
		size := s.state().DerivedOf(wal.KindPaths)[0].Link.Size
		if size <= bucket.BlockBytes {
			w.Fatalf("the filters have only %d bytes, so they need no disk", size)
		}
		tiny := must(cache.Open(w.TempDir(), size-1))
		w.Cleanup(func() { _ = tiny.Close() })
		small := w.startWith(func(_ *server, c *replica.Config) { c.Cache = tiny })
		if _, err := small.Verify(w.Context(), testRepo, func(string) {}); err != nil {
			t.Error(err)
		}
	})
}
