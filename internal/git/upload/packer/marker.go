package packer

import (
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/upload/history"
)

// A marker marks whole trees. It never looks behind an object that is marked already, so
// however many trees it is given, it reads each stored one about once.
type marker struct {
	*job
	places *history.Places
	bitmap history.Bitmap
	// held is objects that count as marked, with all that is under them.
	held *idList
	// depthLimit, unless 0, is the depth from which nothing is marked. A marked
	// tree may then have unmarked entries, so depths says which trees need a visit:
	// it holds the least depth at which each was seen.
	depthLimit int
	depths     map[git.ID]int
	// last is the latest tree that was marked in full. The next is compared with
	// it, so that only what differs has to be looked up.
	last git.ID
	// marked, unless nil, is told of each object that is marked, and what had its path in last.
	marked func(at place, like git.ID) error
	// unread is the trees that are marked and not yet looked into, each once.
	unread []unreadTree
}

type unreadTree struct {
	comparison
	depth int
}

// markTree marks a commit's tree.
func (m *marker) markTree(tree git.ID) error {
	c := comparison{tree, [2]git.ID{m.last}}
	m.last = tree
	if c.unchanged() {
		return nil
	}
	return m.descend(c, 0)
}

// descend marks a tree and all that is under it. It is inside one tree at a time,
// so no nesting of trees is too deep or too large for it.
func (m *marker) descend(root comparison, depth int) error {
	err := m.visit(git.TypeTree, root, depth)
	for err == nil && len(m.unread) > 0 {
		next := m.unread[len(m.unread)-1]
		m.unread = m.unread[:len(m.unread)-1]
		err = m.compare(next.comparison, func(e git.TreeEntry, c comparison) error { return m.visit(e.Mode.Type(), c, next.depth+1) }, nil)
	}
	return err
}

// visit marks a tree or blob, and notes a tree that has to be looked into.
func (m *marker) visit(t git.Type, c comparison, depth int) error {
	if m.held.has(c.tree) || (t == git.TypeBlob && m.Filter.omits(t)) {
		return nil
	}
	at, err := m.places.Find(c.tree)
	if err != nil {
		return err
	}
	added := m.bitmap.Mark(at)
	if added && m.marked != nil {
		err = m.marked(at, c.olds[0])
	}
	if t == git.TypeTree && m.depthLimit > 0 {
		least, met := m.depths[c.tree]
		added = depth+1 < m.depthLimit && (!met || depth < least)
		if added {
			m.depths[c.tree] = depth
		}
	}
	if t == git.TypeTree && added {
		m.unread = append(m.unread, unreadTree{c, depth})
	}
	return err
}
