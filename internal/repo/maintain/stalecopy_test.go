package maintain

import (
	"context"
	"errors"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// forkTwice makes a fork, and leaves what a second attempt does that loses the race: the copy of a released hold.
func (s *server) forkTwice(name wal.Repo) *server {
	fork := s.fork(name)
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	loser := wal.Holder{Repo: name, Nonce: wal.NewNonce()}
	must(0, lender{j}.copyHold(s.Context(), &wal.Hold{Holder: loser, Keys: s.state().Holds[0].Keys}))
	return fork
}

// staleCopies are the ways to make a fork, and leave the copy of a hold that the parent's log lacks.
var staleCopies = map[string]func(parent *server) (fork *server){
	"forked twice": func(parent *server) *server { return parent.forkTwice(child) },
	"parent put back": func(parent *server) *server {
		defer parent.backUp()()
		return parent.fork(child)
	},
	"attempt killed": func(parent *server) *server {
		victim := parent.start()
		ctx, kill := context.WithCancel(parent.Context())
		defer kill()
		victim.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if call.Op == buckettest.Put && strings.HasPrefix(call.Key, testRepo.HoldPrefix()) {
				defer kill()
			}
			return apply()
		})
		if victim.tryFork(ctx, child, parent.state().Born) == nil {
			parent.Fatal("the attempt was not killed")
		}
		j := parent.newJob(testRepo, 1, nil)
		defer j.Close()
		must(0, lender{j}.releaseHolds(parent.Context(), 1))
		return parent.fork(child)
	},
}

// forkThatGaveUpATable has the copy of a hold that still names its parent's ref table. Putting it back makes it use that again.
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

func TestCopyOfAHoldDoesNotVouchForASweptFile(t *testing.T) {
	for _, makeFork := range staleCopies {
		inWorld(t, func(w *world) {
			fork, main, table, restore := w.forkThatGaveUpATable(makeFork)
			w.start().gc()
			must(0, w.bucket.Delete(w.Context(), table)) // A sweep of format 4 did.
			restore()
			main = fork.push("main", main, adding(blob(4, 10), main)) // It has the table on its disk.
			w.checkForkWithLFS(child, main, 1)
		})
	}
}

func TestCopyOfAHoldDoesNotVouchForAFileThatIsBeingSwept(t *testing.T) {
	for name, makeFork := range staleCopies {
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

func TestForkIsPutBackAtEveryWriteOfTheCollectionThatNarrowsItsHold(t *testing.T) {
	long(t)
	var wrong error
	atEveryStep(t, func(w *world, n int) bool {
		fork, main, _, restore := w.forkThatGaveUpATable(func(parent *server) *server { return parent.fork(child) })
		sweeper := w.start()
		reached := sweeper.pauseAt(n, isWrite, func() {
			restore()
			main = fork.push("main", main, adding(blob(4, 10), main))
		})
		sweeper.gc()
		paused := reached()
		_, err := w.start().Verify(w.Context(), child, func(string) {})
		wrong = errors.Join(wrong, err)
		return paused
	})
	knownbug.Shows(t, "release-overtakes-restored-fork", wrong)
}

func TestReleasedCopyOfAHoldChargesTheOwnerNothing(t *testing.T) {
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

func TestOwnForkWhoseHoldIsOnlyACopyStaysCounted(t *testing.T) {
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

// The parent's log has only the hold of an earlier repository of the name.
func TestHoldOfANamesakeHidesNoCopy(t *testing.T) {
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

// The parent's log has only the hold of an attempt that was killed.
func TestHoldOfAKilledAttemptHidesNoCopy(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.pushWithLFS(1)
		parent.gc()
		parent.log(wal.Entry{Hold: &wal.Hold{Holder: wal.Holder{Repo: child, Nonce: wal.NewNonce()}, Keys: []string{parent.state().Tables[0].Key}}})
		parent.push("main", main, adding(blob(2, 10), main))
		index, _, _ := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
		parent.fork(child)
		must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), index))
		if _, err := w.start().Verify(w.Context(), child, func(string) {}); err != nil {
			t.Error(err)
		}
	})
}
