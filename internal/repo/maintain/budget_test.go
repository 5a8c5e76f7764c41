package maintain

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// allocated counts work: every body that is made is allocated. Its callers must not be parallel tests.
func allocated(work func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

// shortened returns o without its last n bytes, as a delta of a few bytes.
func (o object) shortened(n int) object {
	return object{kind: o.kind, body: o.body[:len(o.body)-n], base: &o}
}

// holding returns a commit of many files, which it sends.
func holding(files []object) change {
	tree := object{kind: git.TypeTree}
	for i, file := range files {
		tree.body = git.TreeEntry{Mode: git.ModeFile, Name: fmt.Appendf(nil, "%05d", i), ID: file.id()}.Append(hashtest.Hash, tree.body)
	}
	c := object{kind: git.TypeCommit, body: fmt.Appendf(nil, "tree %v\nauthor A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n\n", tree.id())}
	return change{id: c.id(), objects: append([]object{c, tree}, files...)}
}

func (s *server) runJob(work func(context.Context, *job) error) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	if err := work(ctx, j); err != nil {
		s.Fatal(err)
	}
}

func (s *server) fold() {
	s.Helper()
	s.runJob(func(ctx context.Context, j *job) error { return j.Step(ctx, jobs.TaskFold, merger{j}.fold) })
}

func TestSmallPushCannotMakeItsFoldOrItsMergeLong(t *testing.T) {
	longest.Test(t)
	if testing.Short() {
		t.Skip("long")
	}
	const fileBytes, copies = 1 << 20, 1600
	inWorld(t, func(w *world) {
		s := w.start()
		file := blob(1, fileBytes)
		root := s.push("main", git.ID{}, adding(file))
		s.gc()
		c := naming(file, root)
		for i := range copies {
			c.objects = append(c.objects, file.shortened(1+i))
		}
		s.push("main", root, c)
		pushed := s.state().Packs[1].Link.Size
		if made := allocated(s.fold); made > copies*fileBytes/6 {
			w.Errorf("the fold of %d KiB made %d MiB", pushed>>10, made>>20)
		}
		graphBytes := int64(1+hashtest.Hash.Size()/16) * pack.GraphUnitBytes // It has ids.
		if p := s.state().Packs[1]; p.Verbatim || p.Link.Size > pushed+graphBytes {
			w.Errorf("%d bytes became %+v; want no more, and the search kept though its result is costly to rebuild", pushed, p)
		}
		merge := func() {
			s.runJob(func(ctx context.Context, j *job) error {
				return j.Step(ctx, jobs.TaskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
					return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs[1:]})
				})
			})
		}
		if made := allocated(merge); made > copies*fileBytes*3/4 {
			w.Errorf("the merge of %d KiB made %d MiB", pushed>>10, made>>20)
		}
		w.check(c.id)
	})
}

// A commit's row does not say how large it is.
func TestSmallPushOfLargeCommitsCannotMakeItsFoldLong(t *testing.T) {
	const commitBytes, copies = 1 << 20, 300
	inWorld(t, func(w *world) {
		s := w.start()
		first := adding(blob(1, 10))
		wordy := first.objects[0].edited(fmt.Sprintf("%x", blob(2, commitBytes/2).body))
		s.push("main", git.ID{}, change{wordy.id(), append(first.objects, wordy)})
		s.gc()
		c := change{id: wordy.shortened(1).id()}
		for i := range copies {
			c.objects = append(c.objects, wordy.shortened(1+i))
		}
		s.push("topic", git.ID{}, c)
		if made := allocated(s.fold); made > copies*commitBytes/2 {
			w.Errorf("the fold made %d MiB", made>>20)
		}
		w.check(c.id)
	})
}

