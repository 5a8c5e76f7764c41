package wal

import (
	"testing"
	"time"
)

func TestImportOfALogAtTheLimitStaysAhead(t *testing.T) {
	for _, known := range []Position{MaxSkip - 1, MaxSkip + 1, MaxPassed} {
		if to := PositionNotReachedBy(time.Now(), known); to < known+aheadMargin || to >= MaxSkippedTo {
			t.Errorf("the import of a log at %d begins at %d; want it ahead, and within the bound", known, to)
		}
	}
}
