package bucketcopy_test

import (
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestPassFailsForAFileOfTheTrailThatWasDamagedBeforeIt(t *testing.T) {
	t.Parallel()
	from, key := withTrail(t)
	write(from, key, "garbage")
	_, err := open(t, from, buckettest.NewMemory()).Pass(t.Context())
	knownbug.ShowsIf(t, "backup-passes-a-damaged-audit-file", err == nil, "the pass succeeds")
}
