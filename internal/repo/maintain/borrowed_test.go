package maintain

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

// backUp returns a function that puts a repository's files and then its index back, by hand.
func (s *server) backUp() (restore func()) {
	var keys []string
	for _, o := range must(bucket.ListAll(s.Context(), s.bucket, s.repo.DataPrefix())) {
		keys = append(keys, o.Key)
	}
	keys = append(keys, s.repo.IndexKey())
	contents := make([][]byte, len(keys))
	for i, key := range keys {
		contents[i], _, _ = s.bucket.Get(s.Context(), key, bucket.Absent)
	}
	return func() {
		for i, key := range keys {
			must(bucket.Write(s.Context(), s.bucket, key, contents[i]))
		}
	}
}

// pushWithLFS gives a repository a commit, with a large blob, and an LFS object, and then folds its packs.
func (s *server) pushWithLFS(seed int, parents ...git.ID) git.ID {
	var from git.ID
	if len(parents) > 0 {
		from = parents[0]
	}
	main := s.push("main", from, adding(blob(seed, 1<<20), parents...))
	content := fmt.Append(nil, "large ", seed)
	must(bucket.Write(s.Context(), s.bucket, s.lfsKey(fmt.Sprintf("%x", sha256.Sum256(content))), content))
	s.round()
	return main
}

func (w *world) checkForkWithLFS(repo wal.Repo, main git.ID, lfsObjects int) {
	w.Helper()
	w.checkFork(repo, main)
	if v := must(w.start().Verify(w.Context(), repo, func(string) {})); v.LFSObjects != lfsObjects {
		w.Errorf("%s has %d LFS objects; want %d", repo, v.LFSObjects, lfsObjects)
	}
}

func (s *server) checkUnpinned() {
	s.Helper()
	if _, err := s.Verify(s.Context(), s.repo, func(string) {}); !errors.Is(err, jobs.ErrDamaged) || !strings.Contains(err.Error(), "lost its pin") {
		s.Fatalf("verify said %v; want it to miss the pin", err)
	}
}

// unpinnedForkOfFork returns a fork of a fork that was purged, released and then put back.
func (w *world) unpinnedForkOfFork() (line []*server, main git.ID) {
	root := w.start()
	main = root.pushWithLFS(1)
	// So many refs make a table that no ordinary checkpoint would rewrite.
	tags := make([]wal.Update, 2000)
	for i := range tags {
		tags[i] = wal.Update{Name: fmt.Sprint("refs/tags/", i), New: main}
	}
	root.log(wal.Entry{Push: &wal.Push{Updates: tags}})
	root.round()
	middle := root.fork(child)
	main = middle.pushWithLFS(2, main)
	last := middle.fork(grandchild)
	main = last.push("main", main, adding(blob(3, 10), main))
	restore := last.backUp()
	last.destroy()
	middle.gc()
	root.gc()
	restore()
	last.checkUnpinned()
	return []*server{root, middle, last}, main
}

func TestForkThatLostItsPinIsMadeSafe(t *testing.T) {
	const next wal.Repo = "cat/app"
	for name, use := range map[string]func(*server, git.ID) (wal.Repo, git.ID){
		"before a push": func(s *server, main git.ID) (wal.Repo, git.ID) {
			return s.repo, s.push("main", main, adding(blob(4, 10), main))
		},
		"in a collection":     func(s *server, main git.ID) (wal.Repo, git.ID) { return s.gc().Repo, main },
		"before it is forked": func(s *server, main git.ID) (wal.Repo, git.ID) { return s.fork(next).repo, main },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				line, main := w.unpinnedForkOfFork()
				repo, main := use(line[2], main)
				line[1].destroy()
				line[0].destroy()
				w.checkForkWithLFS(repo, main, 2)
				w.checkForkWithLFS(grandchild, main, 2)
			})
		})
	}
}

func TestServerThatMissedAForksPurgeAndReturnStillMakesItSafe(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = time.Second
		parent := w.start()
		main := parent.pushWithLFS(1)
		fork, unaware := parent.fork(child), w.start().on(child)
		main = unaware.push("main", main, adding(blob(2, 10), main))
		time.Sleep(time.Second)
		restore := fork.backUp()
		fork.destroy()
		parent.gc()
		restore()
		fork.checkUnpinned()
		main = unaware.push("main", main, adding(blob(3, 10), main))
		parent.destroy()
		w.checkForkWithLFS(child, main, 1)
	})
}

