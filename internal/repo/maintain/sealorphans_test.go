package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

// inWorkshop tells a story with all sizes at about a 256th.
func inWorkshop(t *testing.T, story func(*workshop, *hosted)) {
	t.Helper()
	t.Parallel()
	stock := gittest.New(t)
	inWorld(t, func(w *world) {
		k := w.newWorkshop(stock, 1)
		k.server.config.SegmentBytes, k.server.stagedPackBytes, k.isFast = 1<<20, 4<<20, true
		k.server.limits = thresholds{largeRepoBytes: 512 << 10, searchedBytes: 64 << 10, largeBlobPackBytes: 256 << 10}
		story(k, k.hosted[0])
	})
}

func TestSealDoesNotMultiplyTheFilesWhoseBasesItLeavesOut(t *testing.T) {
	for name, story := range map[string]func(k *workshop, h *hosted, main *revision, fileBytes int){
		"an amend": func(k *workshop, h *hosted, main *revision, fileBytes int) {
			main = k.extend(main, 1, k.adding(1, fileBytes))
			main = k.extend(main, 30, k.appending(main, 1))
			k.pushMain(h, main)
			k.settle()
			k.pushMain(h, k.extend(main.parent, 1, k.appending(main, 1)))
		},
		"a branch that is ahead": func(k *workshop, h *hosted, main *revision, fileBytes int) {
			main = k.extend(main, 1, k.adding((1<<20)/fileBytes, fileBytes))
			k.push(h, map[string]*revision{"main": main, "develop": k.extend(main, 1, k.appending(main, 100))})
		},
		"a squash": func(k *workshop, h *hosted, main *revision, fileBytes int) {
			k.pushMain(h, main)
			topic := k.extend(main, 1, k.adding((1<<20)/fileBytes, fileBytes))
			k.push(h, map[string]*revision{"topic": topic})
			k.rest(h)
			topic = k.extend(topic, 1, k.appending(topic, (1<<20)/fileBytes))
			k.push(h, map[string]*revision{"topic": topic})
			k.pushMain(h, k.extend(k.squashed(main, topic), dueCommits, k.adding(1, 10)))
		},
		"a segment that ends within a push": func(k *workshop, h *hosted, main *revision, fileBytes int) {
			main = k.extend(k.extend(main, 1, k.adding(30, 20<<10)), 1, k.adding(1, fileBytes))
			edit := k.appending(main, 1)
			k.pushMain(h, k.extend(k.extend(k.extend(main, 30, edit), 255, k.adding(1, 1)), 1, edit))
		},
	} {
		for i := range 4 {
			fileBytes, isFast := []int{50 << 10, 300 << 10}[i%2], i < 2
			t.Run(fmt.Sprint(name, " ", fileBytes, " ", isFast), func(t *testing.T) {
				inWorkshop(t, func(k *workshop, h *hosted) {
					k.isFast = isFast
					story(k, h, k.extend(nil, 1, k.adding(30, 20<<10)), fileBytes)
					k.rest(h)
					k.settle()
					h.wantSealedAt(h.branches["main"].id)
				})
			})
		}
	}
}

func TestForkThatIsRewoundComesToRest(t *testing.T) {
	inWorkshop(t, func(k *workshop, h *hosted) {
		k.server.config.SegmentBytes = 2 << 20
		first := k.extend(nil, 1, k.adding(5, 20<<10))
		k.pushMain(h, k.extend(first, 1, k.adding(50, 20<<10)))
		k.push(h, map[string]*revision{"pages": k.extend(nil, 1, k.adding(50, 20<<10))})
		k.settle()
		fork := &hosted{h.fork(child), map[string]*revision{"main": h.branches["main"], "pages": h.branches["pages"]}}
		k.hosted = append(k.hosted, fork)
		k.pushMain(fork, first)
		k.settle()
	})
}

func TestMergeThatGainsNothingIsNotUploaded(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.runJob(func(ctx context.Context, j *job) error {
			j.fast = true // It only copies.
			must(0, j.Step(ctx, jobs.TaskFold, merger{j}.fold))
			written := j.WrittenBytes.Load()
			if _, err := (merger{j}).mergeNext(ctx, true, func() {}); !errors.Is(err, errNoProgress) || j.WrittenBytes.Load() > written {
				t.Errorf("a reversal that only copies gave %v, and wrote %d bytes", err, j.WrittenBytes.Load()-written)
			}
			return nil
		})
	})
}

func (s *server) foldByCopying() {
	s.runJob(func(ctx context.Context, j *job) error {
		j.fast = true
		return j.Step(ctx, jobs.TaskFold, merger{j}.fold)
	})
}

// withGarbageAndAnOrphan has expired garbage in a pack of its own. Main's file is a delta on that of another branch, and is due to be sealed.
func (s *server) withGarbageAndAnOrphan() (main git.ID, garbage object) {
	file := blob(1, 500<<10)
	garbage = blob(2, 100<<10)
	main = s.push("main", git.ID{}, adding(blob(3, 100)))
	s.push("other", git.ID{}, adding(file))
	main = s.push("main", main, adding(file.edited("more"), main))
	s.foldByCopying()
	s.delete("old", s.push("old", git.ID{}, adding(garbage)))
	s.outliveRetention()
	s.config.SegmentBytes = testSegmentBytes
	return main, garbage
}

// forbidLargeBodies makes any repack too costly that has to rebuild a large file. It returns how many it has refused.
func (s *server) forbidLargeBodies() *atomic.Int64 {
	var refused atomic.Int64
	s.config.NewBudget = func(stored, spare int64) *rewrite.Budget {
		b := rewrite.NewBudget(stored, spare)
		b.MayHold = func(int64) bool { return refused.Add(1) < 0 }
		return b
	}
	return &refused
}

