package commit

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestCommitterOutlastsAPanicAtEveryCall(t *testing.T) {
	t.Parallel()
	for n, reached := int64(1), true; reached; n++ {
		inWorld(t, 1, func(w *world) {
			s := w.servers[0]
			var calls atomic.Int64
			s.fault = func(_ context.Context, _ buckettest.Call, apply func() error) error {
				if calls.Add(1) == n {
					panic("a bug")
				}
				return apply()
			}
			s.submit(newProposal())
			s.submit(newApart())
			reached = calls.Load() >= n
		})
	}
}

func TestPanicOfTheMachineAnswersNoRequest(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		s := w.servers[0]
		s.config.OnCommit = func(repo wal.Repo, _ Head, _ Added) {
			if repo != testRepo {
				panic("a bug")
			}
		}
		if head, err := s.commit(w.Context(), "acme/bad", Head{}, &request{proposal: newProposal()}); !errors.Is(err, guard.ErrBug) || head.Known() {
			t.Errorf("got %v, %v; want no head", head, err)
		}
		s.submit(newProposal())
	})
}
