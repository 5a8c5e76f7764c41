package maintain

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
)

// gcOnATenth runs a gc on a cold server whose cache has a tenth of the repository, and whose packs may be as small as that asks.
func (w *world) gcOnATenth() (*server, Report) {
	stored := w.storedBytes()
	s, readBytes := w.startColdWith(stored / 10)
	s.stagedPackBytes = stored / 10
	s.config.SegmentBytes = stored / 2
	var mu sync.Mutex
	var peak int64
	disk := s.config.Replicas.Config().Cache
	disk.Share(stored/10, func() int64 {
		mu.Lock()
		defer mu.Unlock()
		peak = max(peak, disk.TempUsage())
		return disk.TempUsage()
	})
	report := s.gc()
	w.Logf("gc read %d bytes of %d, with %d in scratch files", readBytes(), stored, peak)
	if read := readBytes(); read > 3*stored {
		w.Errorf("gc read the packs %.1f times over; want at most 3", float64(read)/float64(stored))
	}
	if peak > stored/10 {
		w.Errorf("scratch files took %d bytes of a cache of %d", peak, stored/10)
	}
	return s, report
}

const tenthCommits, tenthFileBytes = 1600, 40 << 10

func TestGCCutsUpAPackThatOutgrowsTheCache(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		writer, all := w.start(), chain(git.ID{}, tenthCommits, tenthFileBytes)
		tip, garbage := all.id, adding(blob(-1, 100), all.id)
		objects := append(all.objects, garbage.objects...)
		slices.SortStableFunc(objects, func(a, b object) int { return cmp.Compare(a.kind, b.kind) }) // So Git sends them.
		writer.push("topic", git.ID{}, change{id: garbage.id, objects: objects})
		writer.push("main", git.ID{}, change{id: tip})
		writer.push("topic", garbage.id, change{})
		time.Sleep(2 * w.retain)
		s, report := w.gcOnATenth()
		if s.stores(garbage.id) {
			t.Errorf("the garbage stays: %+v", report)
		}
		w.check(tip)
	})
}

func TestSegmentsFitTheCache(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		var tip git.ID
		writer := w.start()
		for range 64 {
			tip = writer.push("main", tip, chain(tip, tenthCommits/64, tenthFileBytes))
			writer.fold()
		}
		s, _ := w.gcOnATenth()
		if sealed := s.state().Segments(); len(sealed) == 0 || sealed[len(sealed)-1].Tip != tip {
			t.Errorf("the branch is not sealed by its %d segments", len(sealed))
		}
		w.check(tip)
	})
}
