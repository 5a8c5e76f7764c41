package sim

import (
	"regexp"
	"testing"
)

// From firstTwinSeed on, many swaps are so slow that they are sent again, while a rival commits.
// Only one in several hundred of the other schedules has that.
const firstTwinSeed = 1 << 21

func (w *world) hasTwins() bool { return w.seed >= firstTwinSeed && w.seed < 2*firstTwinSeed }

var twinBugs = []bug{
	{
		// A hedged swap takes any newer index for its twin's.
		"conflict-is-twins", regexp.MustCompile(`was acknowledged at|no index has had|does not extend`),
		[]edit{{"bucket/hedge.go", "bytes.Equal(data, body)", "!bytes.Equal(data, nil)"}},
	},
}

func TestSchedulesWithTwinSwaps(t *testing.T) {
	const leastSeeds = 8
	tally := runSchedules(t, firstTwinSeed+*first, max(leastSeeds, seedCount()/largeBlobEvery))
	if !t.Failed() && tally["hedge"] == 0 {
		t.Error("no write has been sent again, so the simulation no longer tests that")
	}
}
