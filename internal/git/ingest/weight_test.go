package ingest_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
)

// wide returns a tree that names one object many times.
func wide(inner object, count int) object {
	var body strings.Builder
	entry := inner.as(map[git.Type]string{git.TypeTree: "40000", git.TypeBlob: "100644"}[inner.typ], "NAME")
	for n := range count {
		body.WriteString(strings.Replace(entry, "NAME", fmt.Sprintf("%06d", n), 1))
	}
	return tree(body.String())
}

func TestTreeThatNoClientCanCheckOutIsRefused(t *testing.T) {
	t.Run("a level at a time", func(t *testing.T) {
		live, top := setOf(t, one, root), root
		for range 21 {
			top = wide(top, 2)
			live = gittest.Push(t, live, craft(top))
		}
		checkRefused(t, craft(wide(top, 2)), admitting(t, live), "largeTree")
	})
	t.Run("a delta at a time", func(t *testing.T) {
		thousand := wide(one, 998)
		million := wide(thousand, 1001) // With the folders, exactly.
		live := setOf(t, one, thousand, million, wide(million, 1))
		for n := 2; n < 10; n++ {
			live = gittest.Push(t, live, craft(wide(million, n).on(wide(million, n-1))))
		}
		checkRefused(t, craft(wide(million, 10).on(wide(million, 9))), admitting(t, live), "largeTree")

		// A tree that was admitted can be cut down, but is no way to a new one that is too large.
		live = live.With(receive(t, craft(wide(million, 17)), admitting(t, live, "largeTree")).File)
		cut := func(n int) object { return tree(wide(million, n).body + one.as("100644", "z")).on(wide(million, 17)) }
		checkRefused(t, craft(cut(10)), admitting(t, live), "largeTree")
		receive(t, craft(cut(9)), admitting(t, live))
	})
	t.Run("one large file many times", func(t *testing.T) {
		large := blob(strings.Repeat("x", 1<<20))
		checkRefused(t, craft(large, wide(large, 1000), wide(wide(large, 1000), 1000)), admitting(t, nil), "largeTree")
	})
}

// Deltas are on any earlier tree, sorted or not, and a push may hold several.
func TestWeightsStayExactThroughDeltas(t *testing.T) {
	g, large := gittest.NewGenerator(1), blob(strings.Repeat("x", 200_000))
	live, trees, weights := setOf(t, one, large, root), []object{root}, map[git.ID]git.Weight{root.id(): 2}
	for range 100 {
		var pushed []object
		for range 1 + g.IntN(4) {
			next, weight := tree(""), git.Weight(1)
			for range 1 + g.IntN(6) {
				folder, name := trees[g.IntN(len(trees))], g.Pick("a", "b", "c", "d")
				kind := g.IntN(4)
				next.body += []string{one.as("100644", name), large.as("100755", name), first.as("160000", name), folder.as("40000", name)}[kind]
				weight += []git.Weight{1, 4, 1, weights[folder.id()]}[kind]
			}
			if weights[next.id()] == 0 {
				pushed = append(pushed, next.on(trees[g.IntN(len(trees))]))
				trees = append(trees, next)
				weights[next.id()] = weight
			}
		}
		if file := receive(t, craft(pushed...), admitting(t, live, "treeNotSorted", "duplicateEntries")).File; file != nil {
			live = live.With(file)
		}
	}
	for id, want := range weights {
		if o, err := live.Get(id); err != nil || o.Weight != want {
			t.Errorf("tree %v weighs %d, %v; want %d", id, o.Weight, err, want)
		}
	}
}

// The pack was written by format 4, and holds a file, wide(file, 1000), and wide(that, 1000).
func TestTreesOfFormat4AreWeighedByReading(t *testing.T) {
	hashtest.NeedSHA1(t)
	data, err := os.ReadFile("testdata/format4.pack")
	if err != nil {
		t.Fatal(err)
	}
	file, err := pack.Open(data)
	if err != nil {
		t.Fatal(err)
	}
	million := wide(wide(one, 1000), 1000)
	old := pack.NewSet(pack.NewCache(1<<20), file)
	for _, live := range []*pack.Set{old, gittest.Merge(t, old, 0, 1, git.ID{})} {
		checkRefused(t, craft(wide(million, 10)), admitting(t, live), "largeTree")
		next := tree(million.body + one.as("100644", "z"))
		if o, _, _ := receive(t, craft(next.on(million)), admitting(t, live)).File.Find(next.id()); o.Weight != 1_001_002 || o.Extent.Depth != 2 {
			t.Errorf("got %d and %+v, want a weight of 1,001,002 and a depth of 2", o.Weight, o.Extent)
		}
	}
}
