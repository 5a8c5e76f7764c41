package bucketcopy_test

import (
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestCopyKeepsAFileOfTheTrailThatTheSourceHasDamaged(t *testing.T) {
	t.Parallel()
	const key = "audit/acme/web/00000000000000000001-1-1-1"
	source, sound := newSource(t), string(wal.EncodeEvents([]wal.Event{{Position: 1, Actor: "ann"}}))
	life[0](source)
	from, to := source.bucket.Copy(), buckettest.NewMemory()
	c := open(t, from, to)
	for _, data := range []string{sound, sound[:len(sound)-1], ""} {
		write(from, key, data)
		pass(t, c)
		if got := read(to, key); got != sound {
			t.Errorf("the source has %q, and the copy %q", data, got)
		}
	}
}
