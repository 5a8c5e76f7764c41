package maintain

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

func TestRepacksOnlyCopyWhileTheLogIsFast(t *testing.T) {
	for perSecond, copies := range map[int]bool{hurryEntries / 8: false, hurryEntries / 2: true} {
		inWorld(t, func(w *world) {
			s := w.startTending()
			var tip git.ID
			for i := range 2 * (hurryTime + time.Second) / time.Second {
				tip = s.pushMany(tip, 10*int(i), 2)
				var others sync.WaitGroup
				for range perSecond {
					others.Go(func() { s.log(wal.Entry{Revoke: &wal.Revoke{}}) })
				}
				others.Wait()
				time.Sleep(time.Second)
			}
			isCopy := func(p *wal.Pack) bool { return p.Verbatim }
			if got := slices.ContainsFunc(s.state().Packs, isCopy); got != copies {
				w.Errorf("at %d entries a second, want copies: %t", perSecond, copies)
			}
			time.Sleep(time.Minute)
			if slices.ContainsFunc(s.state().Packs, isCopy) || s.busy() {
				w.Error("a quiet repository still has a pack that was only copied, or work under way")
			}
			w.check(tip)
		})
	}
}

func TestHurryOutlastsTheWorker(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		first, second := new(worker), new(worker)
		s.notePaceLocked(s.repo, &first.pace, 0)
		s.notePaceLocked(s.repo, &first.pace, hurryEntries)
		s.retire(s.repo, first)
		s.notePaceLocked(s.repo, &second.pace, hurryEntries+1)
		for _, want := range []bool{true, false} {
			if _, got := s.hurried.Load(s.repo); got != want {
				w.Errorf("in a hurry: %t, want %t", got, want)
			}
			time.Sleep(3 * hurryTime)
		}
	})
}

func TestHurryPostponesCollectionOnlyForAnotherWindow(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.hurried.Store(testRepo, new(time.Timer))
		s.pushMany(git.ID{}, 10, 1)
		garbage := s.push("old", git.ID{}, adding(blob(1, litterBytes)))
		s.delete("old", garbage)
		for _, stays := range []bool{true, false} {
			w.outliveRetention()
			s.log(wal.Entry{Revoke: &wal.Revoke{}})
			s.background(testRepo, routine.round)
			time.Sleep(time.Minute) // The next entry then gives those a time.
			s.log(wal.Entry{Revoke: &wal.Revoke{}})
			s.background(testRepo, routine.heavyWork)
			if s.stores(garbage) != stays {
				t.Errorf("want the garbage to stay: %v", stays)
			}
		}
	})
}

// Such packs are too large for a record, so the index does not show them, but replicas keep them in memory.
func TestPrimaryFoldsBeforeItMustRefusePushes(t *testing.T) {
	const memoryBytes, pushBytes, pushesPerSecond = 128 << 20, 160 << 10, 32
	inWorld(t, func(w *world) {
		s := w.startWith(func(s *server, c *replica.Config) {
			c.MemoryBytes = memoryBytes
			s.tends = true
		})
		for i := range 10 * pushesPerSecond {
			s.push(fmt.Sprint("agent/", i), git.ID{}, adding(blob(i, pushBytes)))
			time.Sleep(time.Second / pushesPerSecond)
		}
	})
}

func TestRequestedCollectionIsNeverInAHurry(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.hurried.Store(testRepo, new(time.Timer))
		s.litter()
		s.gc()
		w.checkFreed()
	})
}
