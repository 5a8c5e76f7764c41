package maintain

import (
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// leakInFirstCommit leaves a main that no rewrite can share a commit with. The leak's main is what it is to become.
func (s *server) leakInFirstCommit() (l leak) {
	l.secret, l.base = blob(66, 100), adding(blob(1, 100))
	l.bad, l.main = adding(l.secret), l.base.id
	s.push("main", git.ID{}, l.bad)
	return l
}

// logAs adds an entry as a server of an earlier format did.
func (s *server) logAs(format wal.Format, e wal.Entry) {
	state := s.state()
	e.Format, e.ID, e.Generation = format, wal.EntryID{Stamp: state.Position, Nonce: wal.NewNonce()}, state.Generation
	e.After, e.Since = state.Fingerprint(), state.Position
	data, info, err := s.bucket.Get(s.Context(), s.repo.IndexKey(), bucket.Absent)
	index := must(wal.DecodeIndex(must(data, err))).Next()
	if added := index.Carry(wal.NewRecord(index.Generation, []wal.Proposal{must(wal.Propose(&e))})); !added {
		s.Fatal("the index has no room for the entry")
	}
	must(s.bucket.Swap(s.Context(), s.repo.IndexKey(), info.Version, index.Encode()))
}

// collectAway lets the names forget their pasts, and cease to share files.
func (s *server) collectAway(names ...wal.Repo) {
	for range 2 {
		s.outliveDeletion()
		for _, name := range names {
			s.on(name).gc()
		}
	}
}

// checkTellsOf fails unless each of two purges names just those, and a narrow token's counts them.
func (s *server) checkTellsOf(request PurgeRequest, names ...wal.Repo) {
	s.Helper()
	narrow := request
	narrow.Repos = []string{string(s.repo)}
	for range 2 {
		report := must(s.tryPurge(s.Context(), request))
		if !slices.EqualFunc(report.Unreached, names, func(u Unreached, name wal.Repo) bool { return u.Repo == name }) {
			s.Errorf("the report is %+v; want it to name %v", report, names)
		}
		if report := must(s.tryPurge(s.Context(), narrow)); report.Hidden < len(names) {
			s.Errorf("with a narrow token the report is %+v; want it to count %v", report, names)
		}
	}
}

func TestOldForkIsKinAfterItsParentHasBeenRewritten(t *testing.T) {
	t.Parallel()
	for _, isDeleted := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			l := s.leakInFirstCommit()
			theirs := s.fork(child).push("main", l.bad.id, adding(blob(2, 100)))
			s.undeleteAsFormat6()
			s.undeleteAsFormat6()
			s.push("main", l.bad.id, l.base)
			s.checkForks(child)
			if isDeleted {
				s.deleteRepository()
			}
			request := l.request()
			request.ForgetDeleted = true
			s.purgeWholly(request)
			s.on(child).push("main", theirs, l.base)
			s.checkPurged(l, child)
		})
	}
}

func TestPurgeTellsOfAnOldForkThatSharesNoCommitAnyMore(t *testing.T) {
	t.Parallel()
	for _, name := range []wal.Repo{testRepo, renamed} {
		inWorld(t, func(w *world) {
			s := w.start()
			l := s.leakInFirstCommit()
			s.fork(child).push("more", git.ID{}, adding(blob(5, 100), l.bad.id))
			s = s.rename(name)
			s.undeleteAsFormat6()
			s.push("main", l.bad.id, l.base)
			s.collectAway(child, name, testRepo)
			s.checkTellsOf(l.request(), child)
		})
	}
}

func TestPurgeOfAnOldNameTellsOfTheRepositoryThatHasForgottenIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakInFirstCommit()
		moved := s.rename(renamed)
		moved.undeleteAsFormat6()
		moved.push("more", git.ID{}, adding(blob(5, 100), l.bad.id))
		s.collectAway(renamed, testRepo)
		must(0, s.Forks.Relist(w.Context(), func(string) {}))
		moved.fork(child)
		s.checkTellsOf(l.request(), renamed, child)
	})
}

func TestPurgeOfANameThatWasErasedBelowLevel7ChangesNoStranger(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("first", git.ID{}, adding(blob(9, 100)))
		stranger := s.fork(child)
		s.destroy()
		l := stranger.leakAndRewrite(100)
		s.leakAndRewrite(100)
		s.deleteRepository()
		s.logAs(wal.Format6, wal.Entry{Purge: &wal.Purge{Deleted: s.state().Changed}})
		request := l.request()
		request.ForgetDeleted = true
		s.checkTellsOf(request, child)
		if !stranger.stores(l.bad.id) {
			t.Error("a stranger has lost its history")
		}
	})
}

func TestPurgeBansAFormerNameThatHasBeenErased(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("first", git.ID{}, adding(blob(9, 100)))
		moved := s.rename(renamed)
		s.collectAway(testRepo)
		l := moved.leakAndRewrite(100)
		moved.purgeWholly(l.request())
		if err := s.tryPush("main", git.ID{}, l.bad.id, slices.Concat(l.base.objects, l.bad.objects)...); err == nil {
			t.Error("a stale clone has pushed the secret to the former name")
		}
	})
}

func TestDeletedForkOfFormat4IsSoundOnThePinsOfItsSuccessor(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, litterBytes)))
		s.gc()
		s.forkAsFormat4(child)
		s.on(child).deleteRepository()
		s.forkAsFormat4(child).push("more", git.ID{}, adding(blob(2, 100), main))
		s.on(child).gc()
		s.gc()
		if len(s.state().Log.Holds) > 0 {
			t.Fatal("the hold has not been released")
		}
		w.checkFork(child, main)
	})
}

func TestPurgeTellsOfADamagedLogThatMayBeAnOldFork(t *testing.T) {
	t.Parallel()
	for _, isRelisted := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			l := s.leakInFirstCommit()
			moved := s.rename(renamed)
			moved.undeleteAsFormat6()
			moved.push("more", git.ID{}, adding(blob(5, 100), l.bad.id))
			s.collectAway(renamed, testRepo)
			if isRelisted {
				must(0, s.Forks.Relist(w.Context(), func(string) {}))
			}
			must(bucket.Write(w.Context(), w.bucket, renamed.IndexKey(), []byte("damaged")))
			w.start().checkTellsOf(l.request(), renamed)
		})
	}
}

func TestPurgeTellsOfALostLogThatMayBeAnOldFork(t *testing.T) {
	t.Parallel()
	var isSilent bool
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakInFirstCommit()
		moved := s.rename(renamed)
		moved.undeleteAsFormat6()
		moved.push("more", git.ID{}, adding(blob(5, 100), l.bad.id))
		s.collectAway(renamed, testRepo)
		must(0, w.bucket.Delete(w.Context(), renamed.IndexKey()))
		isSilent = len(must(w.start().tryPurge(w.Context(), l.request())).Unreached) == 0
	})
	if isSilent {
		t.Error("the purge reports nothing")
	}
}
