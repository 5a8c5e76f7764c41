package maintain

import (
	"testing"

	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A sweep waits for seconds after its plan, so the work that it overtook can end before anything is deleted.
func TestSweepThatIsPlannedAtAnyStepAndEndsLastTakesNothingNeeded(t *testing.T) {
	longest.Test(t)
	long(t)
	for name, work := range map[string]func(s *server, main git.ID) (check func()){
		"a push": func(s *server, main git.ID) func() {
			id := s.push("large", git.ID{}, adding(blob(9, litterBytes), main))
			return func() { s.check(id) }
		},
		"a restore": func(s *server, main git.ID) func() {
			must(s.restore(main))
			return func() { s.check(main) }
		},
		"a fork": func(s *server, main git.ID) func() {
			s.fork(child)
			return func() { s.checkFork(child, main) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(w *world, n int) bool {
				s, sweeper := w.start(), w.start()
				l := sweeper.litter()
				j := sweeper.newJob(testRepo, jobs.RequestedAttempts, nil)
				defer j.Close()
				var plan *sweepPlan
				reached := s.pauseAt(n, anyCall, func() { plan = must(planGC(w.Context(), j)) })
				check := work(s, l.main)
				paused := reached()
				if paused {
					must(0, plan.sweep(w.Context()))
				}
				check()
				return paused
			})
		})
	}
}
