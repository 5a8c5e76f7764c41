package gen

import (
	"iter"
	"slices"

	"kedge.dev/kedge/lab/wire"
)

// A body is given this much room for each part, so that it seldom grows twice.
const typicalEntryBytes, typicalHunkBytes = 48, 700

// A node is one version of a file or a directory. It is immutable and holds a
// recipe rather than bytes; versions of a tree share what did not change.
type node struct {
	ID wire.ID
	// born is the number of the commit that introduced this version.
	born int

	// A directory has kids, and for each the "mode name\0" of its tree entry.
	labels []string
	kids   []*node

	// A file is the text of its hunks, or noiseBytes of its one hunk's noise.
	hunks      []hunk
	noiseBytes int
}

// Type returns the type of the node's object.
func (n *node) Type() wire.Type {
	if n.kids != nil {
		return wire.Tree
	}
	return wire.Blob
}

// appendBody appends the body of the node's object.
func (n *node) appendBody(dst []byte) []byte {
	if n.noiseBytes > 0 {
		return n.hunks[0].appendNoise(dst, n.noiseBytes)
	}
	dst = slices.Grow(dst, len(n.kids)*typicalEntryBytes+len(n.hunks)*typicalHunkBytes)
	for i, kid := range n.kids {
		dst = append(append(dst, n.labels[i]...), kid.ID[:]...)
	}
	for _, h := range n.hunks {
		dst = h.appendText(dst)
	}
	return dst
}

// seal computes the ids that are still unset, from the leaves up, and returns
// scratch for reuse.
func (n *node) seal(scratch []byte) []byte {
	if n.ID != (wire.ID{}) {
		return scratch
	}
	for _, kid := range n.kids {
		scratch = kid.seal(scratch)
	}
	scratch = n.appendBody(scratch[:0])
	n.ID = wire.Hash(n.Type(), scratch)
	return scratch
}

// A path leads from the root to a file, by each step's place in its directory.
type path []uint16

// with returns an unsealed version of n in which edit has replaced a file.
func (n *node) with(p path, born int, edit func(*node) *node) *node {
	if len(p) == 0 {
		file := edit(n)
		file.born = born
		return file
	}
	dir := &node{born: born, labels: n.labels, kids: slices.Clone(n.kids)}
	dir.kids[p[0]] = n.kids[p[0]].with(p[1:], born, edit)
	return dir
}

// diffNodes yields each node of the tree after that is not in the tree before,
// parents first, with the version that it replaces. Before may be nil.
func diffNodes(before, after *node) iter.Seq2[*node, *node] {
	return func(yield func(added, replaced *node) bool) { diff(before, after, yield) }
}

func diff(before, after *node, yield func(added, replaced *node) bool) bool {
	if before == after {
		return true
	}
	if !yield(after, before) {
		return false
	}
	for i, kid := range after.kids {
		var replaced *node
		if before != nil {
			replaced = before.kids[i]
		}
		if !diff(replaced, kid, yield) {
			return false
		}
	}
	return true
}
