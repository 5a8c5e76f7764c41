package maintain

import (
	"context"
	"errors"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
)

// A routine collection sweeps even if another of its steps has failed. So a plan that lacks some pins must not exist.
func TestRoutineSweepSparesAForkWhosePinCannotBeRead(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.pushMany(git.ID{}, 0, 1)
		s.fork(child)
		tip := s.pushMany(main, 1, 2)
		s.runRound()
		s.date()
		w.outliveRetention()
		s.pushMany(tip, 3, 1)
		s.date()
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isOfPins(call) {
				return errors.New("no answer")
			}
			return apply()
		})
		s.runJob(func(ctx context.Context, j *job) error {
			plan, err := routine{job: j}.collectIfDue(ctx)
			if err == nil {
				w.Error("want the collection to meet the pin, and fail")
			}
			if plan != nil {
				_ = plan.sweep(ctx) // Only what it leaves matters.
			}
			return nil
		})
		s.client.Intercept(nil)
		w.checkFork(child, main)
	})
}
