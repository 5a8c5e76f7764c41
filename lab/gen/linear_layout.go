package gen

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"kedge.dev/kedge/lab/wire"
)

const (
	// maxLeafFiles is the most files in a directory.
	maxLeafFiles = 32
	maxFileHunks = 400
	// assetsLabel sorts before every generated name.
	assetsLabel = wire.FileMode + " " + assetsFile + "\x00"
)

var assetsPath = path{0}

// layOut returns an unsealed tree of so many source files, and their paths in
// tree order.
func layOut(random *rand.Rand, files int) (*node, []path) {
	root := newDirectory(random, files)
	root.labels = slices.Insert(root.labels, 0, assetsLabel)
	root.kids = slices.Insert(root.kids, 0, &node{hunks: []hunk{hunk(random.Uint64())}, noiseBytes: 64})
	return root, appendPaths(nil, root, nil)[1:]
}

// newDirectory keeps a few files and shares the rest unevenly among
// subdirectories, so that some parts of the tree are much deeper than others.
func newDirectory(random *rand.Rand, files int) *node {
	type item struct {
		name string // as trees sort it: a directory's ends in a slash
		node *node
	}
	var items []item
	name := func(suffix string) string {
		return fmt.Sprintf("%s%d%s", strings.ToLower(vocabulary[random.IntN(vocabularySize)]), len(items), suffix)
	}
	own := files
	if files > maxLeafFiles {
		own = 1 + random.IntN(6)
	}
	for range own {
		items = append(items, item{name(".go"), newFile(random)})
	}
	fanOut := 4 + random.Float64()*2*math.Log2(float64(files))
	for left := files - own; left > 0; {
		share := min(left, 6+int(random.ExpFloat64()*float64(files)/fanOut))
		items = append(items, item{name("/"), newDirectory(random, share)})
		left -= share
	}
	slices.SortFunc(items, func(a, b item) int { return strings.Compare(a.name, b.name) })
	dir := &node{}
	for _, it := range items {
		label := "100644 " + it.name
		if bare, ok := strings.CutSuffix(it.name, "/"); ok {
			label = "40000 " + bare
		}
		dir.labels, dir.kids = append(dir.labels, label+"\x00"), append(dir.kids, it.node)
	}
	return dir
}

// newFile draws a log-normal size, tuned so that a file packs to about 1 KB.
func newFile(random *rand.Rand) *node {
	hunks := make([]hunk, min(maxFileHunks, 1+int(math.Exp(1.55+0.9*random.NormFloat64()))))
	topic := hunk(random.Uint64())
	for i := range hunks {
		hunks[i] = topic.rewrite(random)
	}
	return &node{hunks: hunks}
}

func appendPaths(paths []path, n *node, at path) []path {
	if n.kids == nil {
		return append(paths, slices.Clone(at))
	}
	for i, kid := range n.kids {
		paths = appendPaths(paths, kid, append(at, uint16(i)))
	}
	return paths
}
