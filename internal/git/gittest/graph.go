package gittest

import (
	"bytes"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// Graphed returns a pack from [pack.Open] with a graph.
func Graphed(t testing.TB, spec packer.GraphSpec) *pack.File {
	t.Helper()
	space := scratch.NewSpace(t.TempDir(), 1<<40)
	t.Cleanup(space.Close)
	_, file, err := packer.AttachGraph(t.Context(), space, bytes.NewReader(spec.Pack.Bytes()), spec)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// WithGraphs returns set with a graph in each of its packs from start up to end.
func WithGraphs(t testing.TB, set *pack.Set, start, end int) *pack.Set {
	t.Helper()
	files := slices.Clone(set.Files())
	for i := start; i < end; i++ {
		if !files[i].HasGraph() {
			files[i] = Graphed(t, packer.GraphSpec{Pack: files[i], Objects: set, Forward: true})
		}
	}
	return pack.NewSet(set.Cache(), files...)
}
