package maintain

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

// apart is five packs of one branch. The first and the fourth also have garbage. The third has a live delta on the first's.
type apart struct {
	littered
	dead []git.ID
}

func (s *server) litterApart() (l apart) {
	var parents []git.ID
	l.garbageFile = blob(50, 4<<10)
	for i := range 5 {
		file := blob(i, 8<<10)
		if i == 2 {
			file = l.garbageFile.edited("more")
		}
		l.main = s.push("main", l.main, adding(file, parents...))
		parents = []git.ID{l.main}
		if i%3 == 0 {
			garbage := blob(50+i, 4<<10)
			tip := s.push("old", git.ID{}, adding(garbage, l.main))
			s.delete("old", tip)
			l.dead = append(l.dead, tip, garbage.id())
		}
		s.runJob(func(ctx context.Context, j *job) error {
			j.fast = i == 2 && s.stagedPackBytes == 1 // That leaves the pack with no graph.
			return j.Step(ctx, jobs.TaskFold, merger{j}.fold)
		})
	}
	l.garbage = l.dead[0]
	s.outliveRetention()
	return l
}

// keptPacks says which of the packs of an earlier state are still listed.
func (s *server) keptPacks(earlier *wal.State) (kept []bool) {
	now := wal.PackNames(s.state().Packs)
	for _, p := range earlier.Packs {
		kept = append(kept, slices.Contains(now, p.Link.Name()))
	}
	return kept
}

func TestCollectionCopiesOnlyPacksWithGarbageAndTheirDependents(t *testing.T) {
	t.Parallel()
	for format, want := range map[wal.Format][]bool{wal.Format9: {false, true, false, false, true}, wal.Format8: {false, false, false, false, true}} {
		for _, packBytes := range []int64{1, maxPackBytes} { // It copies, or searches.
			if format == wal.Format8 && packBytes == 1 {
				continue // That waits for the level.
			}
			inWorldAt(t, format, func(w *world) {
				s := w.start()
				s.stagedPackBytes = packBytes
				l := s.litterApart()
				before := s.state()
				must(s.collectOnce(w.Context(), 1, func(string) {}))
				if kept := s.keptPacks(before); !slices.Equal(kept, want) || slices.ContainsFunc(l.dead, s.stores) {
					t.Errorf("at level %d, these packs were kept: %v; want %v, and no garbage", format, kept, want)
				}
				w.check(l.main)
			})
		}
	}
}

func TestPushRevivesGarbageOfPacksThatAreApartAtEveryStep(t *testing.T) {
	longest.Test(t)
	for name, revive := range revivals {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(w *world, n int) bool {
				primary, other := w.start(), w.start()
				primary.stagedPackBytes = 1
				l := primary.litterApart()
				kept := []git.ID{l.main}
				reached := primary.pauseAt(n, isWrite, func() {
					if c := revive(l.littered); other.tryPush("revived", git.ID{}, c.id, c.objects...) == nil {
						kept = append(kept, c.id)
					}
					other.runRound() // The push then has a graph.
					other.closeAndSweep()
				})
				must(primary.collectOnce(w.Context(), jobs.RequestedAttempts, func(string) {}))
				stopped := reached()
				w.check(kept...)
				return stopped
			})
		})
	}
}

func TestPushesFoldsAndClosingsDoNotMakeACollectionBeginAgain(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s, other := w.start(), w.start()
		l := s.litterApart()
		s.stagedPackBytes = 1
		markings, pushes := 0, 0
		must(s.collectOnce(w.Context(), 1, func(line string) {
			if strings.HasPrefix(line, "Marking") {
				markings++
			}
			if strings.HasPrefix(line, "  pack") || strings.HasPrefix(line, "Rescuing") {
				pushes++
				l.main = other.push("main", l.main, adding(blob(100+pushes, 100), l.main))
				other.runRound()
				other.log(wal.Entry{Condemn: &wal.Condemn{}})
			}
		}))
		if markings != 1 || pushes < 2 || slices.ContainsFunc(l.dead, s.stores) {
			t.Errorf("beside %d pushes it marked %d times; want once, and no garbage", pushes, markings)
		}
		w.check(l.main)
	})
}

func TestSecondFormOfALiveObjectIsNoReasonToCopyAPack(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s, other, shared := w.start(), w.start(), blob(1, 1<<10)
		tips := []git.ID{s.push("main", git.ID{}, adding(blob(2, 10)))}
		s.pauseAt(0, isWrite, func() { // The push has been checked, so it keeps its own form.
			tips = append(tips, other.push("first", git.ID{}, adding(shared)))
			other.fold()
		})
		second := s.push("second", git.ID{}, adding(shared, tips[0]))
		tips = append(tips, second, s.push("large", git.ID{}, adding(blob(3, litterBytes))))
		s.fold()
		before := s.state()
		must(s.collectOnce(w.Context(), 1, func(string) {}))
		if kept := s.keptPacks(before); slices.Contains(kept, false) {
			t.Errorf("these packs were kept: %v; want all", kept)
		}
		w.check(tips...)
	})
}

func TestLargeRepositoryIsCollectedOnlyOnceItCanHaveGraphs(t *testing.T) {
	t.Parallel()
	inWorldAt(t, wal.Format8, func(w *world) {
		s := w.start()
		l := s.litterApart()
		s.stagedPackBytes = 1
		s.tryCollect()
		if _, err := s.GC(w.Context(), testRepo, Options{}, func(string) {}); !errors.Is(err, ErrFormatLevel) || !s.stores(l.garbage) {
			t.Errorf("at level 8 gc gave %v; want it to wait for the level, as routine collection does", err)
		}
		s.log(wal.Entry{Condemn: &wal.Condemn{Packs: wal.PackNames(s.state().Packs[:1])}}) // An old server has begun one.
		must(0, w.level.Raise(w.Context(), wal.Format9))
		s.gc()
		if s.state().Collecting() || slices.ContainsFunc(l.dead, s.stores) {
			t.Error("once the level is raised, gc leaves garbage or an open collection")
		}
		w.check(l.main)
	})
}
