package graph_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/packer"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// tangled returns a history with renames, copies, reverts, merges and tags, as four thin packs.
func tangled(t *testing.T, seed uint64) (*gittest.Repo, *pack.Set) {
	origin, g := gittest.New(t), gittest.NewGenerator(seed)
	trees := []gittest.Files{g.Tree()}
	var script gittest.Script
	script.Commit("b0", "", "first", trees[0])
	for i := 1; i < 24; i++ {
		first := max(0, i-1-g.IntN(3))
		parents, tree := fmt.Sprint("b", first), trees[first]
		for range g.IntN(3) * g.IntN(2) {
			other := g.IntN(i)
			parents += fmt.Sprint(" b", other)
			tree = g.Change(trees[other], 1)
		}
		if g.IntN(5) == 0 {
			tree = trees[g.IntN(i)]
		}
		trees = append(trees, g.Change(tree, g.IntN(4)))
		script.Commit(fmt.Sprint("b", i), parents, "next", trees[i])
	}
	origin.Run(&script)
	origin.Git("tag", "-am", "old", "old", "b2")
	stray := origin.Pipe(fmt.Appendf(nil, "040000 tree %s\tinner\n", origin.ID("b1^{tree}")), "mktree")
	origin.Git("tag", "-am", "stray", "stray", strings.TrimSpace(string(stray)))
	set := pack.NewSet(pack.NewCache(8 << 20))
	var had []string
	for _, revs := range [][]string{{"b5"}, {"b11", "b10"}, {"b17", "old", "stray"}, {"b23", "b22", "b21"}} {
		set = gittest.Push(t, set, origin.Pack(slices.Concat(revs, had)...))
		for _, rev := range revs {
			had = append(had, "^"+rev)
		}
	}
	return origin, set
}

// reached is what stock Git reaches from some objects.
func reached(origin *gittest.Repo, roots ...git.ID) map[git.ID]bool {
	var in []byte
	for _, id := range roots {
		in = fmt.Appendln(in, id)
	}
	all := map[git.ID]bool{}
	for text := range strings.FieldsSeq(string(origin.Pipe(in, "rev-list", "--objects", "--no-object-names", "--stdin"))) {
		all[must(git.ParseID(text))] = true
	}
	return all
}

func entries(r *graph.Reader) (all []graph.Entry, _ error) {
	for record, err := range r.Records() {
		var e graph.Entry
		if err == nil {
			err = r.Entry(record, &e)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, e)
	}
	return all, nil
}

func TestACommitReachesItsChangesAndWhatItsParentsDo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		origin, set := tangled(t, seed)
		for _, f := range gittest.WithGraphs(t, set, 0, 4).Files() {
			r := must(graph.Open(t.Context(), f))
			must(0, r.Check(set))
			for _, e := range must(entries(r)) {
				id := must(f.At(int(e.Row))).ID
				got := reached(origin, e.Parents...)
				if e.Tag {
					got = reached(origin, e.Target)
				}
				got[id] = true
				for _, c := range e.Changes {
					got[c.At] = true
				}
				if want := reached(origin, id); !maps.Equal(got, want) {
					t.Errorf("seed %d: by its graph %v reaches %d objects, want %d", seed, id, len(got), len(want))
				}
			}
		}
	}
}

func TestNeedsAndStraysLeadToAllThatAPackReaches(t *testing.T) {
	t.Parallel()
	origin, set := tangled(t, 4)
	var strays, bases int
	for _, f := range gittest.WithGraphs(t, set, 0, 4).Files() {
		r := must(graph.Open(t.Context(), f))
		var roots, own []git.ID
		isBase := map[git.ID]bool{}
		for need, err := range r.Needs() {
			if must(need, err).Named {
				roots = append(roots, need.ID)
			}
			isBase[need.ID] = need.Base
		}
		for _, row := range must(r.Strays()) {
			roots = append(roots, must(f.At(int(row))).ID)
			strays++
		}
		for o, err := range f.All() {
			own = append(own, must(o, err).ID)
			if e := must(o.Entry()); e.Kind == pack.KindRefDelta && !isBase[e.BaseID] {
				t.Errorf("the base of %v is no need", o.ID)
			} else if e.Kind == pack.KindRefDelta {
				bases++
			}
		}
		needed := reached(origin, roots...)
		for id := range reached(origin, own...) {
			if !needed[id] && !slices.Contains(own, id) {
				t.Errorf("no need leads to %v", id)
			}
		}
	}
	if strays == 0 || bases == 0 {
		t.Errorf("there were %d strays and %d bases; the test needs both", strays, bases)
	}
}

