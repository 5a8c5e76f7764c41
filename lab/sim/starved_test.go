package sim

import (
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git/rewrite"
)

// From firstStarvedSeed on, most repacks in a storm run out of budget, at some point of searching or verifying.
const firstStarvedSeed = 1 << 23

func (w *world) starves() bool { return w.seed >= firstStarvedSeed && w.seed < firstSweptSeed }

func (w *world) newBudget(storedBytes, spareWorkBytes int64) *rewrite.Budget {
	if !w.starves() || !w.stormy.Load() {
		return rewrite.NewBudget(storedBytes, spareWorkBytes)
	}
	return rewrite.NewBudget(0, pick(w.dice("budget"), 0, 0, 300, storedBytes/4, storedBytes))
}

func TestSchedulesWithStarvedRepacks(t *testing.T) {
	long.Test(t)
	const leastSeeds = 16
	tally := runSchedules(t, firstStarvedSeed+*first, max(leastSeeds, seedCount()/largeBlobEvery))
	for _, event := range []string{"copy in a fold", "copy in a merge", "copy in a collect"} {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}
