package maintain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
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

func TestMergingWritesLittleAndLeavesFewPacks(t *testing.T) {
	for _, load := range []struct {
		folds     int
		foldBytes float64
		maxWrites float64
	}{{180, 57e6, 2}, {180, 2.5e6, 2}, {8640, 2.5e6, 3}, {8640, 3e5, 4}} {
		writes, packs := simulate(load.folds, load.foldBytes, func(sizes []int64) (int, int) { return chooseMerge(sizes, maxPackBytes) })
		result := fmt.Sprintf("%d folds of %.1f MB write %.2f times the bytes, with up to %d packs", load.folds, load.foldBytes/1e6, writes, packs)
		t.Log(result)
		if writes > load.maxWrites || packs > 64 {
			t.Error(result)
		}
	}
}

func TestOldPacksDoNotCauseEarlyMergesOfNewOnes(t *testing.T) {
	for _, old := range []int{34, 46, 60} {
		large := slices.Repeat([]int64{maxPackBytes}, old)
		writes, packs := simulate(720, 2.5e6, func(young []int64) (int, int) {
			start, end := chooseMerge(slices.Concat(large, young), maxPackBytes)
			return start - old, end - old
		})
		t.Logf("after %d large packs: writes %.2f times, with up to %d more packs", old, writes, packs)
		if writes > 4 || packs > mergePatience {
			t.Errorf("after %d large packs, %.2f times the bytes are written, into %d packs", old, writes, packs)
		}
	}
}

func TestLargePacksAreLeftAlone(t *testing.T) {
	for _, packs := range [][]int64{{30 << 30, 1 << 20, 1 << 20}, {500 << 20, 1 << 10}, slices.Repeat([]int64{600 << 20}, 100)} {
		if start, end := chooseMerge(packs, maxPackBytes); start < end {
			t.Errorf("%v would be merged", packs[start:end])
		}
	}
}

func TestQuietRepositoryIsReversedOnlyWhereEnoughHasChanged(t *testing.T) {
	// Sizes are in MiB, and negative for a pack that has been reversed.
	for _, c := range []struct{ packs, want []int64 }{
		{[]int64{100}, []int64{100}},
		{[]int64{-100, 10, 10}, nil},
		{[]int64{-80, 20, 10}, []int64{80, 20, 10}},
		{[]int64{-100, 20, 10}, nil}, // It is large.
		{[]int64{2000, 1}, nil},
	} {
		s := &wal.State{Repo: testRepo}
		for _, mib := range c.packs {
			link := bucket.Link{Key: testRepo.NewKey(0, wal.KindPack), Size: max(mib, -mib) << 20}
			s.Packs = append(s.Packs, &wal.Pack{Link: link, Repacked: true, Reversed: mib < 0})
		}
		var got []int64
		if merge := usualThresholds().planReversal(s, s.Packs); merge != nil {
			for _, size := range sizes(merge.inputs) {
				got = append(got, size>>20)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("of %v, %v would be reversed; want %v", c.packs, got, c.want)
		}
	}
}

func TestLargeRepositorySearchesOnlyItsSmallPacks(t *testing.T) {
	s := &wal.State{Repo: testRepo}
	for _, size := range []int64{maxPackBytes, maxSearchedBytes, maxSearchedBytes - 1} {
		s.Packs = append(s.Packs, &wal.Pack{Link: bucket.Link{Key: testRepo.NewKey(0, wal.KindPack), Size: size}, Repacked: true, Verbatim: true})
	}
	if merges := usualThresholds().planQuietMerges(s, s.Packs, true, maxPackBytes, func(*wal.State, []*wal.Pack) bool { return true }); len(merges) != 1 || merges[0].inputs[0] != s.Packs[2] {
		t.Errorf("%d packs would be searched, want only the last", len(merges))
	}
}

func TestMergeBesideRequestsLeavesThemMostOfTheCache(t *testing.T) {
	packs := slices.Repeat([]int64{8 << 20}, 400)
	for cacheBytes, want := range map[int64]int64{1 << 20: 32 << 20, 512 << 20: 64 << 20, 2 << 30: 256 << 20, 64 << 30: maxPackBytes} {
		if start, end := chooseMerge(packs, min(draftBytesFor(cacheBytes, largePackBytes), maxPackBytes)); sum(packs[start:end]) != want {
			t.Errorf("with a cache of %d bytes, merged %d, want %d", cacheBytes, sum(packs[start:end]), want)
		}
	}
}

// A fold of a fast log has 20 MB, and a merge saves a twentieth of that.
func TestFastLogsFoldsAreMergedOnlyOnce(t *testing.T) {
	var packs []int64
	for range 200 {
		packs = append(packs, 20e6)
		if start, end := chooseMerge(packs, maxPackBytes); start < end {
			size := sum(packs[start:end]) * 19 / 20
			if size <= fullPackBytes {
				t.Fatalf("%d packs make one of %d MiB, which would be merged again", end-start, size>>20)
			}
			packs = slices.Replace(packs, start, end, size)
		}
	}
	if len(packs) > mergePatience {
		t.Errorf("%d packs are left", len(packs))
	}
}

func TestMergesWaitForARushOnlyUntilPacksAbound(t *testing.T) {
	for _, c := range []struct {
		folded, merging, looseMiB int
		want                      bool
	}{{100, 0, 8, false}, {100, 0, 128, true}, {maxRushPacks, 0, 128, false}, {maxRushPacks, 20, 128, true}} {
		packs := slices.Concat(
			slices.Repeat([]*wal.Pack{{Repacked: true, Link: bucket.Link{Size: urgentBytes}}}, c.folded),
			slices.Repeat([]*wal.Pack{{Link: bucket.Link{Size: 16 << 10}}}, 64*c.looseMiB))
		taken := append(slices.Repeat([]bool{true}, c.merging), make([]bool, len(packs)-c.merging)...)
		if foldsComeFirst(packs, taken) != c.want {
			t.Errorf("%+v: got the opposite", c)
		}
	}
}
