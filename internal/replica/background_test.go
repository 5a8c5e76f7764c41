package replica

import (
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestStagedPackMayTakeItsTimeUntilTheGenerationCloses(t *testing.T) {
	c := newSet(t, buckettest.NewMemory(), nil).Open("team/app")
	defer c.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.warm = true
	list := func(generation wal.Generation, packs ...*wal.Pack) {
		c.listPacksLocked(&wal.State{Facts: wal.Facts{Generation: generation, Packs: packs}}, nil)
	}
	old := &wal.Pack{Link: bucket.NewLink("old", []byte{1}), Repacked: true}
	staged := &wal.Pack{Link: bucket.NewLink("staged", []byte{2}), Repacked: true}
	list(0, old)
	list(0, staged, old)
	if !c.isBackgroundLocked(c.listed[0]) || c.isBackgroundLocked(c.listed[1]) {
		t.Error("only the staged pack has another to stand in for it")
	}
	list(1, staged, old)
	if c.isBackgroundLocked(c.listed[0]) {
		t.Error("pushes may now need the staged pack")
	}
}
