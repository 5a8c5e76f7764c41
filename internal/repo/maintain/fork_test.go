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
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	"kedge.dev/kedge/internal/repo/browse"
	forks "kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	child      wal.Repo = "ann/app"
	grandchild wal.Repo = "bob/app"
)

func (s *server) tryFork(ctx context.Context, name wal.Repo, born wal.Position) error {
	parent, fork := accesstest.Admin(s.config.Replicas, s.repo, ""), accesstest.Admin(s.config.Replicas, name, "")
	defer parent.Close()
	defer fork.Close()
	parent.Begin(access.NamedAt(born))
	result, err := s.Forks.Fork(ctx, parent, fork, forks.Options{})
	if err == nil && result.Verdict.Code != wal.Accepted {
		err = errors.New(result.Verdict.Code.String())
	}
	return err
}

func (s *server) fork(name wal.Repo) *server {
	s.Helper()
	s.with(func(c *propose.Proposer, snap *replica.Snapshot) { // So it shares the tables of the last checkpoint.
		must(c.AwaitBase(s.Context(), snap.Head.Index.Checkpoint.Position)).Release()
	})
	if err := s.tryFork(s.Context(), name, s.state().Born); err != nil {
		s.Fatal(err)
	}
	return s.on(name)
}

func isOfPins(c buckettest.Call) bool {
	return strings.HasPrefix(c.Key, wal.MemberPrefix) || strings.Contains(c.Key, "/pins/")
}

func writesPin(c buckettest.Call) bool { return c.Op == buckettest.Swap && isOfPins(c) }

// outliveDeletion waits until no repository that has been deleted can be undeleted.
func (w *world) outliveDeletion() { w.outlive(deletedWindows * w.retain) }

// destroy deletes a repository and collects all of it that may go.
func (s *server) destroy() {
	s.Helper()
	s.log(wal.Entry{Delete: &wal.Delete{}})
	s.outliveDeletion()
	if !s.gc().Purged {
		s.Fatalf("%s was not purged", s.repo)
	}
}

// checkFork fails unless the bucket alone holds a sound repository with this main.
func (w *world) checkFork(repo wal.Repo, main git.ID) {
	w.Helper()
	s := w.start().on(repo)
	defer s.shutDown()
	if _, err := s.Verify(w.Context(), repo, func(string) {}); err != nil {
		w.Fatal(err)
	}
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		ref, _, err := snap.Refs.Get("refs/heads/main")
		if err := errors.Join(err, read(snap.Objects(w.Context()), main)); err != nil || ref.ID != main {
			w.Fatalf("main of %s is %v, not %v: %v", repo, ref.ID, main, err)
		}
	})
}

func (w *world) checkNoData() {
	w.Helper()
	for _, prefix := range []string{wal.DataPrefix, wal.MemberPrefix, forks.ListPrefix} {
		if keys, _ := w.usage(prefix); keys > 0 {
			w.Fatalf("the bucket still holds %v", must(w.bucket.List(w.Context(), prefix, "", 20)))
		}
	}
}

func TestForkCostDoesNotGrowWithTheParent(t *testing.T) {
	cost := func(packBytes, branches int) (calls, written int64) {
		inWorld(t, func(w *world) {
			s := w.start()
			main := s.push("main", git.ID{}, adding(blob(1, packBytes)))
			var updates []wal.Update
			for i := range branches {
				updates = append(updates, wal.Update{Name: fmt.Sprintf("refs/heads/agent/%d", i), New: main})
			}
			s.with(func(c *propose.Proposer, _ *replica.Snapshot) {
				must(push.Do(w.Context(), c, push.Request{Updates: updates}))
			})
			s.gc()
			_, before := w.usage("")
			var count atomic.Int64
			s.client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
				count.Add(1)
				return apply()
			})
			s.fork(child)
			_, after := w.usage("")
			calls, written = count.Load(), after-before
			w.checkFork(child, main)
			if got := s.on(child).state().RefStats.Count; got != int64(branches)+1 {
				t.Errorf("the fork has %d refs", got)
			}
		})
		t.Logf("%d bytes and %d branches: %d requests, %d bytes stored", packBytes, branches, calls, written)
		return calls, written
	}
	smallCalls, smallBytes := cost(1<<10, 1)
	if calls, written := cost(4<<20, 100_000); calls > smallCalls+3 || written > smallBytes+512 {
		t.Error("a larger parent with as many files costs more")
	}
	// This parent has a second pack, which the pin, the fork's record and its index each name. So it is compared with another that has two.
	_, twoPackBytes := cost(16<<20, 1)
	if calls, written := cost(20<<20, 100_000); calls > smallCalls+3 || written > min(twoPackBytes+512, smallBytes+1024) {
		t.Error("a large parent costs more")
	}
}

