package maintain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

// newRecord returns the key of a record that has nothing for a fork, and that a cold start needs.
func (s *server) newRecord() string {
	s.log(wal.Entry{Revoke: &wal.Revoke{}})
	tail := must(commit.ReadHead(s.Context(), s.bucket, s.repo, commit.Head{})).Index.Tail
	s.settle()
	return tail[len(tail)-1].Link(s.repo).Key
}

// spoil damages a file, and returns a function that puts it back.
func (w *world) spoil(key string) (mend func()) {
	data, _, err := w.bucket.Get(w.Context(), key, bucket.Absent)
	must(0, err)
	must(bucket.Write(w.Context(), w.bucket, key, []byte("rot")))
	return func() { must(bucket.Write(w.Context(), w.bucket, key, data)) }
}

// ancestorsDamage has ways to choose a file of a repository's log that none of its forks uses.
var ancestorsDamage = map[string]func(*server) string{
	"a record after the hold":       (*server).newRecord,
	"a record after its checkpoint": func(s *server) string { s.gc(); return s.newRecord() },
	"the index":                     func(s *server) string { return s.repo.IndexKey() },
}

func TestForksOutlastDamageToAnAncestorsLog(t *testing.T) {
	var wrong error
	for _, choose := range ancestorsDamage {
		inWorld(t, func(w *world) {
			root := w.start()
			main := root.pushWithLFS(1)
			root.fork(child)
			w.spoil(choose(root))
			root.replicas.Close()

			fork := w.start().on(child)
			_, errVerify := fork.Verify(w.Context(), child, func(string) {})
			wrong = cmp.Or(wrong, errors.Join(fork.tryPush("topic", git.ID{}, main), errVerify))
		})
	}
	knownbug.Shows(t, "parents-loss-stops-forks", wrong)
}

func TestForkGoesOnOnceItsAncestorsLogIsMended(t *testing.T) {
	for name, choose := range ancestorsDamage {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				root := w.start()
				main := root.pushWithLFS(1)
				root.fork(child)
				mend := w.spoil(choose(root))
				root.replicas.Close()

				middle := w.start().on(child)
				middle.pushOrBeRefused("topic", main)
				mend()
				if copies, _ := w.usage(testRepo.HoldPrefix()); copies != 1 {
					t.Errorf("there are %d copies of holds; want only that of the one which is logged", copies)
				}
				middle = w.start().on(child)
				main = middle.push("main", main, adding(blob(2, 10), main))
				middle.fork(grandchild)
				middle.destroy()
				w.start().destroy()
				w.checkForkWithLFS(grandchild, main, 1)
			})
		})
	}
}

// pushOrBeRefused makes a branch, and reports whether that was acknowledged. Only damage may refuse it.
func (s *server) pushOrBeRefused(branch string, id git.ID) bool {
	s.Helper()
	err := s.tryPush(branch, git.ID{}, id)
	if err != nil && !loss.Is(err) && !errors.Is(err, wal.ErrFormat) {
		s.Fatalf("push %s: %v", branch, err)
	}
	return err == nil
}

// The hold's copy still has every key.
func TestReleaseBindsAForkWhoseAncestorsLogIsDamaged(t *testing.T) {
	inWorld(t, func(w *world) {
		root := w.start()
		main := root.pushWithLFS(1)
		root.fork(child)
		state := root.state()
		root.log(wal.Entry{Release: &wal.Release{Holder: state.Holds[0].Holders[0], Keep: []string{state.Incarnation().LFSPrefix()}}})
		w.spoil(root.newRecord())
		root.replicas.Close()
		if err := w.start().on(child).tryPush("topic", git.ID{}, main); !loss.Is(err) {
			t.Errorf("a push that rests on packs which are not held gives %v", err)
		}
	})
}

func TestHoldThatIsOnlyACopyCountsInUsageAndRepair(t *testing.T) {
	const strangers wal.Repo = "zed/app"
	inWorld(t, func(w *world) {
		root := w.start()
		root.pushWithLFS(1)
		shared := root.fork(child).state().Packs[0].Link
		root.replicas.Close()
		w.forkAndForget(child, strangers)
		s := w.start()
		s.on(child).destroy()
		s.destroy()

		if kept := s.KeptForOthers(w.Context(), testRepo); len(kept) != 1 || kept["zed"] < shared.Size {
			t.Errorf("a fork needs %d bytes, and these are kept for others: %v", shared.Size, kept)
		}
		good := w.backUp()
		must(0, w.bucket.Delete(w.Context(), shared.Key))
		if done := w.start().repair(good); !slices.Equal(done.PutBack, []string{shared.Key}) {
			t.Errorf("without %s, a repair gives %+v", shared.Key, done)
		}
	})
}

