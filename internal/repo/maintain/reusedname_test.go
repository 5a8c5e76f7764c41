package maintain

import (
	"fmt"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// rescueWithoutManifest first makes that too large to ride in the index.
func (s *server) rescueWithoutManifest() map[string]git.ID {
	for i := range 40 {
		s.push(fmt.Sprint("own", i), git.ID{}, adding(blob(100+i, 100)))
	}
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	must(0, j.Checkpoint(s.Context()))
	s.lose(wal.KindManifest)
	tips, _ := s.rescued()
	return tips
}

func TestRescueLeavesOutThePredecessorsBranches(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("private", git.ID{}, adding(blob(1, 100)))
		s.deleteRepository()
		if tips := s.rescueWithoutManifest(); len(tips) != 40 || !tips["private"].IsZero() {
			t.Errorf("the rescue has %d branches, and %v of the deleted repository; want only its own 40", len(tips), tips["private"])
		}
	})
}

func TestRescueOfAnUndeleteLeavesOutThePredecessorsBranches(t *testing.T) {
	t.Parallel()
	var tips map[string]git.ID
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("private", git.ID{}, adding(blob(1, 100)))
		s.deleteRepository()
		s.push("main", git.ID{}, adding(blob(2, 100)))
		tips = s.rename(testRepo).rescueWithoutManifest()
	})
	if !tips["private"].IsZero() || len(tips) < 40 {
		t.Errorf("the rescue has %v, want its own branches, and not the deleted repository's", tips)
	}
}

func TestRescueSetsAsideWhatAForkKeepsOfAnErasedPredecessor(t *testing.T) {
	t.Parallel()
	for _, isReusedAtOnce := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.push("private", git.ID{}, adding(blob(1, 100)))
			s.gc()
			s.fork(child)
			s.deleteRepository()
			if !isReusedAtOnce {
				s.collectAway(testRepo)
			}
			main := s.push("main", git.ID{}, adding(blob(2, 100)))
			s.collectAway(testRepo)
			tips := s.rescueWithoutManifest()
			if !tips["private"].IsZero() || len(tips) < 40 {
				t.Errorf("the rescue has %v, want its own branches, and not the erased repository's", tips)
			}
			sorted, _ := w.sortRescued(testRepo)
			unproven := sorted.Unowned
			if len(unproven) == 0 || (tips["main"] != main && !slices.Contains(unproven, git.Ref{Name: "refs/heads/main", ID: main})) {
				t.Errorf("the rescue sets %v aside, want the erased branch, and its own old one unless it has that", unproven)
			}
		})
	}
}

func TestPastOutlastsASweepThatWasPlannedWhileItsPinWasLost(t *testing.T) {
	t.Parallel()
	for _, isDeleted := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			moved := s.rename(renamed)
			s.collectAway(testRepo)
			first := moved.state().Past[0].First
			if isDeleted {
				moved.deleteRepository()
			}
			must(0, w.bucket.Delete(w.Context(), w.keysUnder(testRepo.PinPrefix())...))
			j := s.newJob(testRepo, 1, nil)
			defer j.Close()
			plan := must(planSweep(w.Context(), j))
			if isDeleted {
				must(0, w.start().on(renamed).undelete(moved.state().Log.Deleted, renamed))
			}
			must(0, w.start().Forks.Guard(w.Context(), renamed))
			must(0, plan.sweep(w.Context()))
			_, err := w.start().Verify(w.Context(), renamed, nil)
			if past := moved.state().Past; err != nil || past[0].First != first || !past[0].IsForeignTo(renamed) {
				t.Errorf("with the past %v, verify gives %v; want one from position %d of the old name", past, err, first)
			}
		})
	}
}

func TestRepairPutsBackATableThatARenameHasBroughtHome(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		moved := s.rename(renamed)
		s.collectAway(testRepo)
		moved.rename(testRepo)
		good, table := w.backUp(), s.state().Tables[0].Key
		must(0, w.bucket.Delete(w.Context(), table))
		done, err := w.start().Repair(w.Context(), testRepo, good, w.TempDir(), func(string) {})
		if err != nil || len(done.PutBack) != 1 || wal.OwnerOf(table) != testRepo {
			t.Errorf("the repair of %s gives %+v, %v", table, done, err)
		}
	})
}

func TestRescueOfAForkUnderAReusedNameHasWhatItInherited(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("private", git.ID{}, adding(blob(1, 100)))
		s.deleteRepository()
		main := s.on(child).push("main", git.ID{}, adding(blob(2, 100)))
		if tips := s.on(child).fork(testRepo).rescueWithoutManifest(); len(tips) != 41 || tips["main"] != main {
			t.Errorf("the rescue has %v, want main and its own 40 branches", tips)
		}
	})
}

func TestRescueWithoutItsTableLeavesOutThePredecessorsBranches(t *testing.T) {
	t.Parallel()
	var tips map[string]git.ID
	inWorld(t, func(w *world) {
		s, main := w.start(), adding(blob(2, 100))
		s.push("private", git.ID{}, adding(blob(1, 100)))
		s.push("main", git.ID{}, main)
		s.gc()
		s.deleteRepository()
		s.push("main", git.ID{}, main)
		s.rescueWithoutManifest()
		for _, table := range s.state().Tables {
			must(0, w.bucket.Delete(w.Context(), table.Key))
		}
		tips, _ = s.rescued()
	})
	if !tips["private"].IsZero() {
		t.Error("the rescue has the deleted repository's branch")
	}
}

func TestRescueWithoutTheDeletionsEventLeavesOutThePredecessorsBranches(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("private", git.ID{}, adding(blob(1, 100)))
		s.gc()
		earlier := w.keysUnder(testRepo.DataPrefix())
		s.deleteRepository()
		s.rescueWithoutManifest()
		for _, key := range w.keysUnder(testRepo.DataPrefix()) {
			if wal.KindOf(key) == wal.KindHistory && !slices.Contains(earlier, key) {
				must(0, w.bucket.Delete(w.Context(), key))
			}
		}
		if sorted, _ := w.sortRescued(testRepo); len(sorted.Whole) > 0 || len(sorted.Unowned) != 41 {
			t.Errorf("the rescue has %d refs, and sets %d aside; want all 41 aside", len(sorted.Whole), len(sorted.Unowned))
		}
	})
}

func TestRescueWithoutTheDeletionsRecordLeavesOutThePredecessorsBranches(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("private", git.ID{}, adding(blob(1, 100)))
		s.log(wal.Entry{Delete: &wal.Delete{}})
		tail := must(commit.ReadHead(w.Context(), w.bucket, testRepo, commit.Head{})).Index.Tail
		s.push("main", git.ID{}, adding(blob(2, 100)))
		s.settle()
		must(0, w.bucket.Delete(w.Context(), tail[len(tail)-1].Link(testRepo).Key))
		if sorted, incomplete := w.sortRescued(testRepo); len(sorted.Whole) > 0 || len(sorted.Guessed) != 2 || !incomplete {
			t.Errorf("the rescue has %+v; want both branches set aside", sorted)
		}
	})
}