func TestForkThatIsPurgedAndPutBackUnderAPushIsMadeSafe(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 0
		parent := w.start()
		main := parent.pushWithLFS(1)
		fork, unaware := parent.fork(child), w.start().on(child)
		main = unaware.push("main", main, adding(blob(2, 10), main))
		time.Sleep(time.Second)
		restore := fork.backUp()
		var paused, purging atomic.Bool
		woken := make(chan struct{})
		unaware.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			// A server that saw the purge would rightly say that the push's outcome is unknown.
			if isWrite(call) || purging.Load() {
				if !paused.Swap(true) {
					fork.log(wal.Entry{Delete: &wal.Delete{}})
					w.outliveDeletion()
					purging.Store(true)
					if !fork.gc().Purged {
						t.Error("the fork was not purged")
					}
					parent.gc()
					time.Sleep(time.Second) // Nothing else here takes any time.
					restore()
					close(woken)
				}
				<-woken
			}
			return apply()
		})
		main = unaware.push("main", main, adding(blob(3, 10), main))
		parent.destroy()
		w.checkForkWithLFS(child, main, 1)
	})
}

func TestDeletedForkThatWasPutBackIsUndeletedWholeOrNotAtAll(t *testing.T) {
	for _, name := range []wal.Repo{child, grandchild} {
		for _, swept := range []bool{false, true} {
			inWorld(t, func(w *world) {
				parent := w.start()
				main := parent.pushWithLFS(1)
				fork := parent.fork(child)
				fork.push("other", git.ID{}, adding(blob(2, 10)))
				fork.gc() // With a ref table of its own, its log can be read whatever is swept.
				fork.log(wal.Entry{Delete: &wal.Delete{}})
				deleted := fork.state().Log.Deleted
				restore := fork.backUp()
				w.outliveDeletion()
				fork.gc()
				parent.gc()
				parent.log(wal.Entry{Delete: &wal.Delete{}})
				w.outliveDeletion()
				// The sweep is planned while nothing holds the files.
				var err error
				undelete := func() {
					restore()
					err = w.start().on(child).undelete(deleted, name)
				}
				sweeper := w.start()
				if swept {
					sweeper.gc()
					undelete()
					if !errors.Is(err, jobs.ErrDamaged) || w.start().on(name).state().Life == wal.Alive {
						t.Errorf("with its files swept, the undelete as %s gave %v", name, err)
					}
					return
				}
				paused := sweeper.pauseAt(0, func(c buckettest.Call) bool { return c.Op == buckettest.Delete }, undelete)
				sweeper.gc()
				if !paused() || err != nil {
					t.Fatalf("the undelete as %s gave %v", name, err)
				}
				for i := 0; name == child && i < 2; i++ { // The deleted one, which has lost its files, is forgotten.
					w.start().on(child).gc()
					w.outliveDeletion()
				}
				w.checkForkWithLFS(name, main, 1)
			})
		}
	}
}

func TestForkThatLostPartOfItsPinIsMadeSafe(t *testing.T) {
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
		main = fork.push("main", main, adding(blob(3, 10), main))
		parent.destroy()
		w.checkForkWithLFS(child, main, 1)
	})
}

func TestForkKilledAtEveryStepOfCopyingIsNotTakenForSound(t *testing.T) {
	longest.Test(t)
	atEveryStep(t, func(w *world, n int) bool {
		line, main := w.unpinnedForkOfFork()
		victim := w.start()
		killed := victim.Forks.Guard(victim.killAt(n), grandchild) != nil
		if _, err := w.start().Verify(w.Context(), grandchild, func(string) {}); err != nil {
			w.start().on(grandchild).gc()
		}
		line[1].destroy()
		line[0].destroy()
		w.checkForkWithLFS(grandchild, main, 2)
		return killed
	})
}

