package replica_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

func (s *server) servesAnotherRepository() {
	s.t.Helper()
	other := s.set.Open("acme/other")
	defer other.Close()
	snap := must(other.Confirm(s.t.Context()))
	defer snap.Release()
	if _, err := other.Propose(s.t.Context(), snap.State, wal.Entry{Revoke: &wal.Revoke{}}); err != nil {
		s.t.Errorf("another repository fails too: %v", err)
	}
}

func TestPanicWhileApplyingFailsOneRepositoryAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	inWorld(t, func(t *testing.T, s, _ *server) {
		b := s.push(newBlob(1, 100))
		base := s.confirm()
		defer base.Release()
		synctest.Wait()
		base.Refs = nil // No push can be applied to this state.
		push := &wal.Push{Updates: []wal.Update{{Name: "refs/blobs/again", New: b.id()}}}
		if _, err := s.Propose(t.Context(), base.State, wal.Entry{Push: push}); !errors.Is(err, replica.ErrUnknown) {
			t.Errorf("the push ended with %v; want an unknown outcome", err)
		}
		s.servesAnotherRepository()
	})
}

func TestPanicWhileLoadingFailsOneRepository(t *testing.T) {
	t.Parallel()
	for _, kind := range []wal.Kind{wal.KindRecord, wal.KindTable} {
		inWorld(t, func(t *testing.T, writer, reader *server) {
			writer.pushManyRefs()
			for range 50 { // More than the index carries.
				writer.tick()
			}
			b := writer.push(newBlob(2, 100))
			reads := func(call buckettest.Call) bool {
				return call.Op == buckettest.ReadAt && wal.OwnerOf(call.Key) == testRepo && wal.KindOf(call.Key) == kind
			}
			reader.when(reads, func(context.Context, func() error) error { panic("a bug") })
			if _, err := reader.Confirm(t.Context()); !errors.Is(err, guard.ErrBug) {
				t.Errorf("after a panic on a file of kind %s, the read ended with %v", kind, err)
			}
			reader.servesAnotherRepository()
			reader.store.Intercept(nil)
			reader.serves(b)
		})
	}
}

func TestPanicOfOneWatcherFailsNoOther(t *testing.T) {
	t.Parallel()
	inWorld(t, func(t *testing.T, s, _ *server) {
		s.tick()
		ended := make(chan error)
		go func() {
			ended <- s.Watch(t.Context(), func(state *wal.State, _ *wal.Index) bool {
				if state.Position > 1 {
					panic("a bug")
				}
				return false
			})
		}()
		synctest.Wait()
		s.tick()
		if err := <-ended; !errors.Is(err, guard.ErrBug) {
			t.Errorf("the watch ended with %v", err)
		}
	})
}
