package prune

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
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
	t := git.Type(1 + u.r.IntN(3))
	body := fmt.Appendf(nil, "%0200d", u.r.Uint64())
	switch tree, ok := u.pick(git.TypeTree); {
	case t == git.TypeCommit && ok:
		head := fmt.Appendf(nil, "tree %v\n", tree.ID)
		if parent, ok := u.pick(git.TypeCommit); ok && u.r.IntN(2) == 0 {
			head = fmt.Appendf(head, "parent %v\n", parent.ID)
		}
		body = fmt.Appendf(head, "author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n%s", body)
	case t == git.TypeTree:
		body = git.TreeEntry{Mode: git.ModeGitlink, Name: []byte("-"), ID: git.Hash(t, body)}.Append(nil)
		for _, name := range []string{"a", "b", "c"} {
			if file, ok := u.pick(git.TypeBlob); ok {
				body = git.TreeEntry{Mode: git.ModeFile, Name: []byte(name), ID: file.ID}.Append(body)
			}
		}
	default:
		t = git.TypeBlob
	}
	return object{pack.Object{ID: git.Hash(t, body), Type: t, Size: int64(len(body))}, body}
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
	return Links(t, nil, body, func(named git.ID) error { return reach(set, named, seen) })
}

func checkClosed(t *testing.T, files []*pack.File) {
	t.Helper()
	for i, f := range files {
		prefix, seen := pack.NewSet(nil, files[:i+1]...), map[git.ID]error{}
		for o := range f.All() {
			if body, err := prefix.Body(o); err != nil || git.Hash(o.Type, body) != o.ID {
				t.Fatalf("pack %d: %v at depth %d cannot be read: %v", i, o.ID, o.Depth, err)
			}
			if err := reach(prefix, o.ID, seen); err != nil {
				t.Fatalf("pack %d is not closed: %v", i, err)
			}
		}
	}
}

func TestSurvivorsCanReplaceTheirRun(t *testing.T) {
	long.Test(t)
	seeds := uint64(400)
	if testing.Short() {
		seeds = 50
	}
	for seed := range seeds {
		u := &universe{r: rand.New(rand.NewPCG(seed, 0))}
		scale := 1
		if seed == 3 { // Enough for several goroutines.
			scale = 150
		}
		for range 7 {
			u.addPack(scale * (1 + u.r.IntN(25)))
		}
		start := u.r.IntN(3)
		end := start + 1 + u.r.IntN(4)
		before, source := pack.NewSet(nil, u.files[:start]...), pack.NewSet(nil, u.files...)
		roots := map[git.ID]error{}
		for range 6 + 20*(scale-1) {
			if root := u.stored[u.r.IntN(len(u.stored))]; has(u.files[:end], root.ID) {
				roots[root.ID] = nil
			}
		}

		marker := NewMarker(before, u.files[start:end], source)
		marker.windowBytes >>= 9 * (seed % 4)
		marker.InParallel = func(ctx context.Context, n int, work func(context.Context, int) error) error {
			var group errgroup.Group
			for i := range n {
				group.Go(func() error { return work(ctx, i) })
			}
			return group.Wait()
		}
		marker.ScanInParallel = marker.InParallel
		if seed%5 == 0 {
			check(marker.ReachLine(t.Context(), slices.Collect(maps.Keys(roots))))
		} else {
			check(marker.Reach(t.Context(), maps.All(roots)))
		}
		reached, want := map[git.ID]error{}, 0
		for id := range roots {
			check(reach(source, id, reached))
		}
		for id := range reached {
			if !has(u.files[:start], id) {
				want++
			}
		}
		first := marker.Marked()
		if first.Len() != want {
			t.Fatalf("seed %d: %d objects are marked, want %d", seed, first.Len(), want)
		}

		check(marker.Support(t.Context(), u.files[end:]))
		files := slices.Clone(u.files[:start])
		for _, part := range slices.Concat(first.Split(600), marker.Marked().Without(first).Split(600)) {
			job := rewrite.Job{Forms: part.All(), Count: part.Len(), Source: source, Before: pack.NewSet(nil, files...), Reverse: seed%2 == 0}
			job.Verbatim = seed%3 == 0
			if tip, ok := u.pick(git.TypeCommit); ok {
				job.Tip = tip.ID
			}
			files = append(files, gittest.Rewrite(t, job))
		}
		for id := range roots {
			if !has(files, id) {
				t.Fatalf("seed %d: a root was dropped", seed)
			}
		}
		checkClosed(t, append(files, u.files[end:]...))
	}
}

func has(files []*pack.File, id git.ID) bool {
	_, ok, err := pack.NewSet(nil, files...).Find(id)
	return must(ok, err)
}
