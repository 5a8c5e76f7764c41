package maintain

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

func nthFork(i int) wal.Repo { return wal.Repo(fmt.Sprintf("agent%02d/app", i)) }

// requestsOf counts those that some work makes, with what follows it.
func (s *server) requestsOf(match func(buckettest.Call) bool, work func()) int64 {
	var calls atomic.Int64
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if match(call) {
			calls.Add(1)
		}
		return apply()
	})
	defer s.client.Intercept(nil)
	work()
	time.Sleep(time.Minute)
	return calls.Load()
}

func TestForkLogsNothingInItsParent(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		var mains []git.ID
		main := s.pushMany(git.ID{}, 0, 1)
		s.push("gone", git.ID{}, change{id: main})
		s.round()
		s.delete("gone", main)
		for i := range 6 {
			main = s.pushMany(main, 1+i, 1)
			mains = append(mains, main)
			before := must(commit.ReadHead(w.Context(), w.bucket, testRepo, commit.Head{})).Index
			s.fork(nthFork(i))
			after := must(commit.ReadHead(w.Context(), w.bucket, testRepo, commit.Head{})).Index
			if after.Position != before.Position || after.Checkpoint.Position != before.Checkpoint.Position {
				t.Errorf("a fork took its parent from %d to %d, and its checkpoint from %d to %d",
					before.Position, after.Position, before.Checkpoint.Position, after.Checkpoint.Position)
			}
		}
		if pins, _ := w.usage(testRepo.PinPrefix()); pins != 2 {
			t.Errorf("there are %d pins; want the first fork's, and one on the open generation", pins)
		}
		s.destroy()
		for i, main := range mains {
			w.checkFork(nthFork(i), main)
			if got := s.on(nthFork(i)).state().RefStats.Count; got != 1 {
				t.Errorf("the fork has %d refs; want none that its parent had deleted", got)
			}
		}
	})
}

var realForks = flag.Int("forks", 10, "how many forks TestParentOfManyForksCostsNoMoreThanOfTen makes in full")

// Only so many of the forks have logs. The others are their memberships, which is all that the parent could find of them.
func TestParentOfManyForksCostsNoMoreThanOfTen(t *testing.T) {
	cost := func(forks int) (push, sweep int64) {
		inWorld(t, func(w *world) {
			s := w.start()
			main := s.pushMany(git.ID{}, 0, 1)
			s.round()
			var m wal.Membership
			born := s.state().Born
			for i := range forks {
				switch name := wal.Repo(fmt.Sprint("later/app", i)); {
				case i < 10:
					fork := s.fork(nthFork(i))
					m = fork.state().Descent.Pins[0]
					fork.pushMany(main, 100, 1)
					fork.round() // It needs less than the whole pin, so no one member settles the matter.
				case i < *realForks:
					must(0, s.tryFork(w.Context(), name, born))
					time.Sleep(time.Millisecond)
				default:
					m.Fork.Repo = name
					must(bucket.Write(w.Context(), w.bucket, m.Key(), nil))
				}
			}
			if pins, _ := w.usage(testRepo.PinPrefix()); pins != 1 {
				t.Errorf("the forks have %d pins; want them to share one", pins)
			}
			cold := w.start()
			ofForks := func(c buckettest.Call) bool {
				return isOfPins(c) || strings.Contains(c.Key, "/agent") || strings.Contains(c.Key, "/later/")
			}
			push = cold.requestsOf(ofForks, func() { cold.pushMany(main, 1, 1) })
			sweep = cold.requestsOf(ofForks, func() { cold.runJob(gc) })
			w.checkFork(nthFork(0), adding(blob(100, 10), main).id)
			if last := min(forks, *realForks) - 1; last >= 10 {
				w.checkFork(wal.Repo(fmt.Sprint("later/app", last)), main)
			}
		})
		t.Logf("%d forks: %d requests about them for a push, and %d for a collection and its sweep", forks, push, sweep)
		return push, sweep
	}
	_, fewSweep := cost(10)
	if push, sweep := cost(max(20_000, *realForks)); push > 0 || sweep > fewSweep {
		t.Error("more forks cost more")
	}
}

