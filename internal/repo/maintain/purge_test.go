package maintain

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// The sweep leaves a borrowed pack with garbage shared, and then merges it with one of the fork's own.
func TestRequestedCollectionOfAForkRemovesWhatAMergeHasCopied(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.push("main", git.ID{}, adding(blob(1, 10<<10)))
		secret := parent.push("main", main, adding(blob(2, 100), main))
		parent.round()
		fork := parent.fork(child)
		main = fork.push("main", secret, adding(blob(3, 100), main))
		w.outliveRetention()
		parent.sweepAll()
		if s := fork.state(); borrowed(s, s.Packs[0]) || !fork.stores(secret) {
			t.Fatal("the sweep did not copy the garbage")
		}
		fork.gc()
		if fork.stores(secret) {
			t.Error("the fork still has what it forced away")
		}
		w.checkFork(child, main)
	})
}

func TestRequestedCollectionRemovesWhatAPushRestedOnMeanwhile(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		primary, other := w.start(), w.start()
		l := primary.litter()
		kept := []git.ID{l.main}
		reached := primary.pauseAt(n, isWrite, func() {
			if c := revivals["delta base"](l); other.tryPush("revived", git.ID{}, c.id, c.objects...) == nil {
				kept = append(kept, c.id)
			}
		})
		report := primary.gc()
		pushed := reached()
		if other.stores(l.garbageFile.id()) || len(report.HeldBack) > 0 {
			w.Errorf("the garbage is left, or the collection was held back: %q", report.HeldBack)
		}
		w.check(kept...)
		return pushed
	})
}

func TestDeadWebhookHoldsBackNoPurge(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 10)))
		secret := s.uploadLFS("secret")
		s.log(wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: "hook"}}})
		s.log(wal.Entry{Delete: &wal.Delete{}})
		time.Sleep(w.retain / 2)
		if held := s.gc().HeldBack; len(held) > 0 {
			t.Errorf("within the window: %q", held)
		}
		w.outliveDeletion()
		report := s.gc()
		if keys, _ := w.usage(secret); !report.Purged || keys > 0 || len(report.HeldBack) > 0 {
			t.Errorf("after the window, the LFS object has %d keys: %+v", keys, report)
		}
		w.outlive(hookGrace)
		s.gc()
		if keys, _ := w.usage(wal.DataPrefix); keys > 0 {
			t.Errorf("after the hook's grace, %d keys are left", keys)
		}
	})
}

func TestOneCollectionTakesAnUndeletedRepositorysGarbageOutOfTheBucket(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.litter().main
		s.log(wal.Entry{Delete: &wal.Delete{}})
		must(0, s.undelete(s.state().Log.Deleted, testRepo))
		w.outliveDeletion()
		s.gc()
		w.checkFreed()
		w.check(main)
	})
}

func TestUndeleteForgetsNoLostLFSObject(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("model")
		must(0, w.bucket.Delete(w.Context(), s.uploadLFS("model")))
		for range 2 {
			s.log(wal.Entry{Delete: &wal.Delete{}})
			must(0, s.undelete(s.state().Log.Deleted, testRepo))
		}
		if _, err := s.Verify(w.Context(), testRepo, nil); !errors.Is(err, jobs.ErrDamaged) {
			t.Errorf("verify gives %v", err)
		}
	})
}

func TestCollectionSaysThatAReaderKeepsAnEarlierRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 2 * time.Minute
		w.underAnswer(func(primary, _ *server, _ *replica.Snapshot, _ git.ID) {
			primary.deleteRepository()
			w.outliveDeletion()
			primary.log(wal.Entry{Create: &wal.Create{}})
			if held := primary.gc().HeldBack; len(held) != 1 || !strings.Contains(held[0], "--break-clones") {
				t.Errorf("got %q", held)
			}
		})
	})
}

// A collection for which nobody asked makes one pass, so it is the next that must find what it rescued.
func TestSweepDoesNotVouchForWhatItRescued(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		primary, other := w.start(), w.start()
		l := primary.litter()
		reached := primary.pauseAt(n, isWrite, func() {
			c := revivals["delta base"](l)
			_ = other.tryPush("revived", git.ID{}, c.id, c.objects...) // It is refused once the base has gone.
		})
		j := primary.newJob(testRepo, jobs.RequestedAttempts, nil)
		defer j.Close()
		must(0, gc(w.Context(), j))
		pushed := reached()
		other.gc()
		if other.stores(l.garbageFile.id()) {
			w.Error("the garbage on which a push rested is left")
		}
		return pushed
	})
}

