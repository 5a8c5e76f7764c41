package jobs

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

func TestLongPartIsNotSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines []string
		j := &Job{Env: &Env{}, progress: progress{tell: func(line string) { lines = append(lines, line) }}}
		j.Progressf("Searching")
		err := j.InParallel(t.Context(), 2, func(ctx context.Context, _ int) (err error) {
			searched := cost.Tally(ctx, "objects searched", 5)
			defer searched.Add(1)
			cost.Tally(ctx, "packs begun", 0).Add(1)
			for range 2 {
				searched.Add(2)
				time.Sleep(progressGap)
				for range checksPerLook {
					err = cost.Check(ctx)
				}
			}
			return err
		})
		want := []string{
			"Searching",
			"  5s so far; 2 of 5 objects searched; 1 packs begun", "  10s so far; 4 of 5 objects searched",
			"  15s so far; 7 of 10 objects searched; 2 packs begun", "  20s so far; 9 of 10 objects searched",
		}
		if err != nil || !slices.Equal(lines, want) {
			t.Errorf("got %q and %v, want %q", lines, err, want)
		}
	})
}
