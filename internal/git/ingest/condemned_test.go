package ingest_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
)

// TestCondemnedObjectsAreRescued receives each push twice: after a collection
// condemned what it needs, and before, to be checked again after.
func TestCondemnedObjectsAreRescued(t *testing.T) {
	doomedRoot := tree(root.body + two.as("100644", "b"))
	doomed := commit(doomedRoot, first)
	live := setOf(t, one, root, first)
	before := gittest.Push(t, live, craft(two.on(one), three, doomedRoot.on(root), doomed))
	condemned := pack.NewSet(nil, before.Files()[1])

	child, fourth := commit(root, doomed), blob("the fourth version\n")
	wider := tree(doomedRoot.body + one.as("100644", "c"))
	for name, c := range map[string]struct {
		sent, stored []object
		tip          git.ID
	}{
		"as a ref's value":       {nil, []object{doomed, doomedRoot, two}, doomed.id()},
		"as a parent":            {[]object{child}, []object{child, doomed, doomedRoot, two}, child.id()},
		"as a delta base":        {[]object{fourth.on(two)}, []object{fourth}, git.ID{}},
		"shared with a base":     {[]object{wider.on(doomedRoot)}, []object{wider, two}, git.ID{}},
		"sent again by the push": {[]object{three}, []object{three}, git.ID{}},
	} {
		t.Run(name, func(t *testing.T) {
			result := receive(t, craft(c.sent...), ingest.Options{Hash: hashtest.Hash, Live: live, Copyable: condemned, Tips: []git.ID{c.tip}})
			checkHolds(t, live, result.File, c.stored...)
			fsck(t, live.With(result.File))

			result = receive(t, craft(c.sent...), ingest.Options{Hash: hashtest.Hash, Live: before, Tips: []git.ID{c.tip}})
			if changed, err := result.Check(t.Context(), before, nil); changed || err != nil {
				t.Fatalf("Check with nothing condemned = %v, %v", changed, err)
			}
			if changed, err := result.Check(t.Context(), live, condemned); !changed || err != nil {
				t.Fatalf("Check = %v, %v", changed, err)
			}
			checkHolds(t, live, result.File, c.stored...)
			if o, ok, _ := result.File.Find(child.id()); ok && o.Level != 3 {
				t.Errorf("level = %d, want 3", o.Level)
			}
		})
	}
}

func TestCheckAcceptsADeeperBaseAndNoticesADroppedOne(t *testing.T) {
	result := receive(t, craft(three.on(two)), ingest.Options{Hash: hashtest.Hash, Live: setOf(t, two)})
	deeper := setOf(t, one, two.on(one))
	if changed, err := result.Check(t.Context(), deeper, nil); changed || err != nil {
		t.Fatalf("Check = %v, %v", changed, err)
	}
	checkHolds(t, deeper, result.File, three)
	if _, err := result.Check(t.Context(), setOf(t, one), nil); !errors.As(err, new(*ingest.Error)) {
		t.Errorf("Check with the base gone: %v", err)
	}
}

func TestWaitsOnlyForWhatItNeeds(t *testing.T) {
	var waits atomic.Int64
	arriving := gittest.Cold(setOf(t, one), func(_ int, index bool) error {
		if !index {
			waits.Add(1)
		}
		return nil
	})
	receive(t, craft(three.on(two), two), ingest.Options{Hash: hashtest.Hash, Live: arriving})
	if waits.Load() != 0 {
		t.Error("a self-contained push waited for more than an index")
	}
	checkHolds(t, arriving, receive(t, craft(root, two.on(one)), ingest.Options{Hash: hashtest.Hash, Live: arriving}).File, root, two)
}
