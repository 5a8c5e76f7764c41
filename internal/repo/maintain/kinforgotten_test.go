package maintain

import (
	"errors"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	forks "kedge.dev/kedge/internal/repo/fork"
)

// forgetOldName leaves a repository that an older build has renamed and then undeleted, and a fork from before.
func (w *world) forgetOldName() (*server, leak) {
	s := w.start()
	l := s.leakAndRewrite(100)
	s.fork(child).push("kept", git.ID{}, change{id: l.bad.id})
	s = s.rename(renamed)
	s.undeleteAsFormat6()
	s.push("more", git.ID{}, adding(blob(5, 100), l.main))
	for range 2 {
		w.outliveDeletion()
		s.gc()
		s.on(testRepo).gc()
	}
	return s, l
}

func TestPurgeTellsOfAForkUnderANameThatAnOlderBuildHasForgotten(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s, l := w.forgetOldName()
		for range 2 {
			if report := must(s.tryPurge(w.Context(), l.request())); len(report.Unreached) != 1 || report.Unreached[0].Repo != child {
				t.Errorf("the report is %+v; want it to name the fork", report)
			}
		}
		s.on(child).delete("kept", l.bad.id)
		s.on(child).purgeWholly(l.request())
		s.purgeWholly(l.request())
		s.checkPurged(l, renamed, child)
	})
}

func TestListOfForksIsCalledPartialIfAnOlderBuildHasForgottenAName(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s, _ := w.forgetOldName()
		if !forks.ListIsPartial(s.state()) {
			t.Error("the list lacks a fork, and is not called partial")
		}
		if forks.ListIsPartial(s.fork(grandchild).state()) {
			t.Error("a fork that was never undeleted has a partial list")
		}
	})
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		if forks.ListIsPartial(s.rename(renamed).rename(testRepo).state()) {
			t.Error("a repository that has forgotten nothing has a partial list")
		}
	})
}

// forkTwin undeletes a repository under another name, and forks that. An older build then undeletes it in place, several times.
func (w *world) forkTwin(laterUndeletes int) *server {
	s := w.start()
	main := s.push("main", git.ID{}, adding(blob(1, 100)))
	s.deleteRepository()
	deleted := s.state().Log.Deleted
	must(0, s.undelete(deleted, renamed))
	for _, branch := range []string{"a", "b", "c"} { // Two forgotten selves then leave room for the twin, but not for its past too.
		s.on(renamed).push(branch, git.ID{}, change{id: main})
	}
	s.on(renamed).fork(child)
	// A fork of format 4 is also found through the name whose files it holds.
	must(bucket.Write(w.Context(), w.bucket, forks.ListPrefix+string(testRepo+"/"+child)+"!0", nil))
	must(0, s.undelete(deleted, testRepo))
	for i := range laterUndeletes {
		main = s.push("main", main, adding(blob(2+i, 100), main))
		s.undeleteAsFormat6()
	}
	return s
}

func TestTwinsForkIsNotListedThoughAnOlderBuildHasShortenedTheLine(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.forkTwin(3)
		s.checkForks()
		s.on(renamed).checkForks(child)
	})
	inWorld(t, func(w *world) {
		s := w.forkTwin(2)
		s.on(renamed).deleteRepository()
		s.checkForks()
	})
}

func TestDeletedTwinsForkIsCalledDoubtfulIfAnOlderBuildHasForgottenManySelves(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.forkTwin(3)
		s.on(renamed).deleteRepository()
		page, _, err := s.Forks.List(w.Context(), s.state(), []string{"*"}, "", 100)
		if len(page) != 1 || !page[0].Doubtful || !forks.ListIsPartial(s.state()) {
			t.Errorf("the list is %+v, %v; want it partial, with the twin's fork in doubt", page, err)
		}
	})
}

func TestForksOfOneParentAreToldApartThoughAnOlderBuildHasShortenedTheLine(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		s.fork(child).fork(grandchild)
		s.on(child).destroy()
		s.push("main", main, adding(blob(2, 100), main))
		second := s.fork(child)
		second.undeleteAsFormat6()
		second.undeleteAsFormat6()
		second.checkForks()
	})
}

func TestStrangerWithTheObjectIsNotUndeletedUnderANameThatBansIt(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		stranger := s.on(child)
		stranger.leakAndRewrite(100)
		stranger.deleteRepository()
		deleted := stranger.state().Log.Deleted
		l := s.leakAndRewrite(100)
		s.fork(child)
		must(s.tryPurge(w.Context(), l.request()))
		s.on(child).deleteRepository()
		if err := stranger.undelete(deleted, child); !errors.Is(err, forks.ErrBanned) {
			t.Fatalf("the undelete ended with %v", err)
		}
		must(0, stranger.undelete(deleted, grandchild))
		s.on(grandchild).gc()
		if !s.on(grandchild).stores(l.bad.id) {
			t.Error("under another name, the stranger has lost its history")
		}
	})
}

func TestPurgeThatErasesAShortenedLineSaysTheSameAgain(t *testing.T) {
	t.Parallel()
	var again PurgeReport
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("first", git.ID{}, adding(blob(9, 100)))
		l := s.fork(grandchild).leakAndRewrite(100)
		purged := s.fork(child)
		s.deleteRepository()
		purged.undeleteAsFormat6()
		purged.undeleteAsFormat6()
		purged.leakAndRewrite(100)
		purged.deleteRepository()
		request := l.request()
		request.ForgetDeleted = true
		purged.purgeWholly(request)
		again = must(purged.tryPurge(w.Context(), request))
	})
	if len(again.Unreached) > 0 {
		t.Errorf("the second run reports %v", again.Unreached)
	}
}

// Only a shared commit shows the twin to be kin, and the purge erases that with the deleted repository.
func TestInterruptedPurgeEndsOrReportsATwinThatItCanNoLongerProve(t *testing.T) {
	t.Parallel()
	halfPurged := 0
	atEveryStep(t, func(w *world, n int) bool {
		s := w.start()
		l := s.leakAndRewrite(100)
		s.deleteRepository()
		for _, name := range []wal.Repo{renamed, child} {
			must(0, s.undelete(s.state().Log.Deleted, name))
		}
		root, twin := s.on(renamed), s.on(child)
		twin.undeleteAsFormat6()
		root.deleteRepository()
		request := l.request()
		request.ForgetDeleted = true
		victim := w.start().on(renamed)
		ctx := victim.killAt(n)
		_, _ = victim.tryPurge(ctx, request)
		victim.Close()
		victim.replicas.Close()
		report := must(root.tryPurge(w.Context(), request))
		if slices.ContainsFunc(report.Unreached, func(u Unreached) bool { return u.Repo == child }) {
			if slices.Contains(twin.state().Log.Banned.Objects, l.secret.id()) {
				halfPurged++
			}
			twin.purgeWholly(request)
			root.purgeWholly(request)
		}
		s.checkPurged(l, child)
		return ctx.Err() != nil
	})
	if halfPurged == 0 {
		t.Error("no run was killed between the twin's ban and its collection")
	}
}
