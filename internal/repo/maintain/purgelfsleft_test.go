package maintain

import (
	"errors"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	forks "kedge.dev/kedge/internal/repo/fork"
)

// leakAndCollect pushes a pointer to lfsSecret, and has collection take its commit.
func (s *server) leakAndCollect(pointer object) {
	s.uploadLFS(lfsSecret)
	s.delete("leak", s.push("leak", git.ID{}, adding(pointer)))
	s.gc()
	s.outliveRetention()
	s.gc()
}

func TestPurgeTakesTheObjectOfAnOddPointerLongAfterItsCommit(t *testing.T) {
	extended := pointerBlob(lfsSecret, "\n")
	extended.body = []byte(strings.Replace(string(extended.body), "oid ", "ext-0-x sha256:"+oidOf("x")+"\noid ", 1))
	for _, pointer := range []object{pointerBlob(lfsSecret, "\r\n"), extended} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.push("main", git.ID{}, adding(blob(1, 100)))
			s.leakAndCollect(pointer)
			if report := s.purgeWholly(purgeOf(pointer.id())); len(report.Absent) > 0 || w.storesLFS(lfsSecret) || s.stores(pointer.id()) {
				w.Errorf("the object or its pointer is still stored, or the report is wrong: %+v", report)
			}
		})
	}
}

// An earlier release has collected the pointer.
func TestPurgeKnowsAPointerWithCRLFThatIsNotStored(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.uploadLFS(lfsSecret)
		s.purgeWholly(purgeOf(pointerBlob(lfsSecret, "\r\n").id()))
		if w.storesLFS(lfsSecret) {
			w.Error("the object is still stored")
		}
	})
}

func TestPurgeOfAnLFSObjectsOwnIDNamesItsPointer(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.uploadLFS(lfsSecret)
		// The other id has the repository's hash, whichever that is.
		_, err := s.tryPurge(w.Context(), purgeOf(must(git.ParseID(oidOf(lfsSecret))), blob(2, 100).id()))
		if pointer := pointerBlob(lfsSecret, "\n").id(); !errors.Is(err, ErrOtherHash) || !strings.Contains(err.Error(), pointer.String()) {
			w.Errorf("the purge gives %v; want a refusal that names %v", err, pointer)
		}
		if bans := s.state().Log.Banned.Objects; len(bans) > 0 {
			w.Errorf("it has banned %v", bans)
		}
	})
}

func (s *server) erase() {
	s.log(wal.Entry{Delete: &wal.Delete{}})
	s.gc()
	s.outliveDeletion()
	s.gc()
	s.gc()
}

func TestUploadJustAfterAForkIsErasedWithItsRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.uploadLFS("shared")
		s.fork(child)
		s.uploadLFS(lfsSecret)
		s.erase()
		if w.storesLFS(lfsSecret) {
			w.Error("the object is kept for a fork that never had it")
		}
		s.wantLFS("shared", true, child)
	})
}

// leakInErasedRepository leaves lfsSecret in a folder that a fork of the name's second repository pins.
func (s *server) leakInErasedRepository() {
	s.push("main", git.ID{}, adding(blob(1, 100)))
	s.uploadLFS("shared")
	fork := s.fork(child)
	s.push("other", git.ID{}, adding(blob(2, 100)))
	s.uploadLFS(lfsSecret)
	s.log(wal.Entry{Delete: &wal.Delete{}})
	fork.fork(testRepo).uploadLFS("later")
	s.fork(grandchild)
	s.gc()
	s.outliveDeletion()
	s.gc()
	s.gc()
}

func TestPurgeTakesTheLFSObjectOfAnErasedRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.leakInErasedRepository()
		s.purgeWholly(purgeOf(pointerBlob(lfsSecret, "\n").id()))
		if w.storesLFS(lfsSecret) {
			w.Error("the object is still stored")
		}
		s.wantLFS("shared", true, testRepo, child, grandchild)
	})
}

func TestForkOrUndeleteBringsNoPurgedLFSObjectBack(t *testing.T) {
	for _, newline := range []string{"\n", "\r\n"} {
		inWorld(t, func(w *world) {
			s, pointer := w.start(), pointerBlob(lfsSecret, newline)
			s.push("main", git.ID{}, adding(blob(1, 100)))
			s.leakAndCollect(pointer)
			s.purgeWholly(purgeOf(pointer.id()))
			s.log(wal.Entry{Delete: &wal.Delete{}})
			if !s.state().RefusesLFS(oidOf(lfsSecret), int64(len(lfsSecret))) {
				w.Error("the name takes an upload of the object")
			}

			other := s.on(child)
			other.push("main", git.ID{}, adding(blob(2, 100)))
			other.uploadLFS(lfsSecret)
			errFork := other.tryFork(w.Context(), testRepo, other.state().Born)
			other.log(wal.Entry{Delete: &wal.Delete{}})
			if errUndelete := other.undelete(other.state().Log.Deleted, testRepo); !errors.Is(errFork, forks.ErrBanned) || !errors.Is(errUndelete, forks.ErrBanned) {
				w.Errorf("the fork gives %v, and the undelete %v; want both refused", errFork, errUndelete)
			}
		})
	}
}

func TestErasedRepositoryLeavesNoLFSObjectForAForkOfItsSuccessor(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.leakInErasedRepository()
		if w.storesLFS(lfsSecret) {
			w.Error("the object is kept for a fork that never had it")
		}
		s.wantLFS("shared", true, testRepo, child, grandchild)
		s.wantLFS("later", true, testRepo, grandchild)
	})
}
