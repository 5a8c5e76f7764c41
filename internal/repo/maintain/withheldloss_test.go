package maintain

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

func TestLossOfAWithheldLFSObjectIsFound(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.dropLFS()
		s.gc()
		s.loseLFS(w.keysUnder(testRepo.LFSPrefix())...)
		if _, err := s.Verify(w.Context(), testRepo, nil); !errors.Is(err, jobs.ErrDamaged) {
			t.Errorf("verify gives %v; want damage", err)
		}
		if s.repairWithNoCopy() == nil {
			t.Error("a repair with no copy succeeds")
		}
	})
}

func TestRebuiltCatalogStillWithholds(t *testing.T) {
	for _, repo := range []wal.Repo{testRepo, child} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.dropLFS()
			s.pointToLFS("model")
			s.uploadLFS("model")
			s.gc()
			if repo == child {
				s = s.fork(child)
			}
			s.loseLFS(s.state().LFS.TableKeys()...)
			s = w.start().on(repo)
			must(0, s.repairWithNoCopy())
			if s.showsLogo() {
				t.Errorf("after its repair, %s shows the object", repo)
			}
			s.gc()
			j := s.newJob(repo, 1, nil)
			defer j.Close()
			stages := map[string]wal.LFSStage{}
			for _, key := range must(j.LFSKeys(w.Context(), s.state().Lineage())) {
				stages[key.OID] = key.Withheld.Stage
			}
			if want := (map[string]wal.LFSStage{oidOf("logo"): wal.Hidden, oidOf("model"): wal.Shown}); !maps.Equal(stages, want) {
				t.Errorf("after a collection, %s has the stages %v; want %v", repo, stages, want)
			}
		})
	}
}

func TestRebuiltCatalogOfAForkWithholdsNothingThatNoMirrorDropped(t *testing.T) {
	for _, deletesParent := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.dropLFS()
			s.uploadLFS("model")
			s.gc()
			fork := s.fork(child)
			if deletesParent {
				s.deleteRepository()
			}
			fork.loseLFS(fork.state().LFS.TableKeys()...)
			fork = w.start().on(child)
			must(0, fork.repairWithNoCopy())
			fork.gc()
			fork.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
				if len(must(snap.FindLFS(w.Context(), replica.LFSReader{}, []string{oidOf("model")}))) == 0 {
					t.Errorf("the fork has lost an object that has no pointer; its parent is deleted: %t", deletesParent)
				}
			})
		})
	}
}

func TestForgettingTheDroppedValuesGivesUpTheirLostPack(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main, _ := s.dropLFS()
		s.gc()
		must(0, w.bucket.Delete(w.Context(), s.state().Withheld.Link.Key))
		s = w.start()
		s.log(wal.Entry{ForgetDropped: &wal.ForgetDropped{Through: s.state().Position}})
		if report := s.gc(); len(report.HeldBack) > 0 || s.state().Withheld != nil || s.showsLogo() {
			t.Errorf("the collection reports %+v, and leaves the pack %v; the object is shown: %t", report, s.state().Withheld, s.showsLogo())
		}
		w.check(main)
	})
}

func TestSweepWithholdsAfterARaiseThoughEarlierValuesWereForgotten(t *testing.T) {
	inWorldAt(t, wal.Format9, func(w *world) {
		s := w.start()
		s.dropLFS()
		s.log(wal.Entry{ForgetDropped: &wal.ForgetDropped{Through: 2}}) // That is before the value was dropped.
		w.outliveRetention()
		for range 2 {
			s.gc()
			w.outliveRetention()
		}
		must(0, w.level.Raise(w.Context(), wal.Format10))
		s.sweepAll()
		if state := s.state(); state.Withheld == nil || !slices.Contains(w.keysUnder(testRepo.DataPrefix()), state.Withheld.Link.Key) {
			t.Error("the sweep has withheld nothing")
		}
	})
}
