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
			for range 2 {
				time.Sleep(progressGap)
				for range checksPerLook {
					err = cost.Check(ctx)
				}
			}
			return err
		})
		want := []string{"Searching", "  5s so far, and 0 of 2 parts", "  10s so far, and 0 of 2 parts", "  15s so far, and 1 of 2 parts", "  20s so far, and 1 of 2 parts"}
		if err != nil || !slices.Equal(lines, want) {
			t.Errorf("got %q and %v, want %q", lines, err, want)
		}
	})
}
