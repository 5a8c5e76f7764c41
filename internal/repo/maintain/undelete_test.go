package maintain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	forks "kedge.dev/kedge/internal/repo/fork"
)

// deleteAndReuse deletes the repository, pushes to its name, and returns the deletion's position.
func (s *server) deleteAndReuse() wal.Position {
	s.log(wal.Entry{Delete: &wal.Delete{}})
	s.push("agent", git.ID{}, adding(blob(9, 100)))
	return s.state().Log.Deleted
}

func (s *server) undelete(deleted wal.Position, as wal.Repo) error {
	parent, child := accesstest.Admin(s.config.Replicas, s.repo, ""), accesstest.Admin(s.config.Replicas, as, "")
	defer parent.Close()
	defer child.Close()
	result, err := s.Forks.Undelete(s.Context(), parent, child, deleted, nil)
	if err == nil && result.Verdict.Code != wal.Accepted {
		err = errors.New(result.Verdict.Code.String())
	}
	return err
}

func TestDeletedRepositoryLastsForTheWindowAndNoLonger(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.litter().main
		lfs := s.lfsKey(strings.Repeat("e", 64))
		must(0, w.bucket.Put(w.Context(), lfs, strings.NewReader(""), 0))
		deleted := s.deleteAndReuse()
		unused := s.fork("acme/unused")
		unused.log(wal.Entry{Delete: &wal.Delete{}})
		began := time.Now()
		for windows := range 7 {
			time.Sleep(time.Until(began.Add(time.Duration(windows+1)*w.retain - time.Minute)))
			s.sweepAll()
			s.gc()
			s.gc()
			if unused.gc().Purged || must(s.GC(w.Context(), unused.repo, Options{DryRun: true}, nil)).Purged {
				t.Fatalf("a repository whose name is unused was erased within %d windows", windows+1)
			}
		}
		if keys, _ := w.usage(lfs); keys != 1 {
			t.Fatal("the LFS object was swept within the window")
		}
		must(0, w.bucket.Delete(w.Context(), lfs)) // It does not have the hash in its key.
		must(0, w.start().undelete(deleted, child))

		w.outlive(2 * time.Minute)
		s.gc()
		if !unused.gc().Purged {
			t.Error("a deleted repository has outlived seven windows")
		}
		if err := s.undelete(deleted, "acme/late"); !errors.Is(err, forks.ErrNotRecoverable) {
			t.Fatalf("an undelete after the window gives %v", err)
		}
		w.checkFork(child, main)
		s.on(child).destroy()
		s.destroy()
		w.checkNoData()
	})
}

func TestDeletedForkKeepsItsPins(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.litter().main
		fork := parent.fork(child)
		parent.log(wal.Entry{Delete: &wal.Delete{}})
		w.outliveDeletion()
		deleted := fork.deleteAndReuse()
		fork.gc()
		parent.gc()
		parent.gc()
		fork.log(wal.Entry{Delete: &wal.Delete{}})
		must(0, fork.undelete(deleted, child))
		w.outliveDeletion()
		fork.gc()
		parent.gc()
		w.checkFork(child, main)
	})
}

// The window ends, and a collection runs, at each step of an undelete.
func TestUndeleteAgainstTheEndOfTheWindow(t *testing.T) {
	longest.Test(t)
	long(t)
	for _, as := range []wal.Repo{testRepo, child} {
		atEveryStep(t, func(w *world, n int) bool {
			s, rival := w.start(), w.start()
			main := rival.litter().main
			deleted := rival.deleteAndReuse()
			rival.log(wal.Entry{Delete: &wal.Delete{}})
			w.outliveDeletion()
			reached := s.pauseAt(n, anyCall, func() { rival.gc() })
			err := s.undelete(deleted, as)
			paused := reached()
			rival.gc()
			switch {
			case err == nil:
				w.checkFork(as, main)
			case !paused:
				w.Fatal(err)
			}
			return paused
		})
	}
}

// In format 4, anyone could fork a public repository until it had no room for more holds.
func TestForksCannotKeepARepositoryFromBeingUndeleted(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.push("main", git.ID{}, adding(blob(1, 100)))
		fork := parent.fork(child)
		serial := 0
		for size := 1 << 16; size > 0; size /= 2 {
			hold := &wal.Hold{Holder: wal.Holder{Repo: "mallory/app", Nonce: wal.NewNonce()}}
			for range size {
				serial++
				hold.Keys = append(hold.Keys, fmt.Sprint(serial))
			}
			parent.log(wal.Entry{Hold: hold})
		}
		parent.push("topic", git.ID{}, adding(blob(2, 100)))
		parent.fork(grandchild)
		for _, s := range []*server{fork, parent} {
			s.log(wal.Entry{Delete: &wal.Delete{}})
			if err := s.undelete(s.state().Log.Deleted, s.repo); err != nil {
				t.Fatalf("undelete %s: %v", s.repo, err)
			}
			w.checkFork(s.repo, main)
		}
	})
}

func TestUndeletingOftenLeavesARepositoryFitToFork(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		object := s.lfsKey(fmt.Sprintf("%x", sha256.Sum256([]byte("large"))))
		must(bucket.Write(w.Context(), w.bucket, object, []byte("large")))
		for range wal.MaxAncestors + 1 {
			s.log(wal.Entry{Delete: &wal.Delete{}})
			must(0, s.undelete(s.state().Log.Deleted, testRepo))
		}
		fork := s.fork(child)
		s.destroy()
		w.checkFork(child, main)
		if v := must(fork.Verify(w.Context(), child, func(string) {})); v.LFSObjects != 1 {
			t.Errorf("the fork has %d LFS objects; want the first incarnation's", v.LFSObjects)
		}
	})
}

// A checkpoint stores the refs of each repository that was deleted since the last, and every
// deletion voids the one that is being written.
func TestDeletingWithoutEndDoesNotKeepCheckpointsOut(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		s := w.startTending()
		s.slowDown(30 * time.Millisecond)
		for range 300 {
			s.push("main", git.ID{}, adding(blob(1, 100)))
			c := accesstest.Admin(s.replicas, testRepo, "")
			must(0, s.AwaitRoom(w.Context(), c))
			c.Close()
			s.log(wal.Entry{Delete: &wal.Delete{}})
		}
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if behind := snap.Position - snap.Head.Index.Checkpoint.Position; behind > 2*dueEntries {
				t.Errorf("the checkpoint is %d entries behind", behind)
			}
		})
	})
}

func TestDeletedRepositoryIsKeptUnderAWindowOfACentury(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 10)))
		s.log(wal.Entry{Delete: &wal.Delete{}})
		w.outliveDeletion()
		for years := 40; years <= 100; years += 20 {
			must(PublishRetention(w.Context(), w.bucket, time.Duration(years)*365*24*time.Hour, 0))
			if report := s.gc(); report.Purged || len(s.state().Log.Recoverable) == 0 {
				t.Fatalf("with a window of %d years, it is gone", years)
			}
		}
	})
}
