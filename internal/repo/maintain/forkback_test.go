package maintain

import (
	"context"
	"errors"
	"testing"

	"kedge.dev/kedge/internal/git"
)

// A fork into the name of its files' owner makes that use them again, so they can get a pin that a slow sweep has not listed.
func TestFilesComeBackToTheirOwnerAndAreForkedAtEveryStepOfItsSweep(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		owner, sweeper := w.start(), w.start()
		main := owner.pushMany(git.ID{}, 0, 1)
		fork := owner.fork(child)
		owner.destroy()
		reached := sweeper.pauseAt(n, isOfPins, func() {
			main = fork.fork(testRepo).pushMany(main, 1, 1)
			owner.fork(grandchild)
			fork.destroy()
			owner.runJob(func(ctx context.Context, j *job) error { // Routine work, between two checkpoints.
				return errors.Join(j.Confirmed(ctx, merger{j}.fold), j.Forks.Release(ctx, j.Job, false))
			})
		})
		sweeper.gc()
		stopped := reached()
		if stopped {
			w.checkFork(grandchild, main)
		}
		return stopped
	})
}