func TestForkIsPutBackAtEveryStepOfItsParentsLastCollection(t *testing.T) {
	atEveryStep(t, func(w *world, n int) bool {
		parent := w.start()
		main := parent.pushWithLFS(1)
		fork := parent.fork(child)
		restore := fork.backUp()
		fork.destroy()
		parent.log(wal.Entry{Delete: &wal.Delete{}})
		w.outliveDeletion()
		sweeper, next := w.start(), adding(blob(2, 10), main)
		acknowledged := false
		// Once files are being deleted, it is too late for a pin or a copy.
		var deleting atomic.Bool
		beforeTheSweep := func(c buckettest.Call) bool {
			if c.Op == buckettest.Delete && !isOfPins(c) {
				return !deleting.Swap(true)
			}
			return !deleting.Load() && (c.Op == buckettest.Delete || c.Op == buckettest.List)
		}
		reached := sweeper.pauseAt(n, beforeTheSweep, func() {
			restore()
			acknowledged = w.start().on(child).tryPush("main", main, next.id, next.objects...) == nil
		})
		sweeper.gc()
		if !reached() {
			return false
		}
		if !acknowledged {
			t.Fatal("the push failed, though no file was missing")
		}
		parent.gc()
		w.checkForkWithLFS(child, next.id, 1)
		return true
	})
}

func TestLaterPushesToAForkCostOnlyAReadOfItsPinAndItsMembership(t *testing.T) {
	var reads, others []int64
	for _, forked := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			main := s.push("main", git.ID{}, adding(blob(1, 10)))
			if forked {
				s = s.fork(child)
			}
			for i := range 2 {
				main = s.push("main", main, adding(blob(2+i, 10), main))
				time.Sleep(time.Minute)
			}
			var mutable, rest atomic.Int64
			s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Op == buckettest.Get && (call.Key == s.repo.IndexKey() || isOfPins(call)) {
					mutable.Add(1)
				} else {
					rest.Add(1)
				}
				return apply()
			})
			s.push("main", main, adding(blob(4, 10), main))
			time.Sleep(time.Minute) // Some requests come after the answer.
			reads, others = append(reads, mutable.Load()), append(others, rest.Load())
		})
	}
	if reads[1] != reads[0]+2 || others[1] != others[0] {
		t.Errorf("a push to the parent and one to the fork made %v reads of its index or of pins, and %v other requests", reads, others)
	}
}

func TestLostPinOfADeletedForkIsRepairedByAnUndeleteUnderAnotherName(t *testing.T) {
	t.Parallel()
	var err error
	inWorld(t, func(w *world) {
		root := w.start()
		root.pushWithLFS(1)
		fork := root.fork(child)
		fork.log(wal.Entry{Delete: &wal.Delete{}})
		must(0, w.bucket.Delete(w.Context(), w.keysUnder(testRepo.PinPrefix())...))
		must(0, fork.undelete(fork.state().Log.Deleted, renamed))
		err = fork.repairWithNoCopy()
	})
	if err != nil {
		t.Error(err)
	}
}

func TestRepairedPinKeepsADeletedForksFilesForItsWindow(t *testing.T) {
	for _, swept := range []bool{false, true} {
		inWorld(t, func(w *world) {
			root := w.start()
			main := root.litter().main
			fork := root.fork(child)
			fork.log(wal.Entry{Delete: &wal.Delete{}})
			deleted := fork.state().Log.Deleted
			fork.push("main", git.ID{}, adding(blob(77, 100)))
			fork.gc()
			from := w.backUp()
			must(0, w.bucket.Delete(w.Context(), w.keysUnder(testRepo.PinPrefix())...))
			if swept {
				root.gc()
			}
			done, err := w.start().Repair(w.Context(), child, from, w.TempDir(), func(string) {})
			if len(done.Lost) > 0 || (len(done.PutBack) > 0) != swept || strings.Contains(fmt.Sprint(err), "--as") != swept {
				w.Fatalf("swept %v: the repair gave %+v, %v; want swept files back, with the advice to undelete", swept, done, err)
			}
			if !swept {
				root.gc()
				root.gc()
				must(w.start().Verify(w.Context(), child, func(string) {}))
			}
			must(0, w.start().on(child).undelete(deleted, renamed))
			root.gc()
			root.gc()
			must(w.start().Verify(w.Context(), renamed, func(string) {}))

			w.outliveDeletion()
			for _, name := range []wal.Repo{renamed, child, child, testRepo, testRepo} {
				root.on(name).gc()
			}
			w.checkFork(renamed, main)
			if left := must(bucket.ListAll(w.Context(), w.bucket, testRepo.PinPrefix())); len(left) > 0 {
				w.Errorf("swept %v: %v have outlasted the deletion", swept, left)
			}
		})
	}
}
