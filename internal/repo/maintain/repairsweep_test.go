package maintain

import (
	"strings"
	"sync"
	"testing"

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

// No pin can call back a sweep that has chosen its files, so a repair says that only a living fork can be made safe.
func TestRepairDoesNotVouchForWhatASweepMayStillDelete(t *testing.T) {
	t.Parallel()
	for _, repaired := range []wal.Repo{child, testRepo} {
		for _, stalledAt := range []buckettest.Op{buckettest.List, buckettest.Delete} {
			for _, sweepEndsFirst := range []bool{false, true} {
				inWorld(t, func(w *world) {
					from := w.unpinnedDeletedFork()
					finish := sync.OnceFunc(w.stalledSweep(stalledAt))
					if sweepEndsFirst {
						finish()
					}
					s := w.start().on(child)
					_, err := s.Repair(w.Context(), repaired, from, w.TempDir(), func(string) {})
					if err == nil || !strings.Contains(err.Error(), "kedge repo undelete "+string(child)) {
						w.Errorf("a repair of %s gives %v; want the advice to undelete", repaired, err)
					}
					must(0, s.undelete(s.state().Log.Deleted, child))
					s.on(repaired).repair(from)
					finish()
					s.on(testRepo).gc()
					if _, err := w.start().Verify(w.Context(), child, nil); err != nil {
						w.Errorf("after the advice was taken: %v", err)
					}
				})
			}
		}
	}
}

// Such a deletion is reported until its window ends, which must not end the checks of the name's living repository.
func TestUnpinnedDeletionHidesNoLossOfItsSuccessor(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.unpinnedDeletedFork()
		s := w.start().on(child)
		s.pointToLFS("model")
		s.loseLFS(s.uploadLFS("model"))
		s.wantLostLFS("model")
		s.uploadLFS("model")
		if _, err := s.Verify(w.Context(), child, nil); err == nil || !strings.Contains(err.Error(), "lost its pin") {
			w.Errorf("with the object back, verify gives %v; want the deletion reported", err)
		}
	})
}

func TestRepairPinsForADeletedForkWhatItsParentStillUses(t *testing.T) {
	t.Parallel()
	for _, repaired := range []wal.Repo{child, testRepo} {
		inWorld(t, func(w *world) {
			root := w.start()
			root.push("main", git.ID{}, adding(blob(1, 100)))
			root.gc()
			fork := root.fork(child)
			fork.log(wal.Entry{Delete: &wal.Delete{}})
			fork.round()
			must(0, w.bucket.Delete(w.Context(), w.keysUnder(testRepo.PinPrefix())...))
			w.start().on(repaired).repair(w.backUp())
			root.destroy()
			if _, err := w.start().Verify(w.Context(), child, nil); err != nil {
				w.Errorf("after a repair of %s: %v", repaired, err)
			}
		})
	}
}
