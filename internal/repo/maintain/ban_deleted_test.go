package maintain

import (
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	forks "kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

// forkWithOwnCopy makes the child, with the secret in a pack of its own.
func (s *server) forkWithOwnCopy(l leak) *server {
	forked := s.fork(child)
	forked.push("kept", git.ID{}, change{id: l.bad.id})
	forked.gc()
	forked.delete("kept", l.bad.id)
	return forked
}

func TestPurgeSweepsAnErasedForkThatKeptFilesForItsOwn(t *testing.T) {
	for _, covered := range []bool{true, false} {
		inWorld(t, func(w *world) {
			s := w.start()
			l := s.leakAndRewrite(100)
			s.forkWithOwnCopy(l).fork(grandchild)
			s.on(child).destroy()
			narrow := l.request()
			narrow.Repos = []string{string(testRepo), string(grandchild)}
			if !covered && must(s.tryPurge(w.Context(), narrow)).Hidden != 1 {
				w.Error("the report does not count the erased fork")
			}
			s.purgeWholly(l.request())
			s.checkPurged(l, testRepo, grandchild)
		})
	}
}

func TestPurgeSweepsTheForksThatAnInterruptedOneErased(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		for _, erased := range []*server{s.forkWithOwnCopy(l), s.fork(grandchild)} {
			erased.deleteRepository()
			j := s.newJob(erased.repo, jobs.RequestedAttempts, nil)
			must(0, remover{collector: collector{job: j}}.giveUpDeleted(w.Context(), erased.state().Log.Deleted))
			j.Close()
		}
		s.purgeWholly(l.request())
		s.checkPurged(l, testRepo)
	})
}

func TestPurgeOfARenamedRepositoryTellsOfItsOldNamesForks(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		s.fork(grandchild)
		renamed := s.fork(child)
		s.destroy()
		if report := must(renamed.tryPurge(w.Context(), l.request())); len(report.Unreached) != 1 || report.Unreached[0].Repo != testRepo {
			w.Errorf("the old name still has the secret, and the report is %+v", report)
		}
		s.purgeWholly(l.request())
		s.checkPurged(l, child, grandchild)
	})
}

func TestWritersForkPutsNoBanOnADeletedRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		s.on(child).leakAndRewrite(100)
		s.on(child).deleteRepository()
		s.fork(grandchild)
		s.purgeWholly(l.request())
		s.on(grandchild).deleteRepository()
		deleted := s.on(child).state().Log.Deleted
		for _, name := range []wal.Repo{child, grandchild, "cat/app"} {
			parent, writer := accesstest.Admin(s.replicas, testRepo, ""), accesstest.Admin(s.replicas, name, "")
			writer.Grant.Access = auth.Write
			if _, err := s.Forks.Fork(w.Context(), parent, writer, forks.Options{}); err != nil {
				w.Errorf("a writer's fork as %s ended with %v", name, err)
			}
			parent.Close()
			writer.Close()
		}
		must(0, s.on(child).undelete(deleted, renamed))
		if back := s.on(renamed); len(back.state().Log.Banned.Objects) > 0 || !back.stores(l.bad.id) {
			w.Error("the deleted repository has come back with the fork's ban, or without its history")
		}
	})
}
