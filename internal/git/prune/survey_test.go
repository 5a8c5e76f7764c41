package prune

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/pack"
)

// A pushed history has branches, merges, files that return to earlier versions, and tags of every type.
// Its pushes often repeat what earlier ones brought.
type pushed struct {
	*gittest.Repo
	gittest.Generator
	set *pack.Set
	// values has what any ref has been.
	values []git.ID
}

func newPushed(t *testing.T, seed uint64) *pushed {
	h := &pushed{Repo: gittest.New(t), Generator: gittest.NewGenerator(seed), set: pack.NewSet(nil)}
	var script gittest.Script
	trees := []gittest.Files{h.Tree()}
	script.Commit("b0", "", "first", trees[0])
	const commits = 24
	for i := 1; i < commits; i++ {
		from := max(0, i-1-h.IntN(4))
		parents := fmt.Sprint("b", from)
		if other := h.IntN(i); other != from && h.IntN(4) == 0 {
			parents += fmt.Sprint(" b", other)
		}
		if h.IntN(4) == 0 {
			from = h.IntN(i) // It reverts to another commit's files.
		}
		trees = append(trees, h.Change(trees[from], h.IntN(3)))
		script.Commit(fmt.Sprint("b", i), parents, fmt.Sprint("commit ", i), trees[i])
	}
	h.Run(&script)
	var known []string
	for i := 0; i < commits; i += 1 + h.IntN(4) {
		tip := fmt.Sprint("b", i)
		h.values = append(h.values, h.ID(tip))
		revs := []string{tip}
		if h.IntN(2) == 0 {
			objects := strings.Fields(h.Git("rev-list", "--objects", "--no-object-names", fmt.Sprint("b", h.IntN(commits), "^!")))
			target, tag := h.Pick(objects...), fmt.Sprint("t", i)
			h.Git("tag", "-a", "-m", tag, tag, target)
			h.values = append(h.values, h.ID(tag), h.ID(target))
			revs = append(revs, tag)
		}
		for _, had := range known {
			if h.IntN(3) > 0 {
				revs = append(revs, "^"+had)
			}
		}
		if data := h.Pack(revs...); data[11] > 0 || data[10] > 0 {
			h.set = gittest.Push(t, h.set, data)
		}
		known = append(known, tip)
	}
	return h
}

func TestMarksAreWhatStockGitReaches(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newPushed(t, seed)
			for range 4 {
				roots, args := map[git.ID]error{}, []string{"rev-list", "--objects", "--no-object-names"}
				for range 1 + h.IntN(4) {
					id := h.values[h.IntN(len(h.values))]
					roots[id], args = nil, append(args, id.String())
				}
				var got []string
				for o, err := range must(NewSurvey(t.Context(), listOf(t, h.Rand, h.set.Files()), 0, git.ID{}, maps.All(roots))).Live.All() {
					got = append(got, must(o, err).ID.String())
				}
				slices.Sort(got)
				if want := slices.Sorted(strings.FieldsSeq(h.Git(args...))); !slices.Equal(got, want) {
					t.Fatalf("%d objects are marked, and git %s lists %d", len(got), strings.Join(args, " "), len(want))
				}
			}
		})
	}
}

// The last commit lists its tree, and leaves out the file that its parent has. Only the first commit's tree, which is the same, leads to that.
func TestUnlistedCommitKeepsWhatALaterOneInheritsFromIt(t *testing.T) {
	r := gittest.New(t)
	other := r.Commit(map[string]string{"kept": "inherited"})
	r.Git("checkout", "--orphan", "line")
	r.Commit(map[string]string{"changed": "first"})
	r.Commit(map[string]string{"changed": "second"})
	tip := r.Commit(map[string]string{"changed": "first"})
	set := gittest.Push(t, pack.NewSet(nil), r.Pack(other.String()))
	var b gittest.Builder
	for id := range strings.FieldsSeq(r.Git("rev-list", "--reverse", "--objects", "--no-object-names", "line")) {
		if !has(set.Files(), r.ID(id)) {
			kind, body, err := r.Set().Read(r.ID(id))
			b.Add(kind, must(body, err))
		}
	}
	set = gittest.Push(t, set, b.Pack())
	files, commits := set.Files(), 0
	files[1] = withGraph(t, files[1], gittest.WithGraphs(t, set, 1, 2).Files()[1], func() bool {
		commits++
		return commits > 1
	})
	l, roots, file := List{Source: pack.NewSet(nil, files...), InParallel: sideBySide}, maps.All(map[git.ID]error{tip: nil}), r.ID("line:kept")
	if !must(must(NewSurvey(t.Context(), l, 0, git.ID{}, roots)).Live.Has(file)) {
		t.Error("the file is not marked")
	}
	if !must(must(Rescue(t.Context(), l, []bool{true, false}, roots)).Has(file)) {
		t.Error("the file is not rescued")
	}
}

