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
func (w *world) readings(work func(*server)) float64 {
	stored := sum(sizes(w.start().state().Packs))
	s, readBytes := w.startCold()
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

func TestStepsOfUpkeepReadEachPackAFewTimesOnASmallCache(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		versions, files, fileBytes int
		work                       func(*server)
	}{
		"a merge looks up the bases of later packs": {2, 8000, 64, mergingPack(0)},
		"a merge rebuilds them from earlier packs":  {3, 512, 16 << 10, mergingPack(1)},
		"a collection copies":                       {2, 8000, 64, stagingByCopy},
		"verify":                                    {2, 512, 16 << 10, func(s *server) { must(s.Verify(s.Context(), s.repo, func(string) {})) }},
		"a merge copies": {3, 8000, 64, inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
			j.fast = true
			return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs})
		})},
		"the search for LFS pointers": {2, 4000, 900, inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
			return j.EachLFSPointer(ctx, snap, snap.Incarnation(), func(string) {})
		})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				w.pushScattered(c.versions, c.files, c.fileBytes)
				if times := w.readings(c.work); times > 3 {
					t.Errorf("the packs were read %.1f times over; want at most 3", times)
				}
			})
		})
	}
}

// readingsOfGC is of a repository of so many files. A loan of zero is the usual one, which takes all of it.
func readingsOfGC(t *testing.T, files int, loanBytes int64) (times float64) {
	inWorld(t, func(w *world) {
		tip := w.pushScattered(3, files, 4<<10)
		times = w.readings(func(s *server) {
			s.jobs.LoanBytes = loanBytes
			s.gc()
		})
		w.check(tip)
	})
	return times
}

// maxGCReadings allows one for each step, since the end of its loan evicts what it read.
const maxGCReadings = 6

func TestGCReadsInProportionToARepositoryThatFitsItsLoan(t *testing.T) {
	t.Parallel()
	if times := readingsOfGC(t, 4000, 0); times > maxGCReadings {
		t.Errorf("gc read the packs %.1f times over; want at most %d", times, maxGCReadings)
	}
}

// The loan takes about one of the three packs, as on a disk with little free space.
func TestGCReadsInProportionToARepositoryThatOutgrowsItsLoan(t *testing.T) {
	t.Parallel()
	times := readingsOfGC(t, 4000, 7<<20)
	knownbug.ShowsIf(t, "gc-outgrows-its-loan", times > maxGCReadings, fmt.Sprintf("gc read the packs %.1f times over", times))
}
