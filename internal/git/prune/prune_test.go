package prune

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(err error) { must(0, err) }

type object struct {
	pack.Object
	body []byte
}

// A universe is closed packs in which objects recur, at any depth, as deltas on
// any earlier form of their type.
type universe struct {
	r      *rand.Rand
	stored []object
	files  []*pack.File
}

func (u *universe) pick(t git.Type) (object, bool) {
	for range min(20, len(u.stored)) {
		if o := u.stored[len(u.stored)-1-u.r.IntN(min(len(u.stored), 1+u.r.IntN(60)))]; o.Type == t {
			return o, true
		}
	}
	return object{}, false
}

func (u *universe) invent() object {
	t := git.Type(1 + u.r.IntN(13)/4)
	body := fmt.Appendf(nil, "%0200d", u.r.Uint64())
	switch tree, ok := u.pick(git.TypeTree); {
	case t == git.TypeCommit && ok:
		head := fmt.Appendf(nil, "tree %v\n", tree.ID)
		for range u.r.IntN(3) {
			if parent, ok := u.pick(git.TypeCommit); ok {
				head = fmt.Appendf(head, "parent %v\n", parent.ID)
			}
		}
		body = fmt.Appendf(head, "author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n%s", body)
	case t == git.TypeTree:
		body = git.TreeEntry{Mode: git.ModeGitlink, Name: []byte("-"), ID: hashtest.Sum(t, body)}.Append(hashtest.Hash, nil)
		for _, name := range []string{"a", "b", "c"} {
			if file, ok := u.pick(git.TypeBlob); ok {
				body = git.TreeEntry{Mode: git.ModeFile, Name: []byte(name), ID: file.ID}.Append(hashtest.Hash, body)
			}
		}
		if ok && u.r.IntN(2) == 0 {
			body = git.TreeEntry{Mode: git.ModeTree, Name: []byte("d"), ID: tree.ID}.Append(hashtest.Hash, body)
		}
	case t == git.TypeTag && ok:
		target := u.stored[u.r.IntN(len(u.stored))]
		body = fmt.Appendf(nil, "object %v\ntype %v\ntag t\ntagger A <a> 1 +0000\n\n%s", target.ID, target.Type, body)
	default:
		t = git.TypeBlob
	}
	return object{pack.Object{ID: hashtest.Sum(t, body), Type: t, Size: int64(len(body))}, body}
}

func (u *universe) addPack(count int) {
	var out bytes.Buffer
	w := must(pack.NewWriter(&out, count, nil))
	for count > 0 {
		o := u.invent()
		if again, ok := u.pick(o.Type); ok && u.r.IntN(4) == 0 {
			o = again
		}
		if _, repeat := w.Depth(o.ID); repeat {
			continue
		}
		if base, ok := u.pick(o.Type); ok && base.ID != o.ID && base.Depth < pack.MaxDepth && u.r.IntN(4) > 0 {
			delta := pack.Delta(base.body, o.body)
			var stream bytes.Buffer
			check(pack.Deflate(&stream, delta))
			check(w.AddDelta(o.Object, base.Object, int64(len(delta)), stream.Bytes()))
		} else {
			check(w.Add(o.Object, o.body))
		}
		o.Depth, _ = w.Depth(o.ID)
		u.stored, count = append(u.stored, o), count-1
	}
	check(w.Close())
	u.files = append(u.files, must(pack.Open(out.Bytes())))
}

// reach is the naive twin of a Marker.
func reach(set *pack.Set, id git.ID, seen map[git.ID]error) error {
	if _, ok := seen[id]; ok {
		return nil
	}
	seen[id] = nil
	t, body, err := set.Read(id)
	if err != nil {
		return err
	}
	return Links(hashtest.Hash, t, nil, body, func(named git.ID) error { return reach(set, named, seen) })
}

func checkClosed(t *testing.T, files []*pack.File) {
	t.Helper()
	for i, f := range files {
		prefix, seen := pack.NewSet(nil, files[:i+1]...), map[git.ID]error{}
		for o := range f.All() {
			if body, err := prefix.Body(o); err != nil || hashtest.Sum(o.Type, body) != o.ID {
				t.Fatalf("pack %d: %v at depth %d cannot be read: %v", i, o.ID, o.Depth, err)
			}
			if err := reach(prefix, o.ID, seen); err != nil {
				t.Fatalf("pack %d is not closed: %v", i, err)
			}
		}
	}
}

func sideBySide(ctx context.Context, n int, work func(context.Context, int) error) error {
	var group errgroup.Group
	for i := range n {
		group.Go(func() error { return work(ctx, i) })
	}
	return group.Wait()
}

// listOf gives most of some packs a graph, in which some commits are not listed.
func listOf(t *testing.T, r *rand.Rand, files []*pack.File) List {
	set := pack.NewSet(nil, files...)
	files = set.Files()
	for n, f := range files {
		if !f.HasGraph() && r.IntN(4) > 0 {
			files[n] = withGraph(t, f, gittest.WithGraphs(t, set, n, n+1).Files()[n], func() bool { return r.IntN(5) > 0 })
		}
	}
	return List{Source: pack.NewSet(nil, files...), InParallel: sideBySide}
}

