package maintain

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kedge.dev/kedge/internal/base/gotool"
	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/push"
)

const versionBytes = 40 << 10

// pushWhole pushes n more versions of a file to main, with no deltas.
func (s *server) pushWhole(tip git.ID, file object, n int) (git.ID, object) {
	for i := range n {
		file = file.edited(fmt.Sprintln("line", i))
		file.base = nil
		if tip.IsZero() {
			tip = s.push("main", tip, adding(file))
		} else {
			tip = s.push("main", tip, adding(file, tip))
		}
	}
	return tip, file
}

func (s *server) firstForm(file object) (o pack.Object) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		o = must(pack.NewSet(nil, must(snap.Files(s.Context(), snap.Packs))...).Oldest(file.id()))
	})
	return o
}

func TestWholeVersionsBecomeDeltasOnTheNewestByThemselves(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		tip, newest := s.pushWhole(git.ID{}, blob(1, versionBytes), 150)
		time.Sleep(10 * time.Minute)
		if size := sum(sizes(s.state().Packs)); size > 3*versionBytes {
			w.Errorf("150 versions of %d bytes take %d", versionBytes, size)
		}
		if depth := s.firstForm(newest).Depth; depth != 0 {
			w.Errorf("the newest version has depth %d; want it whole", depth)
		}
		w.check(tip)
	})
}

// fallBehind pushes more whole versions of a file than a fold searches.
func (s *server) fallBehind() (git.ID, error) {
	tip, _ := s.pushWhole(git.ID{}, blob(1, 2<<10), behindPacks)
	j := s.newJob(testRepo, 1, nil)
	defer j.Close()
	return tip, j.Step(s.Context(), jobs.TaskFold, merger{j}.fold)
}

func TestFoldThatIsBehindOnlyCopiesAndAMergeSearchesLater(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		s := w.start()
		tip, err := s.fallBehind()
		copied := s.state().Packs
		if err != nil || len(copied) != 1 || !copied[0].Verbatim {
			w.Fatalf("want one verbatim pack, got %d packs: %v", len(copied), err)
		}
		w.check(tip)
		s.gc()
		if size := sum(sizes(s.state().Packs)); size > copied[0].Link.Size/3 {
			w.Errorf("the copy had %d bytes, and the search left %d", copied[0].Link.Size, size)
		}
		w.check(tip)
	})
}

func TestFoldOfFewPacksWithManyObjectsOnlyCopies(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		s := w.start()
		c := adding(blob(0, 100))
		for i := range behindObjects {
			c.objects = append(c.objects, blob(i, 8))
		}
		s.push("main", git.ID{}, c)
		s.fold()
		if p := s.state().Packs[0]; !p.Verbatim {
			w.Errorf("the fold gave %+v; want a copy, since a checkpoint waits for it", p)
		}
	})
}

func TestYoungPackRestsOnOlderOnesWhichAreLeftAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		tip, file := s.pushWhole(s.push("main", git.ID{}, adding(blob(2, 1<<20))), blob(1, versionBytes), 3)
		s.gc()
		tip, _ = s.pushWhole(tip, file, 10)
		if written := s.gc().WrittenBytes; written > versionBytes/2 {
			w.Errorf("ten small changes were rewritten as %d bytes", written)
		}
		w.check(tip)
	})
}

func TestImportIsNotLeftInTheBucketTwice(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		tip := s.push("main", git.ID{}, adding(blob(1, 2*duePackBytes)))
		time.Sleep(10 * time.Minute)
		if _, size := w.usage(wal.DataPrefix); size > 3*duePackBytes {
			w.Errorf("the bucket holds %d bytes, for a file of %d", size, 2*duePackBytes)
		}
		w.check(tip)
	})
}

func TestRecordsOfTheLastPushesAreNotLeftInTheBucket(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		tip := s.push("main", git.ID{}, adding(blob(1, duePackBytes)))
		time.Sleep(time.Minute)
		tip, _ = s.pushWhole(tip, blob(2, 2*versionBytes), dueEntries)
		time.Sleep(time.Minute)
		if _, size := w.usage(wal.DataPrefix); size > duePackBytes*3/2 {
			w.Errorf("the bucket holds %d bytes, for packs of %d", size, sum(sizes(s.state().Packs)))
		}
		w.check(tip)
	})
}