func TestOnlyOneFoldHoldsLargeBodiesAndNoneWaits(t *testing.T) {
	const fileBytes, versions = maxFoldHeldBytes / 2, 4
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("other", git.ID{}, adding(blob(2, 100)))
		s.gc()
		tip, _ := s.pushWhole(git.ID{}, blob(1, fileBytes), versions)
		s.largeFold.Lock()
		s.fold()
		s.largeFold.Unlock()
		if p := s.state().Packs[1]; !p.Verbatim {
			w.Errorf("a fold without the turn gave %+v; want a copy", p)
		}
		s.gc()
		if size := sum(sizes(s.state().Packs)); size > fileBytes*3/2 {
			w.Errorf("%d versions of %d KiB take %d KiB", versions, fileBytes>>10, size>>10)
		}
		tip, _ = s.pushWhole(tip, blob(1, fileBytes).edited("other"), 1)
		s.fold()
		if packs := s.state().Packs; packs[len(packs)-1].Verbatim || !s.largeFold.TryLock() {
			w.Error("want a fold to search when the turn is free, and to give it back")
		}
		w.check(tip)
	})
}

// Each live file is a delta on a dead one of its own.
func TestDeltasWhoseBasesAreCollectedDoNotGrowWithoutBound(t *testing.T) {
	long(t)
	const fileBytes, copies = 1100 << 10, 120
	for _, rescued := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s := w.start()
			file, secret := blob(1, fileBytes), blob(2, 100)
			s.push("main", git.ID{}, adding(blob(3, 100)))
			dead, live := []object{file, secret}, []object(nil)
			for i := range copies {
				dead = append(dead, file.shortened(1+i))
				live = append(live, dead[len(dead)-1].shortened(copies))
			}
			old := s.push("old", git.ID{}, holding(dead))
			tip := s.push("topic", git.ID{}, holding(live))
			s.fold()
			s.delete("old", old)
			w.outliveRetention()
			if rescued {
				s.runJob(func(ctx context.Context, j *job) error { _, err := newCollector(ctx, j); return err })
				s.log(wal.Entry{Condemn: &wal.Condemn{Packs: wal.PackNames(s.state().Packs), Expire: s.state().Changed}})
			}
			collect := func() Report {
				report, err := s.GC(w.Context(), testRepo, Options{}, nil)
				if kept := s.stores(dead[2].id()); kept != errors.Is(err, ErrGarbageKept) || (err != nil && !kept) {
					w.Errorf("gc gave %v; the bases are kept: %v", err, kept)
				}
				return report
			}
			if written := collect().WrittenBytes; written > 8*fileBytes || s.stores(secret.id()) || s.stores(old) {
				w.Errorf("gc wrote %d KiB for one file of %d; want little, and no garbage but the bases", written>>10, fileBytes>>10)
			}
			if s.stores(dead[2].id()) && collect().GarbageObjects == 0 {
				w.Error("the next gc does not see the bases that were kept")
			}
			w.check(tip)
		})
	}
}

func TestRequestedCollectionThatKeepsGarbageSaysSoAndHowToRemoveIt(t *testing.T) {
	inWorld(t, func(w *world) {
		s, secret := w.start(), blob(1, 10<<10)
		old := s.push("old", git.ID{}, adding(secret))
		tip := s.push("main", git.ID{}, adding(secret.shortened(10)))
		s.config.NewBudget = func(int64, int64) *rewrite.Budget { return rewrite.NewBudget(0, 0) }
		s.delete("old", old)
		w.outliveRetention()
		for range 2 {
			if _, err := s.GC(w.Context(), testRepo, Options{}, nil); !errors.Is(err, ErrGarbageKept) || !s.stores(secret.id()) {
				t.Errorf("with no budget, gc gave %v", err)
			}
		}
		s.config.OwnMachine = true
		s.gc()
		if s.stores(secret.id()) {
			t.Error("a command that has the bucket kept it too")
		}
		w.check(tip)
	})
}

// occupy starts more jobs than a pool has slots, which last until end is called.
func (s *server) occupy(task jobs.Task, repo func(int) string) (end func()) {
	ended := make(chan struct{})
	var running sync.WaitGroup
	for i := range 2 * s.pools.prompt.Slots {
		running.Go(func() {
			must(0, s.queue.Run(s.Context(), s.entry(wal.Repo(repo(i)), task), func() error { <-ended; return nil }))
		})
	}
	synctest.Wait()
	return func() {
		close(ended)
		running.Wait()
	}
}

