package wal

import (
	"testing"
	"time"
)

// A cluster that has moved to a copy has such logs, and its own copy is only CopyLead further on.
func TestImportOfALogThatIsAheadOfTheClockStaysBelowACopy(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	known := PositionNotReachedBy(now, 0) + CopyLead
	if gained := PositionNotReachedBy(now, known) - known; gained < 1<<32 || gained >= CopyLead/2 {
		t.Errorf("the import skips %d positions more, want many, but far fewer than %d", gained, CopyLead)
	}
}
