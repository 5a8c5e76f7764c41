package maintain

import (
	"context"
	"errors"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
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

// A small fork has no checkpoint when it is deleted. The pin that it shares is on all of its parent's generation.
func TestDeletedForkKeepsNothingThatItsParentGotLater(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.pushMany(git.ID{}, 0, 1)
		s.fork(child)
		main = s.pushMany(main, 1, 1)
		fork := s.fork(grandchild)
		s.delete("secret", s.push("secret", git.ID{}, adding(blob(9, litterBytes))))
		w.outliveRetention()
		fork.log(wal.Entry{Delete: &wal.Delete{}})
		report := s.gc()
		if _, size := w.usage(wal.DataPrefix); size > litterBytes/2 {
			t.Errorf("the bucket holds %d bytes, with what was pushed after the forks; the report says %q", size, report.HeldBack)
		}
		s.destroy()
		must(0, fork.undelete(fork.state().Deleted, grandchild))
		w.checkFork(grandchild, main)
	})
}