func TestOneOwnerCannotTakeEverySlot(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		greedy := func(i int) string { return fmt.Sprint("greedy/app", i) }
		defer s.occupy(jobs.TaskFold, greedy)()
		defer s.occupy(jobs.TaskCollect, greedy)()
		s.runJob(func(ctx context.Context, j *job) error { return routine{j}.roundOnceBegun(ctx, func() {}) })
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		if _, err := s.GC(ctx, testRepo, Options{}, func(string) {}); err != nil {
			w.Errorf("another owner's gc: %v", err)
		}
	})
}

func TestRequestedCollectionEndsThoughItsOwnersSlotsStayTaken(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		defer s.occupy(jobs.TaskCollect, func(i int) string { return fmt.Sprint(testRepo, i) })()
		ctx, cancel := context.WithTimeout(w.Context(), 90*time.Second)
		defer cancel()
		if _, err := s.GC(ctx, testRepo, Options{}, func(string) {}); ctx.Err() != nil || !errors.Is(err, ErrQueued) {
			w.Errorf("after 90 s it had neither run nor been refused: %v", err)
		}
	})
}

// pushInBulk changes so many refs that a fork waits for a checkpoint.
func (s *server) pushInBulk() git.ID {
	main := s.push("main", git.ID{}, adding(blob(1, 100)))
	tags := make([]wal.Update, 300)
	for i := range tags {
		tags[i] = wal.Update{Name: fmt.Sprint("refs/tags/", i), New: main}
	}
	s.log(wal.Entry{Push: &wal.Push{Updates: tags}})
	return main
}

func TestForkEndsThoughItsOwnersSlotsStayTaken(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.pushInBulk()
		end := s.occupy(jobs.TaskFold, func(i int) string { return fmt.Sprint(testRepo, i) })
		ctx, cancel := context.WithTimeout(w.Context(), 90*time.Second)
		defer cancel()
		if err := s.tryFork(ctx, child, s.state().Born); ctx.Err() != nil || !errors.Is(err, cost.ErrBusy) {
			w.Errorf("after 90 s it had neither been made nor been refused: %v", err)
		}
		end()
		time.Sleep(time.Second)
		if s.state().Base == 0 {
			w.Error("its checkpoint has lost its place")
		}
		s.fork(child)
		w.checkFork(child, main)
	})
}

func TestForkThatIsQueuedEndsInALongOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		var storage *bucket.Monitor
		s := w.startWith(func(s *server, c *replica.Config) {
			storage = bucket.Monitored(s.client)
			c.Bucket = storage
		})
		s.config.Bucket = storage
		s.pushInBulk()
		defer s.occupy(jobs.TaskFold, func(i int) string { return fmt.Sprint(testRepo, i) })()
		born, out := s.state().Born, time.Now().Add(5*time.Second)
		s.client.Intercept(func(ctx context.Context, _ buckettest.Call, apply func() error) error {
			if time.Now().After(out) {
				<-ctx.Done()
				return ctx.Err()
			}
			return apply()
		})
		defer s.client.Intercept(nil)
		ctx, done := w.Context(), storage.Watch()
		defer done()
		err := s.tryFork(ctx, child, born)
		if took := time.Since(out); !errors.Is(err, bucket.ErrUnavailable) || took > 15*time.Second {
			w.Errorf("%v into the outage, the fork ended with: %v", took, err)
		}
	})
}

func TestForkWaitsForALongCheckpointThatHasBegun(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pushInBulk()
		reached := s.pauseAt(0, func(c buckettest.Call) bool { return c.Op == buckettest.Put && wal.KindOf(c.Key) == wal.KindTable },
			func() { time.Sleep(3 * maxQueueWait) })
		s.fork(child)
		if !reached() {
			w.Error("no table was written")
		}
	})
}

func TestOneOwnerCannotHoldUpAnothersSnapshotPack(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		defer s.occupy(jobs.TaskSnapshot, func(i int) string { return fmt.Sprint("greedy/app", i) })()
		s.runJob(func(ctx context.Context, j *job) error {
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			return s.queue.Run(ctx, s.entry(s.repo, jobs.TaskSnapshot), func() error { return derive.SnapshotPack(ctx, j.Job, false) })
		})
	})
}
