package packer

import (
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/upload/history"
)

// A marker marks objects and all that they lead to. It never looks behind an
// object that is marked already.
type marker struct {
	*job
	packs  *packList
	bitmap bitmap
	// depthLimit, unless 0, is the depth from which nothing is marked. A marked
	// tree may then have unmarked entries, so depths says which trees need a visit:
	// it holds the least depth at which each was seen.
	depthLimit int
	depths     map[git.ID]int
	skipTrees  bool
	// unread is the trees that are marked and not yet looked into, each once.
	unread []unreadTree
}

type unreadTree struct {
	comparison
	depth int
}

// mark marks one object and reports whether it was unmarked before.
func (m *marker) mark(id git.ID) (bool, error) {
	at, err := m.packs.find(id)
	if err != nil || m.bitmap.has(at) {
		return false, err
	}
	m.bitmap.set(at)
	return true, nil
}

// markSpan marks the commits of span, and returns the trees of its edges. Each
// tree is compared with that of a child, which is marked in full, so that only what
// differs has to be looked up.
func (m *marker) markSpan(span history.Span) (edges []git.ID, err error) {
	var last git.ID
	err = m.Graph.Walk(span, func(s history.Step) error {
		if s.ClientHas {
			edges = append(edges, s.Tree)
			return nil
		}
		added, err := m.mark(s.ID)
		if err != nil {
			return err
		}
		if !added {
			return history.ErrSkipParents
		}
		if !s.ChildTree.IsZero() {
			last = s.ChildTree
		}
		err = m.markTree(s.Tree, last)
		last = s.Tree
		return err
	})
	return edges, err
}

// markTree marks a commit's tree, given another that is marked already or zero.
func (m *marker) markTree(tree, like git.ID) error {
	if m.skipTrees || tree == like {
		return nil
	}
	return m.descend(comparison{tree, [2]git.ID{like}}, 0)
}

// descend marks a tree and all that is under it. It is inside one tree at a time,
// so no nesting of trees is too deep or too large for it.
func (m *marker) descend(root comparison, depth int) error {
	err := m.visit(git.TypeTree, root, depth)
	for err == nil && len(m.unread) > 0 {
		next := m.unread[len(m.unread)-1]
		m.unread = m.unread[:len(m.unread)-1]
		err = m.compare(next.comparison, func(t git.Type, c comparison) error { return m.visit(t, c, next.depth+1) }, nil)
	}
	return err
}

// visit marks a tree or blob, and notes a tree that has to be looked into.
func (m *marker) visit(t git.Type, c comparison, depth int) error {
	added, err := m.mark(c.tree)
	if err != nil || t == git.TypeBlob {
		return err
	}
	if m.depthLimit > 0 {
		least, met := m.depths[c.tree]
		added = depth+1 < m.depthLimit && (!met || depth < least)
		if added {
			m.depths[c.tree] = depth
		}
	}
	if added {
		m.unread = append(m.unread, unreadTree{c, depth})
	}
	return nil
}
