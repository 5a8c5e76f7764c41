package refs

import (
	"bytes"
	"slices"
)

// A merger walks several layers as one. Where they have the same name, only the
// newest entry is seen.
type merger struct {
	// heads has the layers that have entries left, in order of their current
	// names, no two of which are equal. One layer usually supplies a long run
	// of names, and then a step costs one comparison.
	heads []head
	// borrowed has the cursors that close gives back.
	borrowed []*tableCursor
}

type head struct {
	*entry
	cursor cursor
	layer  int // greater is newer
}

// merge returns a merger of the overlay and tables, at the first name that is
// start or later. The caller must close it, even after an error.
func (m *Map) merge(tables []*Table, start string) (*merger, error) {
	g := &merger{heads: make([]head, 0, len(tables)+1), borrowed: make([]*tableCursor, len(tables))}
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
	g.heads = slices.Insert(g.heads, 0, head{e, c, layer})
	return g.sink()
}

// current returns the least entry, or nil at the end.
func (g *merger) current() *head {
	if len(g.heads) == 0 {
		return nil
	}
	return &g.heads[0]
}

func (g *merger) next() error {
	if more, err := g.advance(0); !more {
		return err
	}
	return g.sink()
}

// advance moves head i on by one entry, and removes it if it has no more.
func (g *merger) advance(i int) (more bool, err error) {
	if e, err := g.heads[i].cursor.next(); e == nil {
		g.heads = slices.Delete(g.heads, i, i+1)
		return false, err
	}
	return true, nil
}

// sink restores the order after the first head has changed.
func (g *merger) sink() error {
	for i := 1; i < len(g.heads); i++ {
		a, b := &g.heads[i-1], &g.heads[i]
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
