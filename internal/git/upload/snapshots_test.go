package upload_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/pack"
)

// Each shallow clone is selected from the object list of an earlier one. The files
// are stored as deltas on their neighbours, and some are copies of others.
func TestSnapshotsThatDrift(t *testing.T) {
	t.Parallel()
	origin, random, text := gittest.New(t), rand.New(rand.NewPCG(3, 3)), noise(400_000)
	edit := func(count int) string {
		files := map[string]string{}
		for range count {
			folder := random.IntN(40)
			files[fmt.Sprintf("d%d/e%d/f%d", folder%5, folder, random.IntN(20))] = fmt.Sprint(text[folder*9000:][:9000], random.IntN(30))
		}
		return origin.Commit(files).String()
	}
	h := newHost(t, origin)
	check := func(tip string) {
		t.Helper()
		h.checkPack("-1 "+tip, "want "+tip, "deepen 1")
		h.checkPack("-1 --filter=blob:none "+tip, "want "+tip, "deepen 1", "filter blob:none")
	}
	first := edit(1500)
	h.store(first)
	check(first)
	for _, count := range []int{1, 10, 100, 1000, 1000, 1000, 3} {
		tip := edit(count)
		h.store(tip)
		check(tip)
	}
	check(first)
	h.checkPack("-3 main", "want "+origin.Git("rev-parse", "main"), "deepen 3")

	// What only the object list's commit held is collected before any chunk is made.
	h = newHost(t, origin)
	h.store("main")
	check(origin.Git("rev-parse", "main~1"))
	alone := origin.Git("commit-tree", "-m", "alone", "main^{tree}")
	h.replace(nil, gittest.Push(t, pack.NewSet(nil), origin.Pack(alone)))
	check(alone)
	check(alone)
}

func TestSnapshotsIncludeTagsOfTheirFiles(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	origin.Grow(7, 100, 200)
	h := newHost(t, origin)
	for i := range 3 {
		tip := origin.Commit(map[string]string{"changing": fmt.Sprint(i), fmt.Sprint("lasting", i): "same"}).String()
		origin.Git("tag", "-m", "tag", fmt.Sprint("changing", i), "main:changing")
		origin.Git("tag", "-m", "tag", fmt.Sprint("lasting", i), "main:lasting0")
		h.publish()
		for range 2 {
			h.checkPack(fmt.Sprintf("-1 %s changing%d --tags=lasting*", tip, i), "want "+tip, "deepen 1", "include-tag")
		}
	}
}
