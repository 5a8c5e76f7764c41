package wal

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTimelineIsNeverEarlyAndNeverMuchLate(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var line Timeline
	written := []int64{0} // by position
	for now := int64(1000); len(written) < 200_000; {
		now += r.Int64N(3)
		if r.IntN(5000) == 0 {
			now += 100_000
		}
		line.note(TimeMark{Position: Position(len(written)), Unix: now})
		written = append(written, now)
	}
	if len(line.Older) > maxTimeMarks {
		t.Fatalf("%d time marks are kept", len(line.Older))
	}
	now := line.Latest.Unix
	for p, at := range written[1:] {
		// The write may have been as late as the end of its second.
		if got := line.Reached(time.Unix(at, 999e6)); got > Position(p) {
			t.Fatalf("position %d, written at %d, is said to be reached by then", got, at)
		}
		if got := line.Reached(time.Unix(at+1+(now-at)/timelineGrain, 0)); got <= Position(p) {
			t.Fatalf("position %d is still not dated after a sixteenth of its age", p+1)
		}
	}
}