func TestAMergeTakesItsGraphFromItsInputsAndReadsNothing(t *testing.T) {
	t.Parallel()
	origin, set := tangled(t, 5)
	inputs := gittest.WithGraphs(t, set, 1, 4).Files()[1:]
	merged := gittest.Merge(t, set, 1, 4, origin.ID("b23"))
	carried := gittest.Graphed(t, packer.GraphSpec{Pack: merged.Files()[1], Objects: pack.NewSet(nil), From: inputs})
	if err := must(graph.Open(t.Context(), carried)).Check(merged); err != nil {
		t.Error(err)
	}
}

func TestAGraphLeavesEveryEntryAndSumsEveryBlock(t *testing.T) {
	t.Parallel()
	text := gittest.NewGenerator(1)
	// The graph makes one of these longer than a block, and one longer than two.
	for _, size := range []int{0, pack.BlockBytes - 400, 2*pack.BlockBytes - 400, 3*pack.BlockBytes + 5000} {
		var b gittest.Builder
		noise := make([]byte, size)
		for i := range noise {
			noise[i] = byte(text.Uint32())
		}
		b.Commit(b.Tree(git.TreeEntry{Mode: git.ModeFile, Name: []byte("f"), ID: b.Add(git.TypeBlob, noise)}))
		set := gittest.Push(t, pack.NewSet(nil), b.Pack())
		f := gittest.WithGraphs(t, set, 0, 1).Files()[0]
		if !bytes.Equal(f.GitPack(), set.Files()[0].GitPack()) {
			t.Fatal("the entries have changed")
		}
		covered, sums, err := pack.BlockSums(f.Size(), f.Bytes())
		var want []byte
		for block := range slices.Chunk(f.Bytes()[:covered], pack.BlockBytes) {
			if sum := sha256.Sum256(block); f.Size() > pack.BlockBytes {
				want = append(want, sum[:]...)
			}
		}
		if err != nil || !bytes.Equal(sums, want) {
			t.Errorf("a pack of %d bytes has the wrong sums: %v", f.Size(), err)
		}
	}
}

// everything returns all that a graph says.
func everything(ctx context.Context, f *pack.File) (said []any, _ error) {
	r, err := graph.Open(ctx, f)
	if err != nil {
		return nil, err
	}
	all, err := entries(r)
	strays, errStrays := r.Strays()
	said = append(said, all, strays)
	for need, errNeed := range r.Needs() {
		said, err = append(said, need), errors.Join(err, errNeed)
	}
	for row := range uint32(f.Len()) {
		deltas, errDeltas := r.Deltas(row)
		said, err = append(said, fmt.Sprint(deltas)), errors.Join(err, errDeltas)
	}
	return said, errors.Join(err, errStrays)
}

func TestDamageNeverChangesWhatAGraphSays(t *testing.T) {
	t.Parallel()
	_, set := tangled(t, 4)
	whole := gittest.WithGraphs(t, set, 2, 3).Files()[2]
	want, data := must(everything(t.Context(), whole)), slices.Clone(whole.Bytes())
	_, start := whole.Buckets()
	var noticed int64
	for at := start; at < start+whole.GraphBytes(); at++ {
		data[at] ^= 1 << (at % 8)
		if got, err := everything(t.Context(), must(pack.Open(data))); errors.Is(err, pack.ErrCorrupt) {
			noticed++
		} else if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("with byte %d damaged, the graph says something else: %v", at-start, err)
		}
		data[at] ^= 1 << (at % 8)
	}
	if noticed < whole.GraphBytes()-pack.GraphUnitBytes {
		t.Errorf("damage was noticed at %d of %d bytes", noticed, whole.GraphBytes())
	}
}

// asPut tells whether bytes are those of a pack.
type asPut []byte

func (p asPut) IsAsPut(part []byte, offset int64) bool { return bytes.HasPrefix(p[offset:], part) }

// Its own checksums are right, and it may name as many rows.
func TestTheGraphOfAnotherPackIsNotRead(t *testing.T) {
	t.Parallel()
	var files []*pack.File
	for _, parents := range []int{0, 1} {
		var b gittest.Builder
		tree := b.Tree()
		b.Commit(b.Tree(git.TreeEntry{Mode: git.ModeTree, Name: []byte("d"), ID: tree}), []git.ID{b.Commit(tree)}[:parents]...)
		files = append(files, gittest.WithGraphs(t, gittest.Push(t, pack.NewSet(nil), b.Pack()), 0, 1).Files()[0])
	}
	data := slices.Clone(files[0].Bytes())
	f := must(pack.OpenMapped(data, func(int64) (asPut, error) { return files[0].Bytes(), nil }))
	_, start := f.Buckets()
	_, otherStart := files[1].Buckets()
	copy(data[start:][:f.GraphBytes()], files[1].Bytes()[otherStart:])
	if _, err := everything(t.Context(), f); !errors.Is(err, pack.ErrCorrupt) {
		t.Errorf("reading it gave %v", err)
	}
}