func TestCollectionSweepsThoughASealIsTooCostly(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main, garbage := s.withGarbageAndAnOrphan()
		s.forbidLargeBodies()
		s.gc()
		s.wantSealedAt(git.ID{})
		if keys := w.keysWithPartOf(garbage); len(keys) > 0 {
			t.Errorf("the garbage is still in %v", keys)
		}
		w.check(main)
	})
}

func TestSealOverItsBudgetIsMadeInTheEnd(t *testing.T) {
	var isSealed bool
	inWorld(t, func(w *world) {
		s := w.start()
		s.withGarbageAndAnOrphan()
		s.forbidLargeBodies()
		s.gc()
		s.gc()
		isSealed = !wal.LastSealed(s.state().Segments()).Tip.IsZero()
	})
	knownbug.ShowsIf(t, "costly-seal-is-skipped", !isSealed, "two collections have sealed nothing")
}

func TestCollectionSweepsThoughASealFailsAndSaysSo(t *testing.T) {
	inWorld(t, func(w *world) {
		s, errNoRoom := w.start(), errors.New("no room")
		main, garbage := s.withGarbageAndAnOrphan()
		var isSealing atomic.Bool
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put && wal.KindOf(call.Key) == wal.KindPack && isSealing.Load() {
				return errNoRoom
			}
			return apply()
		})
		_, err := s.GC(w.Context(), testRepo, Options{}, func(line string) { isSealing.Store(strings.HasPrefix(line, "Sealing")) })
		if keys := w.keysWithPartOf(garbage); len(keys) > 0 || !errors.Is(err, errNoRoom) {
			t.Errorf("gc gave %v, and the garbage is in %v", err, keys)
		}
		w.check(main)
	})
}

func TestSealThatIsTooCostlyIsNotTriedInEveryRound(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.withGarbageAndAnOrphan()
		s.config.Retain = 1000 * time.Hour // No collection uses a budget.
		refused, first := s.forbidLargeBodies(), int64(0)
		for range 5 {
			must(s.begin(cluster.Member{}, order{Repo: testRepo}))
			time.Sleep(roundGap)
			first = cmp.Or(first, refused.Load())
		}
		if first == 0 || refused.Load() > first {
			t.Errorf("budgets have run out %d times in the first round, and %d in all", first, refused.Load())
		}
	})
}

// The base goes from a pack of large blobs to a delta on the sealed version. A rival meanwhile moves that pack to the front.
func TestBaseThatIsTurnedRoundStaysBehindItsHeir(t *testing.T) {
	atEveryStep(t, func(w *world, n int) bool {
		slow, rival, file := w.startSealing(), w.startSealing(), blob(1, 500<<10)
		main := slow.push("main", git.ID{}, adding(blob(3, 100)))
		other := slow.push("other", git.ID{}, adding(file))
		other = slow.push("other", other, chain(other, dueCommits, 100))
		main = slow.push("main", main, adding(file.edited("more"), main))
		main = slow.push("main", main, chain(main, dueCommits, 100))
		slow.limits.largeBlobPackBytes = 1
		slow.foldByCopying()
		reached := slow.pauseAt(n, isWrite, func() {
			rival.push("main", main, change{id: other})
			rival.runJob(func(ctx context.Context, j *job) error {
				return j.Step(ctx, jobs.TaskSeal, j.newSealer().next)
			})
		})
		j := slow.newJob(testRepo, 1, nil)
		defer j.Close()
		_ = j.seal(w.Context()) // It may be overtaken.
		paused := reached()
		if size := sum(sizes(slow.state().Packs)); !paused && size > 600<<10 {
			w.Errorf("two versions of the file take %d KiB", size>>10)
		}
		w.check(main, other)
		return paused
	})
}

func TestGCSlimsASegmentThatHasManyWholeVersionsOfAFile(t *testing.T) {
	for _, fileBytes := range []int{50 << 10, 300 << 10} {
		inWorld(t, func(w *world) {
			s, asset := w.startSealing(), blob(2, 400<<10)
			s.limits.largeBlobPackBytes = 500 << 10
			main, _ := s.pushWhole(s.push("main", git.ID{}, adding(asset)), blob(1, fileBytes), 20)
			s.foldByCopying()
			s.seal()
			searched := *s.state().Packs[s.state().SealedPacks()-1]
			searched.Verbatim = false // So the release of format 9 left those that it had made whole.
			s.log(wal.Entry{Repack: &wal.Repack{Inputs: []string{searched.Link.Name()}, Outputs: []*wal.Pack{&searched}}})
			if got, want := s.gc().PackBytes, int64(len(asset.body)+fileBytes); got > want*5/4 {
				t.Errorf("%d KiB of files take %d", want>>10, got>>10)
			}
			s.wantSealedAt(main)
			w.check(main)
		})
	}
}

func TestUndeletedRepositoryKnowsWhichOfItsPacksWereNeverSearched(t *testing.T) {
	withSegments(t, func(_ *world, r *sealedRepo) {
		r.grow(1, 20)
		r.foldByCopying()
		r.seal()
		due := len(r.planSegmentSearches(r.state()))
		must(0, r.undelete(r.deleteAndReuse(), child))
		if got := len(r.planSegmentSearches(r.on(child).state())); got != due || due == 0 {
			t.Errorf("%d searches are due, and %d were", got, due)
		}
	})
}