func TestPinOnAGenerationShrinksToWhatItsForksUse(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.pushMany(git.ID{}, 0, 1)
		s.fork(child)
		main = s.pushMany(main, 1, 1)
		s.fork(grandchild)
		s.delete("secret", s.push("secret", git.ID{}, adding(blob(9, litterBytes))))
		w.outliveRetention()
		s.runJob(gc)
		if _, size := w.usage(wal.DataPrefix); size > litterBytes/2 {
			t.Errorf("the bucket holds %d bytes, with what was pushed after the forks", size)
		}
		s.destroy()
		w.checkFork(grandchild, main)
	})
}

// The second fork borrows a record that its pin does not list.
func TestForkerOnAGenerationsPinPausedAtEveryStep(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		paused, rival := w.start(), w.start()
		var main git.ID
		for i := range 2 {
			main = rival.pushMany(main, i, 1)
			paused.fork(nthFork(i))
		}
		main = rival.pushMany(main, 2, 1)
		born := rival.state().Born
		reached := paused.pauseAt(n, anyCall, func() {
			rival.on(nthFork(0)).destroy()
			rival.on(nthFork(1)).destroy()
			rival.gc()
			rival.gc()
		})
		err := paused.tryFork(w.Context(), child, born)
		stopped := reached()
		if err != nil { // A pause of hours may fail it.
			time.Sleep(time.Minute)
			if rival.on(child).state().Life != wal.Alive {
				rival.fork(child)
			}
		}
		rival.destroy()
		w.checkFork(child, main)
		return stopped
	})
}

// A fork reads its pin before its swap and after it. Of those that come while a read is under way, all share the next one.
// So each of the two takes two reads at most, however the forks are scheduled, if all come within one read.
func TestForksThatAreMadeTogetherShareTheReadsOfTheirPin(t *testing.T) {
	const forks = 40
	inWorld(t, func(w *world) {
		s := w.start()
		s.pushMany(git.ID{}, 0, 1)
		pin, born := s.fork(child).state().Descent.Pins[0].Pin, s.state().Born
		var reads atomic.Int64
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == pin.Key() {
				reads.Add(1)
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(10 * time.Millisecond)
			return apply()
		})
		var making sync.WaitGroup
		for i := range forks {
			making.Go(func() { must(0, s.tryFork(w.Context(), nthFork(i), born)) })
		}
		making.Wait()
		if reads.Load() > 2+2 {
			t.Errorf("%d forks made %d requests for their pin", forks, reads.Load())
		}
	})
}

func TestDamagedPinStopsTheSweepUntilItIsMadeAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.pushWithLFS(1)
		fork := s.fork(child)
		w.spoil(fork.state().Descent.Pins[0].Pin.Key())
		fork.checkUnpinned()
		s.runJob(func(ctx context.Context, j *job) error {
			if _, err := planSweep(ctx, j); !errors.Is(err, wal.ErrFormat) {
				t.Errorf("a sweep with a damaged pin gives %v", err)
			}
			return nil
		})
		s.destroy()
		main = w.start().on(child).push("main", main, adding(blob(2, 10), main))
		w.outliveRetention()
		s.gc()
		w.checkForkWithLFS(child, main, 1)
	})
}

func TestForkOfFormat4MovesFromItsHoldToAPinWithoutCopying(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.pushWithLFS(1)
		fork, idle := s.forkAsFormat4(child), s.forkAsFormat4(grandchild)
		s.destroy()
		next := fork.push("main", main, adding(blob(2, 10), main))
		if _, size := w.usage(child.DataPrefix()); size > 1<<16 {
			t.Errorf("the fork has stored %d bytes", size)
		}
		s.gc()
		if holds := s.state().Log.Holds; len(holds) != 1 || len(holds[0].Holders) != 1 {
			t.Errorf("the holds are %v; want only the idle fork's", holds)
		}
		w.checkForkWithLFS(grandchild, main, 1)
		idle.destroy()
		s.gc()
		w.checkForkWithLFS(child, next, 1)
		fork.destroy()
		s.gc()
		w.checkNoData()
	})
}

func TestWhatAForkInheritsUnfoldedCountsAsMemoryUntilItsCheckpoint(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pushMany(git.ID{}, 0, 40)
		fork := s.fork(child)
		before := fork.state().MemoryBytes()
		fork.round()
		if after := w.start().on(child).state().MemoryBytes(); before < 40*500 || after > before/10 {
			t.Errorf("the fork counts %d bytes with 40 packs, and %d once they are folded", before, after)
		}
	})
}
