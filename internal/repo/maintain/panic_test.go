package maintain

import (
	"context"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
)

func TestPanicInTheSweepOfOneRepositoryEndsNoServer(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		tip := w.start().push("main", git.ID{}, adding(blob(1, 10)))
		s := w.start()
		var panicked atomic.Bool
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == testRepo.IndexKey() && !panicked.Swap(true) {
				panic("a bug")
			}
			return apply()
		})
		_, _ = s.SweepAll(w.Context(), DefaultSweepRate, func(string) {})
		if !panicked.Load() {
			t.Error("the sweep did not read the repository's index")
		}
		s.push("main", tip, adding(blob(2, 10), tip))
	})
}
