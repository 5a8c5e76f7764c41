package maintain

import (
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func (s *server) deleteAndUndelete() (deleted wal.Position) {
	s.log(wal.Entry{Delete: &wal.Delete{}})
	deleted = s.state().Log.Deleted
	must(0, s.undelete(deleted, s.repo))
	return deleted
}

func TestLFSObjectsUnderARepositorysOwnNameNeedNoPin(t *testing.T) {
	t.Parallel()
	for way, comeBack := range map[string]func(*server){
		"undeleted": func(s *server) { s.deleteAndUndelete() },
		"forked back": func(s *server) {
			fork := s.fork(child)
			s.destroy()
			fork.fork(testRepo)
			fork.destroy()
		},
	} {
		for name, unpin := range waysToUnpin {
			t.Run(way+", "+name, func(t *testing.T) {
				inWorld(t, func(w *world) {
					s := w.start()
					main := s.pushWithLFS(1)
					comeBack(s)
					unpin(w, s.state().Descent.Pins)
					w.outliveRetention()
					s.gc()
					s.gc()
					w.checkForkWithLFS(testRepo, main, 1)

					s.log(wal.Entry{Delete: &wal.Delete{}})
					s.gc()
					must(0, s.undelete(s.state().Log.Deleted, testRepo))
					w.checkForkWithLFS(testRepo, main, 1)
					s.destroy()
					if left, _ := w.usage(testRepo.DataPrefix()); left > 0 {
						t.Errorf("the erased repository still has %d files", left)
					}
				})
			})
		}
	}
}

func TestLostPinOfAnUndoneDeletionFailsVerifyUntilItsWindowEnds(t *testing.T) {
	t.Parallel()
	for name, unpin := range waysToUnpin {
		for _, repaired := range []wal.Repo{testRepo, child} {
			t.Run(name+" of "+string(repaired), func(t *testing.T) {
				inWorld(t, func(w *world) {
					root := w.start()
					main := root.pushMany(git.ID{}, 0, 3)
					fork := root.fork(child)
					deleted := fork.deleteAndUndelete()
					fork.gc()
					root.gc()
					unpin(w, fork.state().KeptPins())
					must(0, fork.Forks.Guard(w.Context(), child))
					fork.checkUnpinned()
					if err := root.on(repaired).repairWithNoCopy(); err == nil || !strings.Contains(err.Error(), "--as") {
						t.Errorf("the repair gives %v; want the advice to undelete it under another name", err)
					}
					must(0, fork.undelete(deleted, grandchild))
					root.gc()
					w.checkFork(grandchild, main)
					w.outliveDeletion()
					fork.gc()
					must(fork.Verify(w.Context(), child, nil))
				})
			})
		}
	}
}
