package maintain

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// A fork into the name of its files' owner makes that use them again, so they can get a pin that a slow sweep has not listed.
func TestFilesComeBackToTheirOwnerAndAreForkedAtEveryStepOfItsSweep(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		owner, sweeper := w.start(), w.start()
		main := owner.pushMany(git.ID{}, 0, 1)
		fork := owner.fork(child)
		owner.destroy()
		reached := sweeper.pauseAt(n, isOfPins, func() {
			main = fork.fork(testRepo).pushMany(main, 1, 1)
			owner.fork(grandchild)
			fork.destroy()
			owner.runJob(func(ctx context.Context, j *job) error { // Routine work, between two checkpoints.
				return errors.Join(j.Confirmed(ctx, merger{j}.fold), j.Forks.Release(ctx, j.Job, false))
			})
		})
		sweeper.gc()
		stopped := reached()
		if stopped {
			w.checkFork(grandchild, main)
		}
		return stopped
	})
}

// A small fork has no checkpoint when it is deleted. The pin that it shares is on all of its parent's generation.
func TestDeletedForkKeepsNothingThatItsParentGotLater(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.pushMany(git.ID{}, 0, 1)
		s.fork(child)
		main = s.pushMany(main, 1, 1)
		fork := s.fork(grandchild)
		s.delete("secret", s.push("secret", git.ID{}, adding(blob(9, litterBytes))))
		w.outliveRetention()
		fork.log(wal.Entry{Delete: &wal.Delete{}})
		report := s.gc()
		if _, size := w.usage(wal.DataPrefix); size > litterBytes/2 {
			t.Errorf("the bucket holds %d bytes, with what was pushed after the forks; the report says %q", size, report.HeldBack)
		}
		s.destroy()
		must(0, fork.undelete(fork.state().Log.Deleted, grandchild))
		w.checkFork(grandchild, main)
	})
}

// The third fork joins a pin on the open generation, which was checked before the record was.
func TestForkThroughEachKindOfPinHasARecordThatOnlyItsParentsIndexHad(t *testing.T) {
	for earlier := range 3 {
		inWorld(t, func(w *world) {
			s := w.start()
			for i := range earlier {
				s.push(fmt.Sprint("early", i), git.ID{}, adding(blob(50+i, 10)))
				s.fork(nthFork(i))
			}
			last := w.leaveCarried()["last"]
			s.fork(child)
			must(0, w.bucket.Delete(w.Context(), testRepo.IndexKey()))
			fork := w.start().on(child)
			must(fork.Verify(w.Context(), child, func(string) {}))
			if got := fork.tipOf("last"); got != last {
				t.Errorf("after %d forks, the next has %v; want %v", earlier, got, last)
			}
		})
	}
}

// Each fork has one object more than the last, and they share a pin. The members are asked in order of name.
func TestSharedPinKeepsTheLFSObjectsOfItsLatestFork(t *testing.T) {
	inWorld(t, func(w *world) {
		const forks = 10 // More than are asked at once.
		s := w.start()
		var mains []git.ID
		for i := range forks {
			mains = append(mains, s.pushWithLFS(i, mains[max(0, i-1):]...))
			s.fork(nthFork(forks - i))
		}
		s.destroy()
		for i, main := range mains {
			w.checkForkWithLFS(nthFork(forks-i), main, i+1)
		}
	})
}

// The generation closes, and is swept, while a pin on it is being made. A later fork must not take that pin for checked.
func TestParentIsCollectedAtEveryStepOfPinningItsGeneration(t *testing.T) {
	long(t)
	atEveryStep(t, func(w *world, n int) bool {
		paused, rival := w.start(), w.start()
		main := rival.pushMany(git.ID{}, 0, 1)
		paused.fork(nthFork(0))
		main = rival.pushMany(main, 1, 1)
		reached := paused.pauseAt(n, isOfPins, func() { rival.gc() })
		paused.fork(child)
		stopped := reached()
		later := rival.pushMany(main, 2, 1)
		paused.fork(grandchild)
		rival.destroy()
		w.checkFork(child, main)
		w.checkFork(grandchild, later)
		return stopped
	})
}

