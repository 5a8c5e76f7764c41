package wal

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
)

func TestImportOfALogAtTheLimitStaysAhead(t *testing.T) {
	const known = MaxSkip + 1
	knownbug.ShowsIf(t, "log-at-the-limit-shares-positions", PositionNotReachedBy(time.Now(), known) <= known, "the import begins below the old log's end")
}
