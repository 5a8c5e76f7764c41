package maintain

import (
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

// unpinnedDeletedFork leaves child deleted, and with no pin on files that its parent has replaced. The backup has those.
func (w *world) unpinnedDeletedFork() backup {
	root := w.start()
	root.push("main", git.ID{}, adding(blob(1, 100)))
	fork := root.fork(child)
	fork.log(wal.Entry{Delete: &wal.Delete{}})
	fork.round()
	root.gc()
	must(0, w.bucket.Delete(w.Context(), w.keysUnder(testRepo.PinPrefix())...))
	return w.backUp()
}

// stallAt runs work until it is about to make its n'th matching call. The result lets it go on, and waits for its end.
func (s *server) stallAt(n int, match func(buckettest.Call) bool, work func(*job) error) (finish func()) {
	stalled, resume := make(chan struct{}), make(chan struct{})
	s.pauseAt(n, match, func() {
		close(stalled)
		<-resume
	})
	var running sync.WaitGroup
	running.Go(func() {
		j := s.newJob(s.repo, jobs.RequestedAttempts, nil)
		defer j.Close()
		must(0, work(j))
	})
	<-stalled
	return func() {
		close(resume)
		running.Wait()
	}
}

// stalledSweep is stallAt for a sweep of the parent, and its first such call on the parent's files.
func (w *world) stalledSweep(op buckettest.Op) (finish func()) {
	isOnFiles := func(c buckettest.Call) bool {
		return c.Op == op && (op == buckettest.Delete || c.Key == testRepo.DataPrefix())
	}
	return w.start().stallAt(0, isOnFiles, func(j *job) error { return must(planSweep(w.Context(), j)).sweep(w.Context()) })
}

func TestRepairedPinHoldsAgainstASweepThatWasPlannedEarlier(t *testing.T) {
	t.Parallel()
	for _, repaired := range []wal.Repo{child, testRepo} {
		inNewWorld(t, func(w *world) {
			from := w.unpinnedDeletedFork()
			finish := w.stalledSweep(buckettest.List)
			w.start().on(repaired).repair(from)
			finish()
			if _, err := w.start().Verify(w.Context(), child, nil); err != nil {
				w.Errorf("after a repair of %s: %v", repaired, err)
			}
		})
	}
}

func TestRepairFindsWhatIsSweptJustBeforeItPins(t *testing.T) {
	t.Parallel()
	for _, repaired := range []wal.Repo{child, testRepo} {
		for _, hasCopy := range []bool{true, false} {
			inNewWorld(t, func(w *world) {
				from := w.unpinnedDeletedFork()
				if !hasCopy {
					clear(from)
				}
				s := w.start().on(repaired)
				reached := s.pauseAt(0, writesPin, w.stalledSweep(buckettest.Delete))
				done, err := s.Repair(w.Context(), repaired, from, w.TempDir(), func(string) {})
				if !reached() || err != nil || (len(done.PutBack) > 0) != hasCopy || (len(done.Lost) > 0) == hasCopy {
					w.Fatalf("with a copy: %v; the repair gave %+v, %v", hasCopy, done, err)
				}
				if _, err := w.start().Verify(w.Context(), child, nil); (err == nil) != hasCopy {
					w.Errorf("with a copy: %v; after a repair of %s, verify gives %v", hasCopy, repaired, err)
				}
			})
		}
	}
}

func TestRepairedPinIsNotReleasedBeforeItHasItsMember(t *testing.T) {
	t.Parallel()
	inNewWorld(t, func(w *world) {
		from := w.unpinnedDeletedFork()
		s, collector := w.start().on(child), w.start()
		var finish func()
		enrols := func(c buckettest.Call) bool {
			return c.Op == buckettest.Put && strings.HasPrefix(c.Key, wal.MemberPrefix)
		}
		s.pauseAt(0, enrols, func() {
			finish = collector.stallAt(1, writesPin, func(j *job) error { return j.Forks.Release(w.Context(), j.Job, true) })
		})
		s.repair(from)
		finish()
		if _, err := w.start().Verify(w.Context(), child, nil); err != nil {
			w.Error(err)
		}
	})
}

func TestRepairedPinHoldsAgainstADeletionOnItsWay(t *testing.T) {
	t.Parallel()
	var err error
	inNewWorld(t, func(w *world) {
		from := w.unpinnedDeletedFork()
		finish := w.stalledSweep(buckettest.Delete)
		w.start().on(child).repair(from)
		finish()
		_, err = w.start().Verify(w.Context(), child, nil)
		w.start().on(child).repair(from)
		must(w.start().Verify(w.Context(), child, nil))
	})
	knownbug.ShowsAs(t, "deletion-outlasts-a-repair", err, "is missing from the bucket")
}
