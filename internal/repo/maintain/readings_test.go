package maintain

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/replica"
)

// pushScattered leaves a pack for each version of some files. Each has a delta on every file of the one before, in another order.
func (w *world) pushScattered(versions, count, fileBytes int) (tip git.ID) {
	s, files := w.start(), make([]object, count)
	for version := range versions {
		all := change{id: tip}
		for _, i := range rand.New(rand.NewPCG(uint64(version), 0)).Perm(count) {
			if version == 0 {
				files[i] = blob(i, fileBytes)
			} else {
				files[i] = files[i].edited("more")
			}
			c := adding(files[i], slices.DeleteFunc([]git.ID{all.id}, git.ID.IsZero)...)
			all = change{id: c.id, objects: append(all.objects, c.objects...)}
		}
		tip = s.push("main", tip, all)
		s.fold()
	}
	return tip
}

// readings returns how many times over some work reads the packs, on a cold server with a small cache.
func (w *world) readings(cacheBytes int64, work func(*server)) float64 {
	stored := w.storedBytes()
	s, readBytes := w.startColdWith(cacheBytes)
	work(s)
	w.Logf("read %d bytes of %d", readBytes(), stored)
	return float64(readBytes()) / float64(stored)
}

func inOneStep(step func(context.Context, *job, *replica.Snapshot) error) func(*server) {
	return func(s *server) {
		s.runJob(func(ctx context.Context, j *job) error {
			return j.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error { return step(ctx, j, snap) })
		})
	}
}

func mergingPack(i int) func(*server) {
	return inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
		return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs[i : i+1]})
	})
}

// stagingByCopy is a collection of a run that is too long to search.
func stagingByCopy(s *server) {
	s.stagedPackBytes = sum(sizes(s.state().Packs)) / 3
	inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
		c := collector{job: j}
		v, err := c.survey(ctx, snap, 0, snap.Position)
		if err != nil {
			return err
		}
		return c.stage(ctx, v, every(snap.Packs))
	})(s)
}

// maxKnownReadings is the most that the known bug may cost.
const maxKnownReadings = 40

func TestStepsOfUpkeepReadEachPackAFewTimesOnASmallCache(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		versions, files, fileBytes int
		// isKnownBug says that it goes to and fro in more than the cache takes.
		isKnownBug bool
		work       func(*server)
	}{
		"a merge looks up the bases of later packs": {2, 8000, 64, false, mergingPack(0)},
		"a merge rebuilds them from earlier packs":  {3, 512, 16 << 10, false, mergingPack(1)},
		"a collection copies":                       {2, 8000, 64, false, stagingByCopy},
		"verify":                                    {2, 512, 16 << 10, true, func(s *server) { must(s.Verify(s.Context(), s.repo, func(string) {})) }},
		"a merge copies": {3, 8000, 64, false, inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
			j.fast = true
			return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs})
		})},
		"the search for LFS pointers": {2, 4000, 900, true, inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
			return j.EachLFSPointer(ctx, snap, snap.Incarnation(), func(string) {})
		})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var times float64
			inWorld(t, func(w *world) {
				w.pushScattered(c.versions, c.files, c.fileBytes)
				cacheBytes := w.storedBytes() * 9 / 10
				if c.isKnownBug {
					cacheBytes = w.storedBytes() * 7 / 10
				}
				times = w.readings(cacheBytes, c.work)
			})
			result := fmt.Sprintf("the packs were read %.1f times over; want at most 3", times)
			switch {
			case c.isKnownBug && times <= maxKnownReadings:
				knownbug.ShowsIf(t, "gc-outgrows-its-loan", times > 3, result)
			case times > 3:
				t.Error(result)
			}
		})
	}
}

// readingsOfGC is of three packs, on a cache of so many times their size.
func readingsOfGC(t *testing.T, share float64) (times float64) {
	inWorld(t, func(w *world) {
		tip := w.pushScattered(3, 4000, 4<<10)
		times = w.readings(int64(float64(w.storedBytes())*share), func(s *server) { s.gc() })
		w.check(tip)
	})
	return times
}

const maxGCReadings = 6

func TestGCReadsInProportionToWhatFitsTheCache(t *testing.T) {
	t.Parallel()
	if times := readingsOfGC(t, 1); times > maxGCReadings {
		t.Errorf("gc read the packs %.1f times over; want at most %d", times, maxGCReadings)
	}
}

// The cache takes about one of the packs, and none of its bases. No pack has a graph, and each has its commits, trees and files mixed.
func TestGCReadsInProportionToAPackThatOutgrowsTheCache(t *testing.T) {
	t.Parallel()
	times := readingsOfGC(t, 0.4)
	result := fmt.Sprintf("gc read the packs %.1f times over", times)
	if times > 2*maxGCReadings {
		t.Fatal(result)
	}
	knownbug.ShowsIf(t, "gc-outgrows-its-loan", times > 3, result)
}