// forkAndForget makes a fork whose hold on the first repository is only a copy, since that one's index is put back.
func (w *world) forkAndForget(parent, name wal.Repo) {
	index, _, err := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
	must(0, err)
	s := w.start()
	s.on(parent).fork(name)
	s.replicas.Close()
	must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), index))
}

// The sweep knows only of a fork that is forked and purged before it is asked.
func TestForkOfAForkIsMadeAtEveryStepOfASweepThatGoesByCopies(t *testing.T) {
	const last wal.Repo = "zed/app"
	for _, secondSweep := range []bool{false, true} {
		atEveryStep(t, func(w *world, n int) bool {
			root := w.start()
			main := root.push("main", git.ID{}, adding(blob(1, 10)))
			root.fork(child)
			w.forkAndForget(child, grandchild)
			root.on(child).destroy()
			root.delete("main", main)
			w.outliveRetention()
			root.gc()

			sweeper := w.start()
			looksAtForks := func(c buckettest.Call) bool {
				return strings.HasPrefix(c.Key, testRepo.HoldPrefix()) || c.Key == grandchild.IndexKey()
			}
			reached := sweeper.pauseAt(n, looksAtForks, func() {
				w.forkAndForget(grandchild, last)
				w.start().on(grandchild).destroy()
				if secondSweep {
					w.start().gc()
				}
			})
			// A pause may fail the collection. It must only delete nothing that is needed.
			_, _ = sweeper.GC(w.Context(), testRepo, Options{}, func(string) {})
			if !reached() {
				return false
			}
			w.checkFork(last, main)
			return true
		})
	}
}

func TestCopyOfAHoldIsNotMissedBetweenPages(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		j := s.newJob(testRepo, 1, nil)
		defer j.Close()
		for i := range 1000 {
			must(bucket.Write(w.Context(), w.bucket, fmt.Sprint(testRepo.HoldPrefix(), "8-", i), nil))
		}
		early, late := wal.Holder{Repo: grandchild}, wal.Holder{Repo: child, Nonce: wal.Nonce{0xff}}
		must(0, lender{j}.copyHold(w.Context(), &wal.Hold{Holder: late}))
		s.pauseAt(1, func(c buckettest.Call) bool { return c.Op == buckettest.List }, func() {
			must(bucket.Write(w.Context(), w.bucket, testRepo.HoldKey(early), (&wal.Hold{Holder: early}).Encode()))
			must(0, w.bucket.Delete(w.Context(), testRepo.HoldKey(late)))
		})
		if holds := must(lender{j}.unloggedHolds(w.Context(), &wal.State{})); len(holds) != 1 {
			t.Errorf("got %v; want the hold that was stored before the other was deleted", holds)
		}
	})
}

// The hold's copy still has every key, and the damage hides the release.
func TestForkThatIsPutBackWhileItsReleaseCannotBeReadIsMadeSafe(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.pushWithLFS(1)
		fork := parent.fork(child)
		restore := fork.backUp()
		fork.push("other", git.ID{}, adding(blob(2, 10)))
		fork.gc() // It no longer uses its parent's ref table.
		parent.gc()
		restore()
		fork.checkUnheld()

		mend := w.spoil(testRepo.IndexKey())
		acknowledged := w.start().on(child).pushOrBeRefused("topic", main)
		mend()
		if !acknowledged {
			w.start().on(child).push("topic", git.ID{}, change{id: main})
		}
		w.start().destroy()
		w.checkForkWithLFS(child, main, 1)
	})
}

// Nothing that a fork did during the damage may outweigh a later release.
func TestForkThatIsPutBackLongAfterItsParentsDamageMissesItsHold(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.pushWithLFS(1)
		parent.fork(child)
		parent.replicas.Close()
		mend := w.spoil(testRepo.IndexKey())
		w.start().on(child).pushOrBeRefused("topic", main)
		mend()

		fork := w.start().on(child)
		restore := fork.backUp()
		fork.push("other", git.ID{}, adding(blob(2, 10)))
		fork.gc() // It no longer uses its parent's ref table.
		w.start().gc()
		restore()
		fork.checkUnheld()
		main = fork.push("main", main, adding(blob(3, 10), main))
		w.start().destroy()
		w.checkForkWithLFS(child, main, 1)
	})
}
