package maintain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// simulate folds pushes every ten seconds and merges by a policy, with nothing
// ever collected. It returns the bytes written for each byte pushed.
func simulate(folds int, meanFoldBytes float64, policy func([]int64) (int, int)) (amplification float64, mostPacks int) {
	r := rand.New(rand.NewPCG(1, 1))
	var packs []int64
	var pushed, written int64
	for range folds {
		size := int64(meanFoldBytes * (0.5 + r.Float64()))
		packs, pushed, written = append(packs, size), pushed+size, written+size
		for start, end := policy(packs); start < end; start, end = policy(packs) {
			size := sum(packs[start:end])
			packs, written = slices.Replace(packs, start, end, size), written+size
		}
		mostPacks = max(mostPacks, len(packs))
	}
	return float64(written) / float64(pushed), mostPacks
}

// With -v this also prints what other growth factors would do.
func TestMergingWritesLittleAndLeavesFewPacks(t *testing.T) {
	for _, load := range []struct {
		folds     int
		foldBytes float64
		maxWrites float64
	}{{180, 57e6, 4}, {180, 2.5e6, 4}, {8640, 2.5e6, 5}} {
		name := fmt.Sprintf("%d folds of %.1f MB", load.folds, load.foldBytes/1e6)
		writes, packs := simulate(load.folds, load.foldBytes, chooseMerge)
		t.Logf("%s: as shipped writes %.2f times, with up to %d packs", name, writes, packs)
		if writes > load.maxWrites || packs > manyPacks+16 {
			t.Errorf("%s: %.2f times the bytes are written, and there are %d packs", name, writes, packs)
		}
		for _, growth := range []float64{1.5, 2, 4, 8, 16} {
			writes, packs := simulate(load.folds, load.foldBytes, func(s []int64) (int, int) { return longestRun(s, growth, 0) })
			t.Logf("%s: growth %v writes %.2f times, with up to %d packs", name, growth, writes, packs)
		}
	}
}

func TestOldPacksDoNotCauseEarlyMergesOfNewOnes(t *testing.T) {
	for _, old := range []int{34, 46, 60} {
		large := slices.Repeat([]int64{maxPackBytes}, old)
		writes, packs := simulate(720, 2.5e6, func(young []int64) (int, int) {
			start, end := chooseMerge(slices.Concat(large, young))
			return start - old, end - old
		})
		t.Logf("after %d large packs: writes %.2f times, with up to %d more packs", old, writes, packs)
		if writes > 4 || packs > manyPacks {
			t.Errorf("after %d large packs, %.2f times the bytes are written, into %d packs", old, writes, packs)
		}
	}
}

func TestLargePacksAreLeftAlone(t *testing.T) {
	for _, packs := range [][]int64{{30 << 30, 1 << 20, 1 << 20}, {500 << 20, 1 << 10}, slices.Repeat([]int64{600 << 20}, 100)} {
		if start, end := chooseMerge(packs); start < end {
			t.Errorf("%v would be merged", packs[start:end])
		}
	}
}
