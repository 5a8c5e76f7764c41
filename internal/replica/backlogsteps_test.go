package replica

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

func TestFoldsAreBehindByPacksAndByBytes(t *testing.T) {
	for _, c := range []struct {
		packs, packBytes, memoryBytes int64
		want                          bool
	}{
		{55_000, 900, 16 << 30, false}, // What 20,000 pushes a second leave.
		{200_000, 900, 16 << 30, true},
		{55_000, 12_500, 16 << 30, true},
		{5000, 4000, 256 << 20, false}, // Two rounds of the reference load.
	} {
		var b backlog
		b.judge(progress{current: &readState{state: new(wal.State), packs: packList{unfolded: c.packs, unfoldedBytes: c.packs * c.packBytes}}}, c.memoryBytes)
		if behind := b.credit() < credit.Full; behind != c.want || b.hopeless.Load() {
			t.Errorf("%+v: behind: %t, hopeless: %t", c, behind, b.hopeless.Load())
		}
	}
}

func TestReplicaThatIsFarBehindKeepsFewHeadsAndGoesToTheLatest(t *testing.T) {
	var (
		b      backlog
		latest commit.Head
	)
	for i := range 1000 {
		latest = commit.Head{Index: &wal.Index{Swaps: uint64(i)}}
		b.add(latest, time.Unix(int64(i), 0))
	}
	if kept := len(b.stops); kept > maxSteps+1 || b.begin(latest).Index != latest.Index {
		t.Errorf("%d heads are kept, or the step is not to the latest", kept)
	}
}