func TestForksOutliveTheirAncestors(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		l := parent.litter()
		large := parent.lfsKey(fmt.Sprintf("%x", sha256.Sum256([]byte("large"))))
		must(bucket.Write(w.Context(), w.bucket, large, []byte("large")))
		fork := parent.fork(child)
		own := fork.push("main", l.main, adding(blob(4, litterBytes), l.main))
		forkOfFork := fork.fork(grandchild)

		parent.push("main", l.main, adding(blob(5, 10)))
		w.outliveRetention()
		parent.gc()
		w.checkFork(child, own)

		parent.destroy()
		parent.push("main", git.ID{}, adding(blob(6, 10)))
		parent.destroy()
		w.checkFork(child, own)

		fork.destroy()
		parent.gc()
		w.checkFork(grandchild, own)
		if keys, _ := w.usage(large); keys != 1 {
			t.Error("the ancestor's LFS object is gone")
		}

		forkOfFork.destroy()
		fork.gc()
		parent.gc()
		w.checkNoData()
	})
}

func TestOnlyItsOwnForksKeepAnOwnersBytesCounted(t *testing.T) {
	for name, counted := range map[wal.Repo]bool{child: false, "acme/copy": true} {
		inWorld(t, func(w *world) {
			parent := w.start()
			parent.push("main", git.ID{}, adding(blob(4, litterBytes)))
			large := parent.lfsKey(fmt.Sprintf("%x", sha256.Sum256([]byte("large"))))
			must(bucket.Write(w.Context(), w.bucket, large, make([]byte, litterBytes)))
			parent.fork(grandchild)
			parent.fork(name)
			count := func() limit.Usage { return must(browse.Usage(w.Context(), w.bucket, "acme", parent.KeptForOthers)) }
			used := func() int64 { return count().Own[limit.Bytes] }
			if used() < 2*litterBytes {
				t.Errorf("%d bytes are counted while the parent uses more", used())
			}
			parent.destroy()
			if (counted && used() < 2*litterBytes) || (!counted && used() >= litterBytes) {
				t.Errorf("with the fork %s, %d bytes are counted once the parent is gone", name, used())
			}
			var lent int64
			for _, bytes := range count().Lent {
				lent += bytes
			}
			if (counted && lent > 0) || (!counted && (lent < 2*litterBytes || lent >= 3*litterBytes)) {
				t.Errorf("with the fork %s, %v is charged to other owners", name, count().Lent)
			}
		})
	}
}

func TestForkOutlivesARestoreOfItsParentsIndex(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.push("main", git.ID{}, adding(blob(1, 10)))
		backup, _, _ := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
		main = parent.push("main", main, adding(blob(2, 10), main))
		fork := parent.fork(child)
		must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), backup))
		parent.gc()
		w.checkFork(child, main)
		parent.destroy()
		w.checkFork(child, main)
		fork.destroy()
		parent.gc()
		w.checkNoData()
	})
}

func TestForkOfAForkOutlivesASweepAfterARestore(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.push("main", git.ID{}, adding(blob(1, 10)))
		backup, _, _ := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
		main = parent.push("main", main, adding(blob(2, 10), main))
		fork := parent.fork(child)
		must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), backup))

		sweeper := w.start()
		readsPin := func(c buckettest.Call) bool {
			return c.Op == buckettest.Get && isOfPins(c)
		}
		reached := sweeper.pauseAt(0, readsPin, func() {
			fork.fork(grandchild)
			fork.destroy()
		})
		sweeper.gc()
		if !reached() {
			t.Fatal("the sweep read no pin")
		}
		w.checkFork(grandchild, main)
	})
}