func TestCheckJudgesAGraphByWhatItSays(t *testing.T) {
	t.Parallel()
	var b gittest.Builder
	file := func(name string, id git.ID) git.TreeEntry {
		return git.TreeEntry{Mode: git.ModeFile, Name: []byte(name), ID: id}
	}
	oldText, newText := []byte(strings.Repeat("text ", 20)), []byte(strings.Repeat("text ", 21))
	old, edited, moved, foreign := b.Add(git.TypeBlob, oldText), b.Add(git.TypeBlob, newText), b.Add(git.TypeBlob, []byte("m")), b.Add(git.TypeBlob, []byte("x"))
	firstTree, secondTree := b.Tree(file("a", old), file("b", moved)), b.Tree(file("a", edited), file("c", moved))
	first := b.Commit(firstTree)
	second := b.Commit(secondTree, first)
	b.Commit(b.Tree(file("x", foreign)))
	set := gittest.Push(t, pack.NewSet(nil), b.Pack())
	f := set.Files()[0]
	right := must(entries(must(graph.Open(t.Context(), gittest.WithGraphs(t, set, 0, 1).Files()[0]))))
	type change = graph.Replacement[git.ID]
	for name, story := range map[string]struct {
		alter func(*graph.Entry)
		delta func(right []byte) []byte
		sound bool
	}{
		"nothing is altered":          {sound: true},
		"no changes are listed":       {sound: true, alter: func(e *graph.Entry) { e.Listed, e.Changes = false, nil }},
		"what has moved is listed":    {sound: true, alter: func(e *graph.Entry) { e.Changes = append(e.Changes, change{At: moved}) }},
		"a delta is right":            {sound: true, delta: func(right []byte) []byte { return right }},
		"a delta is wrong":            {delta: func(right []byte) []byte { return append(right[:len(right)-1], '?') }},
		"a file is missing":           {alter: func(e *graph.Entry) { e.Changes = []change{{At: secondTree}} }},
		"the tree is missing":         {alter: func(e *graph.Entry) { e.Changes = []change{{At: edited}} }},
		"another's file is listed":    {alter: func(e *graph.Entry) { e.Changes = append(e.Changes, change{At: foreign}) }},
		"no parent has the old one":   {alter: func(e *graph.Entry) { e.Changes = []change{{At: secondTree}, {At: edited, Previous: foreign}} }},
		"a parent is missing":         {alter: func(e *graph.Entry) { e.Parents = nil }},
		"the tree is another":         {alter: func(e *graph.Entry) { e.Target, e.Listed, e.Changes = firstTree, false, nil }},
		"the commit's record is lost": {alter: func(e *graph.Entry) { e.Target = git.ID{} }},
	} {
		var data bytes.Buffer
		w := graph.NewWriter(t.Context(), &data, f)
		for _, e := range right {
			if e.Changes = slices.Clone(e.Changes); story.alter != nil && e.Row == must(set.Get(second)).Row {
				story.alter(&e)
			}
			if !e.Target.IsZero() {
				must(w.Add(&e, nil))
			}
		}
		if story.delta != nil {
			var stream bytes.Buffer
			delta := story.delta(pack.Delta(oldText, newText))
			must(0, pack.Deflate(&stream, delta))
			must(0, w.AddDeltas(must(set.Get(edited)).Row, []graph.Delta{{Base: must(set.Get(old)).Row, Size: int64(len(delta)), Stream: stream.Bytes()}}))
		}
		must(w.Close())
		if err := must(graph.Of(f, data.Bytes())).Check(set); (err == nil) != story.sound || errors.Is(err, pack.ErrUnsound) == story.sound {
			t.Errorf("if %s, the check gives %v", name, err)
		}
	}
}

func TestReadBackFindsOtherEntriesThanWereWritten(t *testing.T) {
	t.Parallel()
	var b gittest.Builder
	b.Commit(b.Tree())
	set := gittest.Push(t, pack.NewSet(nil), b.Pack())
	e := must(entries(must(graph.Open(t.Context(), gittest.WithGraphs(t, set, 0, 1).Files()[0]))))[0]
	var data [2]bytes.Buffer
	var digests [2]graph.Digest
	for i := range data {
		w := graph.NewWriter(t.Context(), &data[i], set.Files()[0])
		must(w.Add(&e, nil))
		digests[i] = must(w.Close())
		e.Changes[0].Previous = hashtest.ID(1)
	}
	r := must(graph.Of(set.Files()[0], data[0].Bytes()))
	if own, other := r.ReadBack(digests[0]), r.ReadBack(digests[1]); own != nil || !errors.Is(other, pack.ErrUnsound) {
		t.Errorf("its own entries give %v, and others %v", own, other)
	}
}
