package maintain

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

const kindOfTest wal.Kind = "test"

func init() { wal.Kinds = append(wal.Kinds, kindOfTest) }

// hint is large enough to be kept on disk.
var hint = blob(99, litterBytes).body

func (s *server) tryDerive(base *wal.State, packs int) error {
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	return derive.Publish(s.Context(), j.Job, base, base.DerivedOf(kindOfTest), wal.Derived{Kind: kindOfTest, Packs: packs}, scratch.SpoolOf(hint))
}

// readHint reads the one file of the test's kind.
func (s *server) readHint() (err error) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		files := snap.DerivedOf(kindOfTest)
		if len(files) != 1 {
			s.Fatalf("the log names %d derived files, want 1", len(files))
		}
		var file replica.DerivedFile
		if file, err = snap.ReadDerived(s.Context(), files[0]); err == nil && !bytes.Equal(file.Bytes, hint) {
			s.Fatal("read other bytes than were published")
		}
	})
	return err
}

func TestADerivedFileSurvivesACollectionAtAnyStepOfItsPublishing(t *testing.T) {
	atEveryStep(t, func(w *world, n int) bool {
		s := w.start()
		s.litter()
		base := s.state()
		reached := s.pauseAt(n, anyCall, func() { w.start().gc() })
		must(0, s.tryDerive(base, 0))
		paused := reached()
		w.start().gc()
		must(0, w.start().readHint())
		return paused
	})
}

func TestOnlyOneOfTwoRivalsPublishesAndWhatItReplacesIsSwept(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.litter()
		must(0, s.tryDerive(s.state(), 0))
		base := s.state()
		must(0, s.tryDerive(base, 0))
		if err := w.start().tryDerive(base, 0); !errors.Is(err, errOvertaken) {
			t.Fatalf("the second rival got %v, want to be overtaken", err)
		}
		s.gc()
		if keys, _ := w.usage(base.Derived[0].Link.Key); keys != 0 {
			t.Fatal("the replaced file is still in the bucket")
		}
		must(0, w.start().readHint())
	})
}

func TestADerivedFileGoesWithThePacksThatItDescribes(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.litter()
		base := s.state()
		must(0, s.tryDerive(base, len(base.Packs)))
		s.gc()
		if files := s.state().Derived; len(files) != 0 {
			t.Fatalf("the log still names %v", files)
		}
		if err := s.tryDerive(base, len(base.Packs)); !errors.Is(err, errOvertaken) {
			t.Fatalf("a file about replaced packs got %v, want to be overtaken", err)
		}
	})
}

func TestAMissingDerivedFileIsNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.litter().main
		must(0, s.tryDerive(s.state(), 0))
		must(0, w.bucket.Delete(w.Context(), s.state().Derived[0].Link.Key))

		s = w.start()
		if err := s.readHint(); err == nil || loss.Is(err) {
			t.Fatalf("reading it gave %v, want an error that is no loss", err)
		}
		main = s.push("main", main, adding(blob(4, 100), main))
		if _, err := s.Verify(w.Context(), testRepo, func(string) {}); !errors.Is(err, jobs.ErrDamaged) {
			t.Fatalf("verify gave %v, want it to report the file", err)
		}
		s.gc()
		w.check(main)
	})
}

func TestAForkKeepsTheDerivedFilesThatItsParentReplaces(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		must(0, s.tryDerive(s.state(), 0))
		inherited := wal.DerivedKeys(s.state().Derived)
		fork := s.fork("acme/fork")
		must(0, s.tryDerive(s.state(), 0))
		s.gc()
		s.gc()
		if got := wal.DerivedKeys(fork.state().Derived); !slices.Equal(got, inherited) {
			t.Fatalf("the fork has %v, want %v", got, inherited)
		}
		must(0, w.start().on("acme/fork").readHint())
	})
}

func TestAnUndeletedRepositoryHasItsDerivedFiles(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		must(0, s.tryDerive(s.state(), 0))
		deleted := s.deleteAndReuse()
		if files := s.state().Derived; len(files) > 0 {
			t.Fatalf("the next repository of the name has %v", files)
		}
		s.gc()
		must(0, s.undelete(deleted, "acme/back"))
		s.outliveDeletion()
		s.gc()
		must(0, w.start().on("acme/back").readHint())
	})
}

func TestTheSlowSweepLeavesAnIdleRepositoryWithDerivedFilesAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		must(0, s.tryDerive(s.state(), 0))
		s.outliveRetention()
		s.gc()
		s.outliveRetention()
		must(s.SweepAll(w.Context(), 100, func(string) {})) // It takes the last checkpoint's leavings.
		s.outliveRetention()
		if report := must(s.SweepAll(w.Context(), 100, func(string) {})); report.Collected != 0 {
			t.Fatalf("it was collected again: %+v", report)
		}
	})
}