// withGraph returns f with the graph of a copy of it, less the changes of some commits.
func withGraph(t *testing.T, f, graphed *pack.File, staysListed func() bool) *pack.File {
	var section, whole bytes.Buffer
	from, to := must(graph.Open(t.Context(), graphed)), graph.NewWriter(t.Context(), &section, f)
	for record, err := range from.Records() {
		var e graph.Entry
		check(from.Entry(must(record, err), &e))
		if !staysListed() {
			e.Listed, e.Changes = false, nil
		}
		must(to.Add(&e, nil))
	}
	must(to.Close())
	check(f.WriteWithGraph(&whole, bytes.NewReader(f.Bytes()), io.NewSectionReader(bytes.NewReader(section.Bytes()), 0, int64(section.Len()))))
	return must(pack.Open(whole.Bytes()))
}

// replaced returns the list with copies of the selected objects in the place of some packs, or if it stages ahead of them.
func replaced(t *testing.T, l List, going []bool, objects Selection, stages bool) (files []*pack.File, stillGoing []bool) {
	var before []*pack.File
	for n, f := range l.Source.Files() {
		if part := objects.Slice(n, n+1); going[n] && part.Len() > 0 {
			copied := gittest.Rewrite(t, rewrite.Job{Forms: part.All(), Count: part.Len(), Source: l.Source, Before: pack.NewSet(nil, before...), Verbatim: n%3 > 0})
			files, before, stillGoing = append(files, copied), append(before, copied), append(stillGoing, false)
		}
		if !going[n] {
			before = append(before, f)
		}
		if !going[n] || stages {
			files, stillGoing = append(files, f), append(stillGoing, going[n])
		}
	}
	return files, stillGoing
}

func newUniverse(seed uint64) (u *universe, roots map[git.ID]error) {
	u = &universe{r: rand.New(rand.NewPCG(seed, 0))}
	scale := 1
	if seed == 3 { // Enough for several goroutines.
		scale = 30
	}
	for range 7 {
		u.addPack(scale * (1 + u.r.IntN(25)))
	}
	roots = map[git.ID]error{}
	for range 6 * scale {
		roots[u.stored[u.r.IntN(len(u.stored))].ID] = nil
	}
	return u, roots
}

func (u *universe) anyPacks() []bool {
	chosen := make([]bool, len(u.files))
	for range 1 + u.r.IntN(4) {
		chosen[u.r.IntN(len(chosen))] = true
	}
	return chosen
}

func eachSeed(t *testing.T, story func(t *testing.T, seed uint64)) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { story(t, seed) })
	}
}

func TestRescuedObjectsCanReplaceAnyPacks(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		u, roots := newUniverse(seed)
		l, condemned := listOf(t, u.r, u.files), u.anyPacks()
		files, _ := replaced(t, l, condemned, must(Rescue(t.Context(), l, condemned, maps.All(roots))), false)
		checkClosed(t, files)
		for id := range roots {
			if !has(files, id) {
				t.Fatalf("the root %v was dropped", id)
			}
		}
	})
}

func TestPacksThatGoWithTheirDependentsLeaveNothingToRescue(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		u, roots := newUniverse(seed)
		l, chosen, first := listOf(t, u.r, u.files), u.anyPacks(), u.r.IntN(3)
		clear(chosen[:first])
		chosen[first+u.r.IntN(3)] = true
		v, reached := must(NewSurvey(t.Context(), l, first, git.ID{}, maps.All(roots))), map[git.ID]error{}
		for id := range roots {
			check(reach(l.Source, id, reached))
		}
		for n, f := range l.Source.Files()[first:] {
			dead := 0
			for o := range f.All() {
				_, isLive := reached[o.ID]
				isFirst := !has(u.files[:first+n], o.ID)
				if marked := must(v.Live.Slice(first+n, first+n+1).Has(o.ID)); marked != (isLive && isFirst) {
					t.Fatalf("%v of pack %d is marked: %t; it is live: %t, and a first form: %t", o.ID, first+n, marked, isLive, isFirst)
				}
				if !isLive && !has(u.files[:first], o.ID) {
					dead++
				}
			}
			if v.Dead[first+n] != dead {
				t.Fatalf("pack %d is said to have %d dead objects, want %d", first+n, v.Dead[first+n], dead)
			}
		}

		check(v.AddDependents(t.Context(), chosen))
		files, condemned := replaced(t, l, chosen, v.Live, true)
		checkClosed(t, files)
		l = listOf(t, u.r, files)
		rescued := must(Rescue(t.Context(), l, condemned, maps.All(roots)))
		var staying []*pack.File
		for n, f := range files {
			if !condemned[n] {
				staying = append(staying, f)
			}
		}
		for o := range rescued.All() { // A new delta may rest on a dead object of which such a pack has a later form.
			if !has(staying, o.ID) {
				t.Errorf("%v had to be rescued, though no pack that stays has it", o.ID)
			}
		}
		files, _ = replaced(t, l, condemned, rescued, false)
		checkClosed(t, files)
	})
}

func has(files []*pack.File, id git.ID) bool {
	_, ok, err := pack.NewSet(nil, files...).Find(id)
	return must(ok, err)
}