func TestUnreadableForkStopsNoSweep(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		parent.litter()
		parent.fork(child)
		must(bucket.Write(w.Context(), w.bucket, child.IndexKey(), []byte("damaged")))
		w.start().gc()
	})
}

func TestForkReleasesWhatItHasReplaced(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		l := parent.litter()
		fork := parent.fork(child)
		parent.destroy()
		main := fork.push("main", l.main, adding(blob(5, 10)))
		w.outliveRetention()
		fork.gc()
		parent.gc()
		w.checkFork(child, main)
		if _, size := w.usage(""); size > litterBytes/10 {
			t.Errorf("the bucket holds %d bytes", size)
		}
	})
}

func TestCollectingAForkLeavesLivePacksShared(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.push("main", git.ID{}, adding(blob(1, litterBytes)))
		parent.delete("old", parent.push("old", git.ID{}, adding(blob(2, 100), main)))
		fork := parent.fork(child)
		fork.runJob(func(ctx context.Context, j *job) error {
			err := gc(ctx, j) // As the sweep of idle repositories does.
			if j.report.WrittenBytes > litterBytes/10 {
				t.Errorf("the fork wrote %d bytes", j.report.WrittenBytes)
			}
			return err
		})
		w.outliveRetention()
		parent.gc()
		if report := parent.fork(grandchild).gc(); report.WrittenBytes > litterBytes/10 {
			t.Errorf("on request, a fork with no garbage wrote %d bytes", report.WrittenBytes)
		}
		w.checkFork(child, main)
		w.checkFork(grandchild, main)
	})
}

func TestRequestedCollectionOfAForkRemovesWhatItInherited(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.push("main", git.ID{}, adding(blob(1, litterBytes)))
		secret := parent.push("main", main, adding(blob(2, 100), main))
		fork := parent.fork(child)
		fork.push("main", secret, change{id: main})
		w.outliveRetention()
		parent.sweepAll() // It leaves the pack shared, which must not pass for clean.
		fork.gc()
		if fork.stores(secret) {
			t.Error("the fork still has what it forced away")
		}
		w.checkFork(child, main)
		w.checkFork(testRepo, secret)
	})
}

func TestCollectingADeletedParentCostsLittleForEachFork(t *testing.T) {
	const forks, callsForEach = 40, 40
	inWorld(t, func(w *world) {
		parent := w.start()
		parent.push("main", git.ID{}, adding(blob(1, 100)))
		for i := range forks {
			parent.fork(wal.Repo(fmt.Sprint("ann/app", i))).log(wal.Entry{Delete: &wal.Delete{}})
		}
		parent.log(wal.Entry{Delete: &wal.Delete{}})
		w.outliveDeletion()
		members := must(bucket.ListAll(w.Context(), w.bucket, wal.MemberPrefix))
		for i := range forks {
			parent.on(wal.Repo(fmt.Sprint("ann/app", i))).gc()
		}
		for _, m := range members { // As if each collection had died before it left its pin.
			must(bucket.Write(w.Context(), w.bucket, m.Key, nil))
		}
		cold, lines := w.start(), 0
		tooMany := cold.pauseAt(forks*callsForEach, anyCall, func() {})
		must(cold.GC(w.Context(), testRepo, Options{}, func(line string) {
			if strings.Contains(line, fmt.Sprint(forks, " forks")) {
				lines++
			}
		}))
		if keys, _ := w.usage(testRepo.DataPrefix()); tooMany() || keys > 0 || lines == 0 {
			t.Errorf("too many calls: %v; %d keys are left; it spoke of the forks %d times", tooMany(), keys, lines)
		}
	})
}

func TestForkIntoAnAncestorsName(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		l := parent.litter()
		fork := parent.fork(child)
		parent.log(wal.Entry{Delete: &wal.Delete{}})
		fork.fork(testRepo)
		w.checkFork(testRepo, l.main)
		fork.destroy()
		parent.gc()
		parent.gc()
		w.checkFork(testRepo, l.main)
	})
}

