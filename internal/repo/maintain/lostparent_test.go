package maintain

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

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
	"a record after the fork":       (*server).newRecord,
	"a record after its checkpoint": func(s *server) string { s.gc(); return s.newRecord() },
	"the index":                     func(s *server) string { return s.repo.IndexKey() },
}

func TestForksOutlastDamageToAnAncestorsLog(t *testing.T) {
	for name, choose := range ancestorsDamage {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				root := w.start()
				main := root.pushWithLFS(1)
				root.fork(child)
				w.spoil(choose(root))
				root.replicas.Close()

				w.checkForkWithLFS(child, main, 1)
				fork := w.start().on(child)
				main = fork.push("main", main, adding(blob(2, 10), main))
				fork.fork(grandchild)
				fork.gc()
				w.checkForkWithLFS(grandchild, main, 1)
			})
		})
	}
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
				if pins, _ := w.usage(testRepo.PinPrefix()); pins != 1 {
					t.Errorf("there are %d pins; want only the one that the fork was made with", pins)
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

func TestReleaseBindsAForkWhoseAncestorsLogIsDamaged(t *testing.T) {
	inWorld(t, func(w *world) {
		root := w.start()
		main := root.pushWithLFS(1)
		must(0, w.bucket.Delete(w.Context(), root.fork(child).state().Descent.Pins[0].Pin.Key()))
		w.spoil(root.newRecord())
		root.replicas.Close()
		w.start().on(child).push("topic", git.ID{}, change{id: main})
		for _, o := range must(bucket.ListAll(w.Context(), w.bucket, testRepo.DataPrefix())) {
			if !strings.HasPrefix(o.Key, testRepo.PinPrefix()) {
				must(0, w.bucket.Delete(w.Context(), o.Key))
			}
		}
		w.checkForkWithLFS(child, main, 1)
	})
}

func TestForkOfAForkCountsInUsageAndRepair(t *testing.T) {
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

// forkAndForget makes a fork, and then puts the first repository's index back.
func (w *world) forkAndForget(parent, name wal.Repo) {
	index, _, err := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
	must(0, err)
	s := w.start()
	s.on(parent).fork(name)
	s.replicas.Close()
	must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), index))
}

// The sweep knows only of a fork that is forked and purged before it is asked.
func TestForkOfAForkIsMadeAtEveryStepOfASweep(t *testing.T) {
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
				return isOfPins(c) || c.Key == grandchild.IndexKey()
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

// The second fork sorts before the page that is being listed.
func TestMemberIsNotMissedBetweenPages(t *testing.T) {
	const first, late wal.Repo = "zed/app", "abe/app"
	for n := range 4 {
		inWorld(t, func(w *world) {
			root := w.start()
			main := root.push("main", git.ID{}, adding(blob(1, 10)))
			pin := root.fork(first).state().Descent.Pins[0].Pin
			for i := range 300 {
				must(bucket.Write(w.Context(), w.bucket, fmt.Sprint(pin.MemberPrefix(), "m", i), nil))
			}
			root.on(first).push("other", git.ID{}, adding(blob(2, 10)))
			root.log(wal.Entry{Delete: &wal.Delete{}})
			w.outliveDeletion()
			sweeper := w.start()
			reached := sweeper.pauseAt(n, func(c buckettest.Call) bool { return c.Op == buckettest.List && c.Key == pin.MemberPrefix() }, func() {
				root.on(first).fork(late)
				root.on(first).destroy()
			})
			sweeper.gc()
			if reached() {
				w.checkFork(late, main)
			} else if n < 2 {
				t.Fatal("the members were not listed in pages")
			}
		})
	}
}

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
		fork.checkUnpinned()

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
func TestForkThatIsPutBackLongAfterItsParentsDamageMissesItsPin(t *testing.T) {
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
		fork.checkUnpinned()
		main = fork.push("main", main, adding(blob(3, 10), main))
		w.start().destroy()
		w.checkForkWithLFS(child, main, 1)
	})
}