// An import's slices come far enough apart for the repository to seem quiet.
func TestImportIsReversedOnceItsDefaultBranchHasCome(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		const parts, ref = 4, "refs/kedge/import"
		var tip git.ID
		file := blob(1, versionBytes)
		for i := range parts {
			file = file.edited("more")
			file.base = nil
			c := adding(file, tip)
			if i == 0 {
				c = adding(file)
			}
			update := wal.Update{Name: ref, Old: tip, New: c.id}
			if i == parts-1 {
				update = wal.Update{Name: "refs/heads/main", New: c.id}
			}
			if merged := testutil.ToFloat64(s.jobs.Metrics.WrittenBytes.WithLabelValues(string(jobs.TaskMerge))); merged > 0 {
				w.Errorf("%.0f bytes were merged before slice %d; want none until the last", merged, i)
			}
			data := packOf(append(c.objects, blob(2+i, duePackBytes)))
			s.with(func(r *propose.Proposer, _ *replica.Snapshot) {
				must(push.Do(w.Context(), r, push.Request{Rights: wal.MayChangeDefault, Updates: []wal.Update{update}, Pack: bytes.NewReader(data)}))
			})
			tip = c.id
			time.Sleep(time.Minute)
		}
		if depth := s.firstForm(file).Depth; depth != 0 {
			w.Errorf("the newest version has depth %d; want it whole", depth)
		}
	})
}

// The push is a delta on the first version, which is whole when it is checked and the end of a long chain when it lands.
func TestDeltaCheckedBeforeARepackLandsAfterIt(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		primary, receiver := w.start(), w.start()
		root, first := primary.pushWhole(git.ID{}, blob(1, versionBytes), 1)
		main, _ := primary.pushWhole(root, first, 20)
		receiver.state()
		reached := receiver.pauseAt(n, anyCall, func() {
			j := primary.newJob(testRepo, 1, nil)
			defer j.Close()
			must(0, j.Step(w.Context(), jobs.TaskFold, merger{j}.fold))
			if depth := primary.firstForm(first).Depth; depth < 2 {
				w.Errorf("the base has depth %d after the repack; want it deep", depth)
			}
		})
		file := first.edited("elsewhere")
		topic := receiver.push("topic", git.ID{}, adding(file, root))
		if !reached() {
			return false
		}
		if receiver.firstForm(file).Depth == 0 {
			w.Error("the push was not stored as a delta")
		}
		w.check(main, topic)
		primary.gc()
		w.check(main, topic)
		return true
	})
}

// The push stores a version as a delta on its predecessor, while a repack makes the predecessor a delta on that version.
func TestPushAndRepackThatDefineVersionsByEachOther(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, receiver := w.start(), w.start()
		root, first := primary.pushWhole(git.ID{}, blob(1, versionBytes), 1)
		second := first.edited("more")
		var main git.ID
		isSwap := func(c buckettest.Call) bool { return c.Op == buckettest.Swap }
		reached := receiver.pauseAt(0, isSwap, func() {
			main = primary.push("main", root, adding(second, root))
			j := primary.newJob(testRepo, 1, nil)
			defer j.Close()
			must(0, j.Step(w.Context(), jobs.TaskFold, merger{j}.fold))
		})
		topic := receiver.push("topic", git.ID{}, adding(second))
		if !reached() || primary.firstForm(first).Depth == 0 || len(primary.state().Packs) != 2 {
			w.Fatal("the story did not store two opposite deltas")
		}
		w.check(main, topic)
		primary.delete("main", main)
		w.outliveRetention()
		primary.gc()
		w.check(topic)
	})
}

func TestCollectingAnUnchangedRepositoryMarksNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		marks := func() bool {
			var lines []string
			must(w.start().GC(w.Context(), testRepo, Options{}, func(line string) { lines = append(lines, line) }))
			return slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, "Marking") })
		}
		main := s.litter().main
		file := blob(7, litterBytes)
		s.delete("topic", s.push("topic", git.ID{}, adding(file, main)))
		if !marks() || marks() {
			w.Fatal("want the first collection to mark, and not the second")
		}
		w.outliveRetention()
		if !marks() || s.stores(file.id()) || marks() {
			w.Fatal("want one collection to mark once the deletion has expired, and to take its file")
		}
		main = s.push("main", main, adding(blob(8, 10), main))
		if !marks() {
			w.Fatal("want a collection to mark after a push")
		}
		w.check(main)
	})
}