// lineOfPacks returns a pack with a graph for each commit of one branch.
func lineOfPacks(t *testing.T) (_ *pack.Set, commits []git.ID) {
	r, set := gittest.New(t), pack.NewSet(nil)
	for i := range 3 {
		commits = append(commits, r.Commit(map[string]string{"a/b": fmt.Sprint(i)}))
		revs := []string{commits[i].String()}
		if i > 0 {
			revs = append(revs, "^"+commits[i-1].String())
		}
		set = gittest.Push(t, set, r.Pack(revs...))
	}
	return gittest.WithGraphs(t, set, 0, len(commits)), commits
}

func TestFirstPacksAreLiveOnlyIfTheirTipIsReached(t *testing.T) {
	set, commits := lineOfPacks(t)
	for root, want := range []error{ErrUnreached, nil, nil} {
		roots := maps.All(map[git.ID]error{commits[root]: nil})
		if _, err := NewSurvey(t.Context(), List{Source: set, InParallel: sideBySide}, 2, commits[1], roots); !errors.Is(err, want) {
			t.Errorf("from commit %d, a survey that skips the packs of commit 1 gave %v; want %v", root, err, want)
		}
	}
}

// eachFlip yields the list with one byte of its last pack changed, for each byte from start up to end.
func eachFlip(set *pack.Set, start, end int64, fn func(List)) {
	files := set.Files()
	sound := files[len(files)-1].Bytes()
	for at := start; at < end; at++ {
		data := slices.Clone(sound)
		data[at] ^= 1 << (at % 8)
		if f, err := pack.Open(data); err == nil {
			fn(List{Source: pack.NewSet(nil, append(files[:len(files)-1], f)...), InParallel: sideBySide})
		}
	}
}

func TestDamagedIndexOrGraphFailsOrChangesNothing(t *testing.T) {
	set, commits := lineOfPacks(t)
	last, roots, failures := set.Files()[2], maps.All(map[git.ID]error{commits[2]: nil}), 0
	eachFlip(set, last.Size()-last.IndexBytes(), last.Size(), func(l List) {
		v, err := NewSurvey(t.Context(), l, 0, git.ID{}, roots)
		if err != nil {
			failures++
		} else if v.Live.Len() != set.Len() {
			t.Fatalf("%d objects of %d are marked", v.Live.Len(), set.Len())
		}
		rescued, err := Rescue(t.Context(), l, []bool{true, true, false}, roots)
		if want := set.Len() - last.Len(); err == nil && rescued.Len() != want {
			t.Fatalf("%d objects of %d are rescued", rescued.Len(), want)
		}
	})
	if failures == 0 {
		t.Error("no damage was met")
	}
}

func TestMarkingReadsNoObjectOfAPackWithAGraph(t *testing.T) {
	set, commits := lineOfPacks(t)
	files := set.Files()
	for n, f := range files {
		data := slices.Clone(f.Bytes())
		clear(data[:len(f.GitPack())])
		files[n] = must(pack.Open(data))
	}
	l, roots := List{Source: pack.NewSet(nil, files...), InParallel: sideBySide}, maps.All(map[git.ID]error{commits[1]: nil})
	v := must(NewSurvey(t.Context(), l, 0, git.ID{}, roots))
	if want := []int{0, 0, files[2].Len()}; !slices.Equal(v.Dead, want) {
		t.Errorf("the packs have %v dead objects, want %v", v.Dead, want)
	}
}
