package bucketcopy_test

import (
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestPassNoticesAPackThatTheCopyHasLost(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", noise(1))
	from := source.bucket.Copy()
	c := open(t, from, to)
	pass(t, c)
	lost := ""
	for key := range keysOf(to, "data/acme/web/") {
		if wal.KindOf(key) == wal.KindPack {
			lost = key
			must(0, to.Delete(t.Context(), key))
		}
	}
	if lost == "" {
		t.Fatal("the copy has no pack")
	}
	report, err := c.Pass(t.Context())
	knownbug.ShowsIf(t, "pass-misses-the-copys-loss", err == nil && report.Failed == 0 && len(keysOf(to, lost)) == 0, "the pass succeeded without it")
}
