package maintain

import (
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

// forkTwice makes a fork, and leaves what a second attempt may that loses the race: another membership.
func (s *server) forkTwice(name wal.Repo) *server {
	fork := s.fork(name)
	loser := fork.state().Descent.Pins[0]
	loser.Fork.Nonce = wal.NewNonce()
	must(bucket.Write(s.Context(), s.bucket, loser.Key(), nil))
	return fork
}

// forkAsFormat4 makes a fork that has a hold, and no pin. The parent's refs must be in its checkpoint.
func (s *server) forkAsFormat4(name wal.Repo) *server {
	parent, fork := s.start().on(s.repo).state(), s.on(name)
	hold := &wal.Hold{Holder: wal.Holder{Repo: name, Nonce: wal.NewNonce()}, Keys: wal.SharedKeys(parent.Packs, parent.Tables, parent.Lineage()), Through: parent.Position}
	s.log(wal.Entry{Hold: hold})
	must(bucket.Write(s.Context(), s.bucket, s.repo.HoldKey(hold.Holder), hold.Encode()))
	fork.log(wal.Entry{Fork: &wal.Fork{
		ObjectHash: hashtest.Hash,
		Ancestors:  parent.Lineage(), Packs: parent.PacksToFork(wal.NewestFormat), Tables: parent.Tables, Version: parent.Version(parent.Position),
		RefCount: parent.RefStats.Count, BranchesAndTags: parent.RefStats.BranchesAndTags, DefaultBranch: parent.DefaultBranch,
	}})
	return fork
}

// oddForks are ways to make a fork that leave more in the bucket than its pin, or something else.
var oddForks = map[string]func(parent *server) (fork *server){
	"forked twice": func(parent *server) *server { return parent.forkTwice(child) },
	"parent put back": func(parent *server) *server {
		defer parent.backUp()()
		return parent.fork(child)
	},
	"attempt killed": func(parent *server) *server {
		victim := parent.start()
		if victim.tryFork(victim.killAt(2), child, parent.state().Born) == nil {
			parent.Fatal("the attempt was not killed")
		}
		return parent.fork(child)
	},
	"format 4": func(parent *server) *server { return parent.forkAsFormat4(child) },
	"format 4, parent put back": func(parent *server) *server {
		defer parent.backUp()()
		return parent.forkAsFormat4(child)
	},
}

// forkThatGaveUpATable no longer uses its parent's ref table. Putting it back makes it use that again.
func (w *world) forkThatGaveUpATable(makeFork func(*server) *server) (fork *server, main git.ID, table string, restore func()) {
	parent := w.start()
	main = parent.pushWithLFS(1)
	parent.gc()
	fork = makeFork(parent)
	table, restore = fork.state().Tables[0].Key, fork.backUp()
	fork.push("other", git.ID{}, adding(blob(2, 10)))
	fork.gc()
	w.start().push("more", git.ID{}, adding(blob(3, 10)))
	return fork, main, table, restore
}

func TestNothingVouchesForASweptFile(t *testing.T) {
	for _, makeFork := range oddForks {
		inWorld(t, func(w *world) {
			fork, main, table, restore := w.forkThatGaveUpATable(makeFork)
			w.start().gc()
			must(0, w.bucket.Delete(w.Context(), table))
			restore()
			main = fork.push("main", main, adding(blob(4, 10), main)) // It has the table on its disk.
			w.checkForkWithLFS(child, main, 1)
		})
	}
}

func TestNothingVouchesForAFileThatIsBeingSwept(t *testing.T) {
	for name, makeFork := range oddForks {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				fork, main, _, restore := w.forkThatGaveUpATable(makeFork)
				sweeper := w.start()
				paused := sweeper.pauseAt(0, func(c buckettest.Call) bool { return c.Op == buckettest.Delete }, func() {
					restore()
					main = fork.push("main", main, adding(blob(4, 10), main))
				})
				sweeper.gc()
				if !paused() {
					t.Fatal("nothing was swept")
				}
				w.checkForkWithLFS(child, main, 1)
			})
		})
	}
}

func TestForkIsPutBackAtEveryWriteOfTheCollectionThatNarrowsItsPin(t *testing.T) {
	long(t)
	for _, makeFork := range []func(*server) *server{func(parent *server) *server { return parent.fork(child) }, oddForks["format 4"]} {
		atEveryStep(t, func(w *world, n int) bool {
			fork, main, _, restore := w.forkThatGaveUpATable(makeFork)
			sweeper := w.start()
			reached := sweeper.pauseAt(n, isWrite, func() {
				restore()
				main = fork.push("main", main, adding(blob(4, 10), main))
			})
			sweeper.gc()
			paused := reached()
			w.checkForkWithLFS(child, main, 1)
			return paused
		})
	}
}

func TestWhatOnlyAStrangerNeedsChargesTheOwnerNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		parent.push("main", git.ID{}, adding(blob(1, 10)))
		large := parent.push("large", git.ID{}, adding(blob(2, litterBytes)))
		own := parent.forkTwice("acme/copy")
		parent.fork(child)
		own.delete("large", large)
		for range 2 {
			w.outliveRetention()
			own.gc()
		}
		parent.destroy()
		var kept int64
		for owner, bytes := range parent.KeptForOthers(w.Context(), testRepo) {
			if owner != "acme" {
				kept += bytes
			}
		}
		if kept < litterBytes {
			t.Errorf("only a stranger needs %d bytes, and is charged %d", litterBytes, kept)
		}
	})
}

func TestOwnForkStaysCountedWhenItsParentIsPutBack(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		parent.pushWithLFS(1)
		index, _, _ := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
		parent.fork("acme/copy")
		must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), index))
		parent.gc()
		parent.destroy()
		if kept := parent.KeptForOthers(w.Context(), testRepo); len(kept) > 0 {
			t.Errorf("with no other owner, these are kept for others: %v", kept)
		}
	})
}

func TestForkWithANamesakeIsSoundWhenItsParentIsPutBack(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.pushWithLFS(1)
		parent.fork(child).log(wal.Entry{Delete: &wal.Delete{}})
		parent.push("main", main, adding(blob(2, 10), main))
		parent.gc()
		index, _, _ := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
		parent.fork(child)
		must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), index))
		if _, err := w.start().Verify(w.Context(), child, func(string) {}); err != nil {
			t.Error(err)
		}
	})
}

func TestForkAfterAKilledAttemptIsSoundWhenItsParentIsPutBack(t *testing.T) {
	inWorld(t, func(w *world) {
		parent, victim := w.start(), w.start()
		main := parent.pushWithLFS(1)
		parent.gc()
		if victim.tryFork(victim.killAt(3), child, parent.state().Born) == nil {
			t.Fatal("the attempt was not killed")
		}
		main = parent.push("main", main, adding(blob(2, 10), main))
		w.forkAndForget(testRepo, child)
		w.checkForkWithLFS(child, main, 1)
	})
}