// A cold start replays the first fork, and reads its parent's ref table, though the name has another repository by then.
func TestSuccessorOfAForkOutlivesThatForksParent(t *testing.T) {
	inWorld(t, func(w *world) {
		parent, other := w.start(), w.start().on("zed/app")
		parent.pushWithLFS(1)
		main := other.pushMany(git.ID{}, 10, 1)
		fork := parent.fork(child)
		fork.log(wal.Entry{Delete: &wal.Delete{}})
		fork.log(wal.Entry{Forget: &wal.Forget{Through: fork.state().Log.Deleted}})
		killed := w.start().on(other.repo)
		killed.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put && wal.KindOf(call.Key) != wal.KindRecord && wal.OwnerOf(call.Key) == child {
				return errors.New("no checkpoint is written")
			}
			return apply()
		})
		_ = killed.tryFork(w.Context(), child, other.state().Born)
		parent.destroy()
		w.checkFork(child, main)
	})
}

// A purged fork has usually left its pin. This one's collection died first, so its parent deletes the membership.
func TestForkIsPutBackAtEveryWriteOfDeletingItsMembership(t *testing.T) {
	long(t)
	atEveryStep(t, func(w *world, n int) bool {
		parent, sweeper := w.start(), w.start()
		main := parent.pushWithLFS(1)
		fork := parent.fork(child)
		membership, restore := fork.state().Descent.Pins[0], fork.backUp()
		fork.destroy()
		must(bucket.Write(w.Context(), w.bucket, membership.Key(), nil))
		parent.log(wal.Entry{Delete: &wal.Delete{}})
		w.outliveDeletion()
		reached := sweeper.pauseAt(n, func(c buckettest.Call) bool { return isWrite(c) && isOfPins(c) }, func() {
			restore()
			main = w.start().on(child).push("main", main, adding(blob(2, 10), main))
		})
		sweeper.gc()
		stopped := reached()
		if stopped {
			w.start().on(child).gc() // A membership that was marked after the push keeps its files, but verify does not trust it.
			w.checkForkWithLFS(child, main, 1)
		}
		return stopped
	})
}

// One member cannot be read, so the pin cannot shrink to a list.
func TestPinOnAGenerationKeepsFilesThatItDoesNotList(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		var main git.ID
		for i := range 3 {
			main = s.pushMany(main, i, 1)
			s.fork(nthFork(i))
		}
		w.spoil(nthFork(1).IndexKey())
		w.start().destroy()
		w.checkFork(nthFork(2), main)
	})
}

// The guard cannot reopen the pin, withdraws its membership, and joins again. The deletion lands last.
func TestLateWithdrawalDeletesNoLaterMembership(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.pushWithLFS(1)
		second, first := s.forkAsFormat4(grandchild), s.forkAsFormat4(child) // The later one has the wider pin.
		must(0, s.Forks.Guard(w.Context(), child))
		key := first.state().Descent.Pins[0].Pin.Key()
		data, _, err := w.bucket.Get(w.Context(), key, bucket.Absent)
		pin := must(wal.DecodePin(must(data, err)))
		pin.State = wal.PinClosing
		must(bucket.Write(w.Context(), w.bucket, key, pin.Encode()))
		late := make(chan func() error, 1)
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			switch {
			case len(late) > 0 || !isOfPins(call):
			case call.Op == buckettest.Delete:
				late <- apply
				return errors.New("no answer")
			case call.Op == buckettest.Swap:
				return errors.New("refused")
			}
			return apply()
		})
		main = second.push("main", main, adding(blob(2, 10), main))
		if len(late) == 0 {
			t.Fatal("no membership was withdrawn")
		}
		first.destroy()
		s.gc()
		must(0, (<-late)())
		s.client.Intercept(nil)
		s.destroy()
		w.checkForkWithLFS(grandchild, main, 1)
	})
}