// plantedVariable tells a test that it has been built with one of these bugs.
const plantedVariable = "KEDGE_PLANTED"

var plantedInTheRewrite = map[string]gotool.Edit{
	"a delta copies from the wrong place": {
		File: "internal/git/pack/delta.go", Old: "e.delta = appendCopy(e.delta, 0, head)", New: "e.delta = appendCopy(e.delta, min(1, len(base)-head), head)",
	},
	"deltas rest on each other": {
		File: "internal/git/rewrite/search.go", Old: "s.attach(c.number, c.base)", New: "s.attach(c.number, c.number)",
	},
	"an object is left out": {
		File: "internal/git/rewrite/rewrite.go", Old: "p.ids.Add(o.ID); added {",
		New: "func() (int, bool) { if o.Level == 5 { return 0, false }; return p.ids.Add(o.ID) }(); added {",
	},
}

func TestBugInTheRewriteLosesNothing(t *testing.T) {
	longest.Test(t)
	if os.Getenv(plantedVariable) != "" {
		inWorld(t, func(w *world) {
			s := w.start()
			tip, _ := s.pushWhole(git.ID{}, blob(1, versionBytes), 5)
			packs := wal.PackNames(s.state().Packs)
			_, err := s.GC(w.Context(), testRepo, Options{}, func(string) {})
			if !errors.Is(err, pack.ErrUnsound) || !slices.Equal(packs, wal.PackNames(s.state().Packs)) {
				w.Errorf("gc gave %v; want the new pack discarded and the old ones kept", err)
			}
			w.check(tip)
		})
		return
	}
	long(t)
	for name, edit := range plantedInTheRewrite {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay := must(gotool.Overlay(t.TempDir(), "planted", edit))
			cmd := exec.Command("go", "test", "-vet=off", "-count=1", "-timeout=2m", "-overlay", overlay, "-run", "^TestBugInTheRewriteLosesNothing$")
			cmd.Env = append(os.Environ(), plantedVariable+"=1")
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
		})
	}
}

func TestDropThatStrandsALaterDeltaIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		root, first := s.pushWhole(git.ID{}, blob(1, versionBytes), 1)
		s.push("main", root, adding(first.edited("more"), root))
		j := s.newJob(testRepo, 1, nil)
		defer j.Close()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			keepsNothing := must(newRewriter(w.Context(), j, snap, &repack{inputs: snap.Packs[:1]}))
			defer keepsNothing.space.Close()
			if err := keepsNothing.publish(); !errors.Is(err, pack.ErrUnsound) {
				w.Errorf("publishing gave %v; want the later pack's delta to be missed", err)
			}
			list := collector{job: j}.listOf(must(snap.Files(w.Context(), snap.Packs)))
			k := j.newKeeper(w.Context(), snap, list, []bool{true, false}, false)
			defer k.close()
			nothing := must(prune.NewSurvey(w.Context(), list, 0, git.ID{}, func(func(git.ID, error) bool) {})).Live
			if _, err := k.keep(nothing); !errors.Is(err, pack.ErrUnsound) {
				w.Errorf("a drop that rescues nothing gave %v; want the same", err)
			}
		})
	})
}

func TestCollectingAfterAPushMarksOnlyWhatIsNew(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		markedBytes := func() (total int64) {
			w.outliveRetention()
			must(s.GC(w.Context(), testRepo, Options{}, func(line string) {
				var packs, size int64
				_, _ = fmt.Sscanf(line, "Marking in %d packs of %d bytes", &packs, &size)
				total += size
			}))
			return total
		}
		file, stray := blob(1, 1<<20), blob(2, 100)
		main := s.push("main", git.ID{}, adding(file))
		markedBytes()
		next := adding(blob(3, 100), main)
		next.objects = append(next.objects, stray)
		main = s.push("main", main, next)
		if got := markedBytes(); got == 0 || got > 10<<10 || s.stores(stray.id()) {
			w.Errorf("after a small push, gc marked in %d bytes; want only the new pack, and its garbage gone", got)
		}
		main = s.push("main", main, adding(blob(4, 100)))
		markedBytes()
		if s.stores(file.id()) {
			w.Error("gc kept what a forced push has discarded")
		}
		w.check(main)
	})
}
