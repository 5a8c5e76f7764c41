package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

const stagedParts = 3

// every chooses them all.
func every(packs []*wal.Pack) []bool { return slices.Repeat([]bool{true}, len(packs)) }

// litterPacks makes a searched pack for each commit of the default branch, whose file rests on the one before. Each also has expired garbage.
func (s *server) litterPacks(fileBytes, garbageBytes int) (tip git.ID, garbage []git.ID) {
	s.stagedPackBytes = 1
	s.jobs.Processors = 1
	file := blob(100, fileBytes)
	var parents []git.ID
	for i := range stagedParts {
		tip = s.push("main", tip, adding(file, parents...))
		parents, file = []git.ID{tip}, file.edited(string(blob(200+i, fileBytes).body))
		garbage = append(garbage, s.push("topic", git.ID{}, adding(blob(i, garbageBytes), tip)))
		s.delete("topic", garbage[i])
		s.runJob(func(ctx context.Context, j *job) error { return j.Step(ctx, jobs.TaskFold, merger{j}.fold) })
	}
	s.outliveRetention()
	return tip, garbage
}

// collectOnce tries each step so often. It returns how many objects the last try had to stage.
func (s *server) collectOnce(ctx context.Context, attempts int, progress func(string)) (staged int, _ error) {
	j := s.newJob(s.repo, attempts, func(line string) {
		_, _ = fmt.Sscanf(line, "Writing %d live objects", &staged)
		progress(line)
	})
	defer j.Close()
	defer j.unreserve()
	c, err := newCollector(ctx, j)
	if err == nil {
		_, err = c.collectOnce(ctx)
	}
	return staged, err
}

func TestCollectionKilledAtEveryStepKeepsWhatItHasStaged(t *testing.T) {
	t.Parallel()
	left := map[int]bool{}
	atEveryStep(t, func(w *world, n int) bool {
		killed, successor := w.start(), w.start()
		tip, garbage := killed.litterPacks(1<<10, 4<<10)
		_, err := killed.collectOnce(killed.killAt(n), 1, func(string) {})
		w.check(tip)
		left[must(successor.collectOnce(w.Context(), jobs.RequestedAttempts, func(string) {}))] = true
		w.check(tip)
		if slices.ContainsFunc(garbage, successor.stores) {
			w.Error("garbage is left")
		}
		return err != nil
	})
	for commits := range stagedParts + 1 {
		if !left[3*commits] {
			t.Errorf("no successor had just the objects of %d commits left to stage: %v", commits, left)
		}
	}
}

func TestCollectionPausedBetweenItsStagedPacks(t *testing.T) {
	longest.Test(t)
	for name, meanwhile := range map[string]func(*server){
		"a rival collects": func(s *server) { s.gc() },
		"a rival sweeps":   (*server).closeAndSweep,
		"a rival merges": func(s *server) {
			s.runJob(func(ctx context.Context, j *job) error { return merger{j}.mergeAll(ctx) })
			s.closeAndSweep()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(w *world, n int) bool {
				paused, rival := w.start(), w.start()
				tip, garbage := paused.litterPacks(1<<10, 4<<10)
				reached := paused.pauseAt(n, isWrite, func() { meanwhile(rival) })
				must(paused.collectOnce(w.Context(), jobs.RequestedAttempts, func(string) {}))
				defer w.check(tip)
				if slices.ContainsFunc(garbage, rival.stores) {
					w.Error("garbage is left")
				}
				return reached()
			})
		})
	}
}

// An older index can have the inputs, and the same generation.
func TestDraftsAreNotStagedWithoutThePacksOnWhichTheyRest(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.litterPacks(1<<10, 4<<10)
		var states []*wal.State
		must(s.collectOnce(w.Context(), 1, func(line string) {
			if strings.HasPrefix(line, "  pack ") {
				states = append(states, s.state())
			}
		}))
		second := repack{base: states[0], inputs: states[0].Packs, staged: states[1].Packs[:1], stage: true}
		if !second.appliesTo(states[1]) || second.appliesTo(states[0]) {
			t.Error("the second pack must apply with the first, and only so")
		}
	})
}

func TestLargePacksWithLittleGarbageAreCopiedAndNotSearchedAgain(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		tip, garbage := s.litterPacks(16<<10, 10)
		s.jobs.Processors = stagedParts
		before := s.state().Packs
		err := errors.New("no packs were written side by side")
		must(s.collectOnce(w.Context(), 1, func(line string) {
			if strings.HasPrefix(line, "  packs ") {
				err = nil
			}
		}))
		sameKind := func(a, b *wal.Pack) bool { return a.Verbatim == b.Verbatim && a.Reversed == b.Reversed }
		if err != nil || !slices.EqualFunc(before, s.state().Packs, sameKind) || slices.ContainsFunc(garbage, s.stores) {
			t.Errorf("want the same kinds of pack without their garbage, got %+v; %v", s.state().Packs, err)
		}
		w.check(tip)
	})
}

func TestOnlyASmallCollectionSearchesForDeltas(t *testing.T) {
	t.Parallel()
	const fileBytes = 1 << 20
	for largeBytes, isCopied := range map[int64]bool{fileBytes: true, 4 * fileBytes: false} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.stagedPackBytes = largeBytes * (maxPackBytes / largePackBytes)
			file := blob(1, fileBytes)
			tip := s.push("main", git.ID{}, adding(file))
			s.delete("old", s.push("old", git.ID{}, adding(blob(2, fileBytes))))
			topic := s.push("topic", git.ID{}, adding(file.edited("more"), tip))
			s.outliveRetention()
			must(s.collectOnce(w.Context(), 1, func(string) {}))
			packs := s.state().Packs
			if len(packs) != 1 || packs[0].Verbatim != isCopied || packs[0].Link.Size > fileBytes*3/2 {
				t.Errorf("want one pack with its delta, only copied: %t; got %d, the first %+v", isCopied, len(packs), packs[0])
			}
			w.check(topic)
		})
	}
}

func TestDeputyThatBecomesTheCommitterEndsItsCollectionBeforeItHandsOver(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		old := w.start()
		old.push("first", git.ID{}, adding(blob(5, 10)))
		old.delete("older", old.push("older", git.ID{}, adding(blob(4, litterBytes))))
		l := old.litter()
		old.log(wal.Entry{Revoke: &wal.Revoke{}})
		old.runRound()
		time.Sleep(time.Minute) // The next entry then gives those a time.
		old.log(wal.Entry{Revoke: &wal.Revoke{}})
		old.tend(order{}) // It logs their dates.
		w.outlive(2 * maxClosingGap)
		for range 2 { // The second entry gives a time to the first.
			w.start().log(wal.Entry{Revoke: &wal.Revoke{}})
		}
		servers := w.startCluster(smallFleet + 1)
		deputy, next := servers[0], servers[1]
		staging, release := deputy.holdUploads(jobs.TaskCollect)
		must(deputy.begin(cluster.Member{Name: "dead"}, order{Repo: testRepo}))
		time.Sleep(urgentGap)
		l.main = deputy.pushRounds(l.main, 100, 2)
		if staging.Load() != 1 {
			w.Fatalf("%d collections are under way, want one", staging.Load())
		}
		release()
		l.main = deputy.pushRounds(l.main, 1000, 2)
		if deputy.stores(l.garbage) || next.wrote(jobs.TaskFold) == 0 {
			w.Error("want the garbage gone, and then another server to fold")
		}
		w.check(l.main)
	})
}
