package maintain

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

func TestLargePushesThatWaitInTurnEndTogetherInAnOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		tags := make([]wal.Update, 9000) // No two such pushes have a turn at once.
		main := s.push("main", git.ID{}, adding(blob(1, 10)))
		for i := range tags {
			tags[i] = wal.Update{Name: fmt.Sprint("refs/tags/", i), New: main}
		}
		s.with(func(r *propose.Proposer, snap *replica.Snapshot) {
			s.client.Intercept(func(ctx context.Context, _ buckettest.Call, _ func() error) error {
				<-ctx.Done()
				return ctx.Err()
			})
			var (
				pushes sync.WaitGroup
				late   atomic.Int64
			)
			begun := time.Now()
			for range 12 {
				pushes.Go(func() {
					if _, err := r.Propose(w.Context(), snap.State, wal.Entry{Push: &wal.Push{Updates: tags}}); err == nil || time.Since(begun) > 15*time.Second {
						late.Add(1)
					}
				})
			}
			pushes.Wait()
			if late.Load() > 0 {
				t.Errorf("%d pushes had not failed within 15 s by the fake clock", late.Load())
			}
			s.client.Intercept(nil)
		})
	})
}