func TestCollectionThatPushesKeepOutrunningSaysSo(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, other := w.start(), w.start()
		l := primary.litter()
		report := must(primary.GC(w.Context(), testRepo, Options{}, func(line string) {
			if strings.HasPrefix(line, "Marking") {
				other.push(fmt.Sprint(other.state().Position), git.ID{}, adding(l.garbageFile.edited(fmt.Sprint(other.state().Position)), l.main))
			}
		}))
		if !other.stores(l.garbageFile.id()) || len(report.HeldBack) != 1 {
			t.Errorf("the garbage is left: %v; the collection was held back by %q", other.stores(l.garbageFile.id()), report.HeldBack)
		}
	})
}

// A deleted repository is kept with the packs that it had, whatever a collection drops afterwards.
func TestCollectionSaysThatAnUndeleteWouldBringGarbageBack(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.litter()
		s.deleteRepository()
		for range 2 {
			if held := s.gc().HeldBack; len(held) != 1 || !strings.Contains(held[0], "undeleted") {
				t.Errorf("with garbage: %q", held)
			}
		}
		must(0, s.undelete(s.state().Log.Deleted, testRepo))
		if !s.stores(l.garbage) {
			t.Fatal("the undelete brought no garbage back")
		}
		if held := s.gc().HeldBack; len(held) != 1 || s.stores(l.garbage) {
			t.Errorf("while the first deletion can be undone again: %q", held)
		}
		w.outliveDeletion()
		s.push("main", l.main, adding(blob(4, 100), l.main))
		s.deleteRepository()
		if held := s.gc().HeldBack; len(held) > 0 {
			t.Errorf("with none: %q", held)
		}
	})
}

// The rival's horizon is earlier, so what it stages is partly garbage by the other's.
func TestRequestedCollectionRemovesWhatARivalStagedMeanwhile(t *testing.T) {
	t.Parallel()
	stageAtEveryStep(t, func(*server, string) {})
}

func TestRivalsPackIsNoticedThoughPushesWaitToBeFolded(t *testing.T) {
	t.Parallel()
	stageAtEveryStep(t, func(other *server, line string) {
		if line == "" || strings.HasPrefix(line, "Merging") { // Before the fold, and during it.
			at := int(other.state().Position)
			other.push(fmt.Sprint(at), git.ID{}, adding(blob(100+at, 100)))
		}
	})
}

func stageAtEveryStep(t *testing.T, onProgress func(other *server, line string)) {
	atEveryStep(t, func(w *world, n int) bool {
		s, rival := w.start(), w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		file := blob(7, 100)
		s.delete("late", s.push("late", git.ID{}, adding(file, main)))
		j := rival.newJob(rival.repo, 1, nil)
		defer j.Close()
		early := must(newCollector(w.Context(), j))
		must(0, j.Step(w.Context(), jobs.TaskFold, merger{j}.fold))
		w.outliveRetention()
		snap := must(j.Replica.Confirm(w.Context()))
		defer snap.Release()
		v := must(early.survey(w.Context(), snap, 0, early.horizon(snap.State)))
		onProgress(rival, "")
		reached := s.pauseAt(n, isWrite, func() { _ = early.stage(w.Context(), v, every(snap.Packs)) })
		must(s.GC(w.Context(), testRepo, Options{}, func(line string) { onProgress(rival, line) }))
		staged := reached()
		if s.stores(file.id()) {
			w.Error("the rival's garbage is left")
		}
		return staged
	})
}

func TestCollectionSaysThatAnEarlierRepositoryHasGarbage(t *testing.T) {
	for name, c := range map[string]struct {
		beforeDeletion func(*server)
		held           int
	}{
		"expired garbage": {func(s *server) { s.litter() }, 1},
		"collected":       {func(s *server) { s.litter(); s.gc() }, 0},
		"young":           {func(s *server) { s.delete("old", s.push("old", git.ID{}, adding(blob(1, 100)))) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := w.start()
				c.beforeDeletion(s)
				s.push("last", git.ID{}, adding(blob(9, 100))) // No table has this ref yet.
				s.reuseName()
				for range 2 {
					if held := s.gc().HeldBack; len(held) != c.held {
						t.Errorf("within its window: %q", held)
					}
				}
				w.outliveDeletion()
				if held := s.gc().HeldBack; len(held) > 0 {
					t.Errorf("after its window: %q", held)
				}
				w.checkFreed()
			})
		})
	}
}

func TestNothingExpiredIsServedOnceCollectionReturns(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.log(wal.Entry{Create: &wal.Create{}})
		s.log(wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: "hook"}}})
		l := s.litter()
		if report := s.gc(); s.stores(l.garbageFile.id()) || len(report.HeldBack) > 0 {
			t.Errorf("the garbage is left: %q", report.HeldBack)
		}
	})
}
