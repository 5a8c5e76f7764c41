package rewrite_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
)

// An object is sent as a delta if it has a base.
type object struct {
	typ  git.Type
	id   git.ID
	body []byte
	base *object
}

func newObject(typ git.Type, body []byte, base *object) *object {
	return &object{typ: typ, id: hashtest.Sum(typ, body), body: body, base: base}
}

func treeOf(entries ...*object) *object {
	var body []byte
	for i, o := range entries {
		e := git.TreeEntry{Mode: git.ModeFile, Name: fmt.Appendf(nil, "%07d", i), ID: o.id}
		if o.typ == git.TypeTree {
			e.Mode = git.ModeTree
		}
		body = e.Append(hashtest.Hash, body)
	}
	return newObject(git.TypeTree, body, nil)
}

func commitOf(tree *object, message string, parents ...*object) *object {
	body := fmt.Appendf(nil, "tree %v\n", tree.id)
	for _, parent := range parents {
		body = fmt.Appendf(body, "parent %v\n", parent.id)
	}
	body = append(body, "author A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\n"+message...)
	return newObject(git.TypeCommit, body, nil)
}

func noise(seed byte, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(body)
	return body
}

func sent(objects ...*object) []byte {
	out := bytes.NewBuffer(pack.AppendPackHeader(nil, len(objects)))
	for _, o := range objects {
		h, data := pack.Header{Kind: pack.Kind(o.typ)}, o.body
		if o.base != nil {
			h, data = pack.Header{Kind: pack.KindRefDelta, BaseID: o.base.id}, pack.Delta(o.base.body, o.body)
		}
		h.Size = int64(len(data))
		out.Write(h.Append(nil))
		_ = pack.Deflate(out, data)
	}
	return hashtest.WithTrailer(out.Bytes())
}

// Each case is two small pushes, of which the second is rewritten. With no cache, as for objects
// too large for it, every body that is made again is allocated again.
func TestSmallPushCannotMakeARewriteLong(t *testing.T) {
	long.Test(t)
	const largeBytes, many = 2 << 20, 2000
	file := newObject(git.TypeBlob, []byte("file"), nil)
	children := func(parent *object) (objects []*object) {
		for i := range many {
			blob := newObject(git.TypeBlob, fmt.Append(nil, i), nil)
			objects = append(objects, blob, treeOf(blob), commitOf(treeOf(blob), "", parent))
		}
		return objects
	}
	// The deltas take turns among two bases, so it is not enough to remember the last.
	bases := []*object{
		newObject(git.TypeBlob, bytes.Repeat([]byte("a"), largeBytes), nil),
		newObject(git.TypeBlob, bytes.Repeat([]byte("b"), largeBytes), nil),
	}
	var slivers []*object
	for i := range many {
		base := bases[i%2]
		slivers = append(slivers, newObject(git.TypeBlob, fmt.Append(slices.Clone(base.body[:largeBytes/32]), i), base))
	}
	wide := treeOf(slices.Repeat([]*object{file}, largeBytes/35)...)
	ofWide, wordy := commitOf(wide, ""), commitOf(treeOf(file), string(bases[0].body))
	for name, pushes := range map[string][2][]*object{
		"children of a large commit":      {{file, treeOf(file), wordy}, children(wordy)},
		"successors of a large tree":      {{file, wide, ofWide}, children(ofWide)},
		"deltas on large bases":           {{file}, slices.Concat(bases, slivers)},
		"thin deltas on some large bases": {bases, slivers},
	} {
		set := gittest.Push(t, gittest.Push(t, pack.NewSet(nil), sent(pushes[0]...)), sent(pushes[1]...))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		gittest.Merge(t, set, 1, 2, git.ID{})
		runtime.ReadMemStats(&after)
		if got := after.TotalAlloc - before.TotalAlloc; got > many*largeBytes/4 {
			t.Errorf("%s: rewriting %d KiB made %d MiB of bodies", name, set.Files()[1].Size()>>10, got>>20)
		}
	}
}

// A collection or a fetch could not read such objects without making the base for each.
func TestTinyDeltaOnALargeBaseIsStoredWhole(t *testing.T) {
	t.Parallel()
	base := newObject(git.TypeBlob, noise(1, 1<<20), nil)
	tiny := newObject(git.TypeBlob, base.body[:100], base)
	if o, err := gittest.Push(t, pack.NewSet(nil), sent(base, tiny)).Get(tiny.id); err != nil || o.Depth != 0 {
		t.Errorf("it has depth %d (%v)", o.Depth, err)
	}
}

// The newest tree has many near copies of a file, each a delta on another copy that it lacks.
func TestSmallPushCannotMakeARewriteLarge(t *testing.T) {
	t.Parallel()
	const copies, fileBytes = 80, 1100 << 10
	base := newObject(git.TypeBlob, noise(1, fileBytes), nil)
	var files, between []*object
	for i := range copies {
		between = append(between, newObject(git.TypeBlob, fmt.Append(slices.Clone(base.body), -1-i), base))
		files = append(files, newObject(git.TypeBlob, fmt.Append(slices.Clone(base.body), i), between[i]))
	}
	tip := commitOf(treeOf(files...), "")
	set := gittest.Push(t, pack.NewSet(nil), sent(slices.Concat(files, between, []*object{base, treeOf(files...), tip})...))
	if size := gittest.Merge(t, set, 0, 1, tip.id).Files()[0].Size(); size > copies*fileBytes/3 {
		t.Errorf("a push of %d KiB was rewritten as %d KiB", set.Files()[0].Size()>>10, size>>10)
	}
}

// Branches have each changed one large file, and a collection takes the version on which they rest.
func TestDeltasThatLoseTheirBaseRestOnEachOther(t *testing.T) {
	t.Parallel()
	const fileBytes = 1100 << 10
	base := newObject(git.TypeBlob, noise(1, fileBytes), nil)
	var files []*object
	for i := range 2 * pack.MaxDepth {
		files = append(files, newObject(git.TypeBlob, fmt.Append(slices.Clone(base.body), i), base))
	}
	set := gittest.Push(t, gittest.Push(t, pack.NewSet(pack.NewCache(64<<20)), sent(base)), sent(files...))
	job := rewrite.Job{Source: set, Before: pack.NewSet(nil)}
	job.Forms, job.Count = rewrite.All(set.Files()[1:])
	if size := gittest.Rewrite(t, job).Size(); size > 2*fileBytes {
		t.Errorf("%d versions of %d KiB take %d KiB", len(files), fileBytes>>10, size>>10)
	}
}
