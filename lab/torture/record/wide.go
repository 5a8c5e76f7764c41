package record

import (
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/wire"
)

const (
	// A wide tree is large enough for a server to make its shallow clones from remembered parts.
	wideFolders, filesPerFolder = 32, 32
	maxChangedFiles             = 6
	// shallowClones go to one server in a row, so that the later ones meet what it remembers.
	shallowClones = 3
)

// setWide moves a ref to a commit that changes a few files of a wide tree. Unlike
// other commits, it shares objects with its ancestors and with other roots.
func (a *actor) setWide(p *proposal, ref string, parent *commit) {
	c := &commit{}
	if parent != nil && parent.depth < maxDepth {
		c.parent, c.depth, c.files = parent, parent.depth+1, slices.Clone(parent.files)
	} else {
		for i := range wideFolders * filesPerFolder {
			c.files = append(c.files, newObject(wire.Blob, []byte(strings.Repeat(fmt.Sprintln(a.name, i), 20))))
		}
	}
	for range 1 + a.random.IntN(maxChangedFiles) {
		file := a.newCommit(nil, nil, 0).text
		if a.chance(0.02) {
			file = a.newCommit(nil, nil, minHeavyBytes).objects[1]
		} else if a.chance(0.3) {
			// A file that is in two folders must be sent once, and also when one of them loses it.
			file = c.files[a.random.IntN(len(c.files))]
		}
		c.files[a.random.IntN(len(c.files))] = file
	}
	var folders []object
	for files := range slices.Chunk(c.files, filesPerFolder) {
		folders = append(folders, treeOf("100644", files))
	}
	root := treeOf("40000", folders)
	self := c.seal(root, fmt.Sprintf("%s %016x\n", a.name, a.random.Uint64()))
	c.divide(slices.Concat(c.files, folders, []object{root, self}))
	p.setNew("wide", ref, c, nil)
}

func (a *actor) cloneShallowly(to route, c *commit) {
	for range shallowClones {
		a.fetchPack(to, "wide-depth-1", c, client.Want{ID: c.id, Shallow: c.parent != nil}, nil, c.snapshot())
	}
}

func treeOf(mode string, entries []object) object {
	var tree []byte
	for i, entry := range entries {
		tree = append(fmt.Appendf(tree, "%s %03d\x00", mode, i), entry.id[:]...)
	}
	return newObject(wire.Tree, tree)
}

// divide sorts a commit's snapshot into what it brings and what its ancestors brought.
func (c *commit) divide(snapshot []object) {
	known := map[wire.ID]bool{}
	for _, o := range c.parent.since(nil) {
		known[o.id] = true
	}
	for _, o := range snapshot {
		if known[o.id] {
			c.shared = append(c.shared, o)
		} else {
			c.objects, known[o.id] = append(c.objects, o), true
		}
	}
}
