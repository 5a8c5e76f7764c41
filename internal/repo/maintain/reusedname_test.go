package maintain

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/git"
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
	knownbug.ShowsIf(t, "rescue-exports-a-predecessors-branches", !tips["private"].IsZero(), "the rescue has the deleted repository's branch")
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
