package refs

import (
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

// A cursor walks one layer of a Map in order of name, tombstones included.
type cursor interface {
	// seek, which is called once and first, moves to the first entry at or
	// after start, and next moves on by one. Both return nil at the end, and
	// otherwise always the same pointer.
	seek(start string) (*entry, error)
	next() (*entry, error)
	// reject returns the error for an entry whose value makes no sense.
	reject() error
}

type tableCursor struct {
	table *Table
	path  []block // from the current leaf up to the root
}

var tableCursors = sync.Pool{New: func() any { return new(tableCursor) }}

// newCursor returns a cursor with recycled buffers, which the caller must close.
func (t *Table) newCursor() *tableCursor {
	c := tableCursors.Get().(*tableCursor)
	c.table, c.path = t, slices.Grow(c.path[:0], t.height)[:t.height]
	for level := range c.path {
		c.path[level].at = extent{}
	}
	return c
}

func (c *tableCursor) close() {
	c.table = nil
	tableCursors.Put(c)
}

func (c *tableCursor) seek(start string) (*entry, error) {
	root := &c.path[len(c.path)-1]
	if !root.load(c.table, c.table.root) || !root.seek(start) {
		return nil, root.err(c.table)
	}
	return c.descend(len(c.path)-1, start)
}

func (c *tableCursor) next() (*entry, error) {
	for level := range c.path {
		b := &c.path[level]
		if b.next() {
			return c.descend(level, "")
		}
		if b.corrupt {
			return nil, b.err(c.table)
		}
	}
	return nil, nil
}

// descend follows the current entry at level down to a leaf.
func (c *tableCursor) descend(level int, start string) (*entry, error) {
	for ; level > 0; level-- {
		parent, b := &c.path[level], &c.path[level-1]
		at := parent.child()
		// Each level only moves forward, so that no table, however it was
		// made, takes longer to walk than its size warrants.
		if parent.corrupt || at.offset < b.at.end() {
			return nil, &CorruptError{Table: c.table, Offset: parent.at.offset}
		}
		if !b.load(c.table, at) || !b.seek(start) {
			return nil, &CorruptError{Table: c.table, Offset: at.offset}
		}
	}
	return &c.path[0].entry, nil
}

func (c *tableCursor) reject() error {
	return &CorruptError{Table: c.table, Offset: c.path[0].at.offset}
}

// An overlayCursor encodes changes as a table would, so that merging and
// flushing see one kind of entry.
type overlayCursor struct {
	entry
	iter btree.MapIter[string, *change]
}

func (c *overlayCursor) seek(start string) (*entry, error) { return c.encode(c.iter.Seek(start)), nil }
func (c *overlayCursor) next() (*entry, error)             { return c.encode(c.iter.Next()), nil }
func (c *overlayCursor) reject() error                     { panic("refs: the overlay's own encoding is malformed") }

func (c *overlayCursor) encode(valid bool) *entry {
	if !valid {
		return nil
	}
	change := c.iter.Value()
	c.name, c.value = append(c.name[:0], change.Name...), change.appendValue(c.value[:0])
	return &c.entry
}
