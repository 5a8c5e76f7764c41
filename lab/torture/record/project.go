package record

import (
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/lab/wire"
)

// A node is an object of a project: a long history of one wide tree, with merges, reverts and copies.
type node struct {
	object
	// entries are a tree's, or a commit's one tree. Only a commit has parents.
	entries, parents []*node
	level            int
}

// A nodeSet is some objects of a project.
type nodeSet map[wire.ID]*node

func treeNode(mode string, entries []*node) *node {
	objects := make([]object, len(entries))
	for i, entry := range entries {
		objects[i] = entry.object
	}
	return &node{object: treeOf(mode, objects), entries: entries}
}

// newFile shares lines with other files, so that servers find deltas between them.
func (a *actor) newFile() *node {
	var text strings.Builder
	for line, group := 0, a.random.IntN(wideFolders); line < 24; line++ {
		fmt.Fprintln(&text, "line", line, "of the group", group)
	}
	fmt.Fprintln(&text, a.random.Uint64())
	return &node{object: newObject(wire.Blob, []byte(text.String()))}
}

func (a *actor) commitNode(root *node, parents ...*node) *node {
	c, header := &node{entries: []*node{root}, parents: parents}, fmt.Sprintf("tree %v\n", root.id)
	for _, parent := range parents {
		header += fmt.Sprintf("parent %v\n", parent.id)
		c.level = max(c.level, parent.level+1)
	}
	who := fmt.Sprintf("Torture <torture@example.com> %d +0000", 1700000000+c.level)
	c.object = newObject(wire.Commit, fmt.Appendf(nil, "%sauthor %s\ncommitter %s\n\n%d\n", header, who, who, a.random.Uint64()))
	return c
}

func (a *actor) firstCommit() *node {
	folders := make([]*node, wideFolders)
	for i := range folders {
		files := make([]*node, filesPerFolder)
		for j := range files {
			files[j] = a.newFile()
		}
		folders[i] = treeNode("100644", files)
	}
	return a.commitNode(treeNode("40000", folders))
}

func (a *actor) anyFile() int { return a.random.IntN(wideFolders * filesPerFolder) }

func (c *node) file(i int) *node {
	return c.entries[0].entries[i/filesPerFolder].entries[i%filesPerFolder]
}

// with returns a commit's tree with one file replaced.
func (c *node) with(i int, file *node) *node {
	folders := slices.Clone(c.entries[0].entries)
	files := slices.Clone(folders[i/filesPerFolder].entries)
	files[i%filesPerFolder] = file
	folders[i/filesPerFolder] = treeNode("100644", files)
	return treeNode("40000", folders)
}

// back goes down first parents, at most to the first commit.
func (c *node) back(steps int) *node {
	for ; steps > 0 && len(c.parents) > 0; steps-- {
		c = c.parents[0]
	}
	return c
}

// develop returns a commit so many first parents after c.
func (a *actor) develop(c *node, steps int) *node {
	for range steps {
		switch i, older := a.anyFile(), c.back(1+a.random.IntN(20)); a.random.IntN(20) {
		case 0:
			c = a.commitNode(older.entries[0], c)
		case 1:
			c = a.commitNode(c.with(i, older.file(a.anyFile())), c)
		case 2, 3:
			side := a.commitNode(older.with(i, a.newFile()), older)
			c = a.commitNode(c.with(i, side.file(i)), c, side)
		default:
			c = a.commitNode(c.with(i, a.newFile()), c)
		}
	}
	return c
}

// clone returns what a clone of c holds, and the commits at which its history ends. A depth of 0 is no limit.
func (c *node) clone(depth int) (objects nodeSet, ends []*node) {
	objects = nodeSet{c.id: c}
	for commits, reached := []*node{c}, 1; len(commits) > 0; reached++ {
		var next []*node
		for _, commit := range commits {
			objects.addTree(commit.entries[0])
			if reached == depth {
				ends = append(ends, commit)
				continue
			}
			for _, parent := range commit.parents {
				if objects[parent.id] == nil {
					objects[parent.id] = parent
					next = append(next, parent)
				}
			}
		}
		commits = next
	}
	return objects, ends
}

func (s nodeSet) addTree(n *node) {
	if s[n.id] == nil {
		s[n.id] = n
		for _, entry := range n.entries {
			s.addTree(entry)
		}
	}
}

// changesTo returns what `git log -- PATH` lists for a file, in order of id.
func (c *node) changesTo(file int) (ids []string) {
	seen := map[*node]bool{}
	for stack := []*node{c}; len(stack) > 0; {
		c, stack = stack[len(stack)-1], stack[:len(stack)-1]
		if seen[c] {
			continue
		}
		seen[c] = true
		if same := slices.IndexFunc(c.parents, func(p *node) bool { return p.file(file).id == c.file(file).id }); same >= 0 {
			stack = append(stack, c.parents[same])
		} else {
			ids = append(ids, c.id.String())
			stack = append(stack, c.parents...)
		}
	}
	slices.Sort(ids)
	return ids
}

// cutAt returns what c reaches without going behind end.
func (c *node) cutAt(end *node) nodeSet {
	objects := nodeSet{}
	for stack := []*node{c}; len(stack) > 0; {
		c, stack = stack[len(stack)-1], stack[:len(stack)-1]
		if objects[c.id] == nil && c != end {
			objects.addTree(c)
			stack = append(stack, c.parents...)
		}
	}
	return objects
}