// A replica that moves to a checkpoint from before a fork must keep the fork's tables.
func TestForkIsFollowedByAWarmReplica(t *testing.T) {
	inWorld(t, func(w *world) {
		parent, follower := w.start(), w.start().on(child)
		l := parent.litter()
		follower.push("main", git.ID{}, adding(blob(7, 10)))
		parent.on(child).log(wal.Entry{Delete: &wal.Delete{}})
		parent.on(child).gc()
		parent.fork(child)
		main := follower.push("main", l.main, adding(blob(8, 10), l.main))
		follower.gc()
		w.checkFork(child, main)
	})
}

func TestForkerPausedAtEveryStep(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		paused, rival := w.start(), w.start()
		l := rival.litter()
		born, mains := rival.state().Born, []git.ID{l.main}
		reached := paused.pauseAt(n, anyCall, func() {
			mains = append(mains, rival.push("main", l.main, adding(blob(9, 100), l.main)))
			rival.gc()
			rival.gc()
		})
		err := paused.tryFork(w.Context(), child, born)
		stopped := reached()
		if err != nil {
			w.Fatal(err)
		}
		rival.destroy()
		var main git.ID
		rival.on(child).with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			ref, _, _ := snap.Refs.Get("refs/heads/main")
			main = ref.ID
		})
		if main != mains[0] && main != mains[len(mains)-1] {
			w.Fatalf("the fork's main is %v", main)
		}
		w.checkFork(child, main)
		return stopped
	})
}

func TestForkerPausedAtEveryStepWhileItsParentIsDestroyed(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		paused, rival := w.start().on(child), w.start()
		l := rival.litter()
		born := rival.fork(child).state().Born
		reached := paused.pauseAt(n, anyCall, func() {
			rival.on(child).destroy()
			rival.destroy()
		})
		err := paused.tryFork(w.Context(), grandchild, born)
		stopped := reached()
		time.Sleep(time.Minute)
		switch alive := rival.on(grandchild).state().Life == wal.Alive; {
		case alive && (err == nil || errors.Is(err, replica.ErrUnknown)):
			w.checkFork(grandchild, l.main)
		case alive || err == nil:
			w.Fatalf("alive is %v after %v", alive, err)
		}
		return stopped
	})
}

func TestForkerKilledAtEveryStepLeavesNoPin(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		killed, successor := w.start(), w.start()
		l := successor.litter()
		ctx := killed.killAt(n)
		err := killed.tryFork(ctx, child, successor.state().Born)
		successor.destroy()
		if successor.on(child).state().Life == wal.Alive {
			w.checkFork(child, l.main)
		} else if keys, _ := w.usage(testRepo.DataPrefix()); keys > 0 {
			w.Fatalf("%d keys are left", keys)
		} else if members, _ := w.usage(wal.MemberPrefix); members > 0 {
			w.Fatalf("%d memberships are left", members)
		}
		return err != nil
	})
}

// A second fork of one parent has the packs of the first, under the same names,
// and needs objects in them that the first did not.
func TestCollectorPausedAtEveryStepWhileItsForkIsMadeAgain(t *testing.T) {
	longest.Test(t)
	t.Parallel()
	for name, condemnAgain := range map[string]bool{"live": false, "condemned again": true} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, func(w *world, n int) bool {
				paused, parent := w.start().on(child), w.start()
				main := parent.push("main", git.ID{}, adding(blob(1, litterBytes)))
				fork := parent.fork(child)
				fork.delete("main", main)
				w.outliveRetention()
				fork.log(wal.Entry{Revoke: &wal.Revoke{}})
				fork.log(wal.Entry{Delete: &wal.Delete{}})
				reached := paused.pauseAt(n, anyCall, func() {
					parent.fork(child)
					if condemnAgain {
						fork.log(wal.Entry{Condemn: &wal.Condemn{Packs: wal.PackNames(fork.state().Packs)}})
					}
				})
				_, _ = paused.GC(w.Context(), child, Options{}, func(string) {})
				stopped := reached()
				if stopped {
					w.checkFork(child, main)
				}
				return stopped
			})
		})
	}
}
