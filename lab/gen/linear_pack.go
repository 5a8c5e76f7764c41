package gen

import (
	"io"

	"kedge.dev/kedge/lab/wire"
)

// deltaMaker holds the buffers for turning nodes into pack entries.
type deltaMaker struct{ body, base, delta []byte }

// encode leaves the node's body in m.body, and reports whether m.delta holds a
// delta against base that Git would think worth having. Base may be nil.
func (m *deltaMaker) encode(n, base *node) bool {
	m.body = n.appendBody(m.body[:0])
	if base == nil || n.noiseBytes > 0 || base.noiseBytes > 0 {
		return false
	}
	m.base = base.appendBody(m.base[:0])
	m.delta = wire.AppendDelta(m.delta[:0], m.base, m.body)
	return worthwhile(m.delta, m.body)
}

// writeLinearPack writes the commits after since (which may be nil) up to tip
// as Git packs history: commits first, the newest version of each path whole,
// and older versions as deltas against the next newer one.
func writeLinearPack(out io.Writer, since, tip *linearCommit) error {
	first, sinceRoot := 0, (*node)(nil)
	if since != nil {
		first, sinceRoot = since.number+1, since.root
	}
	count := 0
	for c := tip; c != since; c = c.parent {
		count++
		for range c.changes() {
			count++
		}
	}
	w := &historyWriter{PackWriter: wire.NewPackWriter(out, count), written: map[*node]writtenNode{}}
	for c := tip; c != since; c = c.parent {
		w.Whole(wire.Commit, c.body)
	}
	for n := range diffNodes(sinceRoot, tip.root) {
		w.add(n, nil)
	}
	for c := tip; c.number > first && w.Err() == nil; c = c.parent {
		for added, replaced := range c.changes() {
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
	written map[*node]writtenNode
}

type writtenNode struct {
	offset int64
	depth  int
}

func (w *historyWriter) add(n, newer *node) {
	base, here := w.written[newer], writtenNode{offset: w.Offset()}
	if w.encode(n, newer) && base.depth < maxDeltaDepth {
		here.depth = base.depth + 1
		w.OfsDelta(base.offset, w.delta)
	} else {
		w.Whole(n.Type(), w.body)
	}
	w.written[n] = here
}
