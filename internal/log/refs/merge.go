package refs

import (
	"bytes"
	"slices"
)

// A merger walks several layers as one. Where they have the same name, only the
// newest entry is seen.
type merger struct {
	// sources has the layers that have entries left, in order of their current
	// names, no two of which are equal. One layer usually supplies a long run
	// of names, and then a step costs one comparison.
	sources []source
	// borrowed has the cursors that close gives back.
	borrowed []*tableCursor
}

type source struct {
	*entry
	cursor cursor
	layer  int // greater is newer
}

// merge returns a merger of the overlay and tables, at the first name that is
// start or later. The caller must close it, even after an error.
func (m *Map) merge(tables []*Table, start string) (*merger, error) {
	g := &merger{sources: make([]source, 0, len(tables)+1), borrowed: make([]*tableCursor, len(tables))}
	for layer, t := range tables {
		g.borrowed[layer] = t.newCursor()
	}
	for layer, c := range g.borrowed {
		if err := g.add(c, layer, start); err != nil {
			return g, err
		}
	}
	return g, g.add(&overlayCursor{iter: m.overlay.Iter()}, len(tables), start)
}

func (g *merger) close() {
	for _, c := range g.borrowed {
		c.close()
	}
}

func (g *merger) add(c cursor, layer int, start string) error {
	e, err := c.seek(start)
	if e == nil {
		return err
	}
	g.sources = slices.Insert(g.sources, 0, source{e, c, layer})
	return g.sink()
}

// current returns the least entry, or nil at the end.
func (g *merger) current() *source {
	if len(g.sources) == 0 {
		return nil
	}
	return &g.sources[0]
}

func (g *merger) next() error {
	if more, err := g.advance(0); !more {
		return err
	}
	return g.sink()
}

// advance moves head i on by one entry, and removes it if it has no more.
func (g *merger) advance(i int) (more bool, err error) {
	if e, err := g.sources[i].cursor.next(); e == nil {
		g.sources = slices.Delete(g.sources, i, i+1)
		return false, err
	}
	return true, nil
}

// sink restores the order after the first head has changed.
func (g *merger) sink() error {
	for i := 1; i < len(g.sources); i++ {
		a, b := &g.sources[i-1], &g.sources[i]
		order := bytes.Compare(a.name, b.name)
		if order < 0 {
			break
		}
		if order > 0 || a.layer < b.layer {
			*a, *b = *b, *a
		}
		if order == 0 {
			if more, err := g.advance(i); !more {
				return err
			}
		}
	}
	return nil
}
