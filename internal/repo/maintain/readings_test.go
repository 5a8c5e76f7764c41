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

// The cache takes about one of the packs, and none of its bases.
func TestGCReadsInProportionToAPackThatOutgrowsTheCache(t *testing.T) {
	t.Parallel()
	times := readingsOfGC(t, 0.4)
	knownbug.ShowsIf(t, "gc-outgrows-its-loan", times > maxGCReadings, fmt.Sprintf("gc read the packs %.1f times over", times))
}
