package gen

import (
	"io"
	"sync"

	"kedge.dev/kedge/lab/wire"
)

// maxDeltaDepth is Git's default limit on a chain of deltas.
const maxDeltaDepth = 50

// deltaMaker holds the buffers for turning nodes into pack entries.
type deltaMaker struct{ body, base, delta []byte }

var deltaMakers = sync.Pool{New: func() any { return new(deltaMaker) }}

// encode leaves the node's body in m.body, and reports whether m.delta holds a
// delta against base that Git would think worth having. Base may be nil.
func (m *deltaMaker) encode(node, base *Node) bool {
	m.body = node.appendBody(m.body[:0])
	if base == nil || node.noiseBytes > 0 || base.noiseBytes > 0 {
		return false
	}
	m.base = base.appendBody(m.base[:0])
	m.delta = wire.AppendDelta(m.delta[:0], m.base, m.body)
	return len(m.delta) < len(m.body)/2-len(wire.ID{})
}

// WriteThinPack writes what git push sends for commits whose parents the
// server has: each new object as a delta against the version it replaces.
func WriteThinPack(out io.Writer, commits ...*Commit) error {
	count := len(commits)
	for _, c := range commits {
		for range Diff(c.parentRoot(), c.Root) {
			count++
		}
	}
	w := wire.NewPackWriter(out, count)
	m := deltaMakers.Get().(*deltaMaker)
	defer deltaMakers.Put(m)
	for _, c := range commits {
		w.Whole(wire.Commit, c.body)
		for added, replaced := range Diff(c.parentRoot(), c.Root) {
			if m.encode(added, replaced) {
				w.RefDelta(replaced.ID, m.delta)
			} else {
				w.Whole(added.Type(), m.body)
			}
		}
	}
	return w.Close()
}

// WriteHistoryPack writes the commits after since (which may be nil) up to tip
// as Git packs history: commits first, the newest version of each path whole,
// and older versions as deltas against the next newer one.
func WriteHistoryPack(out io.Writer, since, tip *Commit) error {
	first, sinceRoot := 0, (*Node)(nil)
	if since != nil {
		first, sinceRoot = since.Number+1, since.Root
	}
	count := 0
	for range History(since, tip) {
		count++
	}
	w := &historyWriter{PackWriter: wire.NewPackWriter(out, count), written: map[*Node]writtenNode{}}
	for c := tip; c != since; c = c.Parent {
		w.Whole(wire.Commit, c.body)
	}
	for node := range Diff(sinceRoot, tip.Root) {
		w.add(node, nil)
	}
	for c := tip; c.Number > first && w.Err() == nil; c = c.Parent {
		for added, replaced := range Diff(c.Parent.Root, c.Root) {
			if replaced.born >= first {
				w.add(replaced, added)
			}
		}
	}
	return w.Close()
}

type historyWriter struct {
	*wire.PackWriter
	deltaMaker
	written map[*Node]writtenNode
}

type writtenNode struct {
	offset int64
	depth  int
}

func (w *historyWriter) add(node, newer *Node) {
	base, here := w.written[newer], writtenNode{offset: w.Offset()}
	if w.encode(node, newer) && base.depth < maxDeltaDepth {
		here.depth = base.depth + 1
		w.OfsDelta(base.offset, w.delta)
	} else {
		w.Whole(node.Type(), w.body)
	}
	w.written[node] = here
}
