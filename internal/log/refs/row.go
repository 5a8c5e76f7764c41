package refs

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Rows are stored before all refs, under rowPrefix. No ref's name can start with that.
const (
	rowPrefix = "\x00"
	firstRef  = "\x01"
)

// A Row is something other than a ref that a Map holds for its owner. It shares the refs' tables, so it needs
// no files or upkeep of its own. Nothing that reads refs sees it.
type Row struct {
	Key string
	// Version is as for a [Ref].
	Version uint64
	Value   []byte
}

// MaxRowBytes bounds a row's key and value together, so that any two fit in a block.
const MaxRowBytes = 5 << 10

func isRow[T string | []byte](name T) bool { return len(name) > 0 && name[0] == rowPrefix[0] }

// SetRow creates or replaces a row. Seq is as for Set.
func (m *Map) SetRow(row Row, seq uint64) {
	c := &change{row: append(binary.AppendUvarint(nil, row.Version), row.Value...), seq: seq}
	c.Name = rowPrefix + row.Key
	m.overlay.Set(c.Name, c)
}

// DeleteRow removes a row, if there is one.
func (m *Map) DeleteRow(key string, seq uint64) { m.Delete(rowPrefix+key, seq) }

// Rows is [Map.From] for rows.
func (m *Map) Rows(prefix, first string) iter.Seq2[Row, error] {
	prefix, first = rowPrefix+prefix, rowPrefix+first
	return func(yield func(Row, error) bool) {
		g, err := m.merge(m.tables, max(prefix, first))
		defer g.close()
		for ; err == nil; err = g.next() {
			e := g.current()
			if e == nil || sharedBytes(e.name, prefix) < len(prefix) {
				return
			}
			if len(e.value) > 0 && !yield(rowOf(e.entry), nil) {
				return
			}
		}
		yield(Row{}, err)
	}
}

func rowOf(e *entry) Row {
	version, n := binary.Uvarint(e.value)
	return Row{Key: string(e.name[len(rowPrefix):]), Version: version, Value: slices.Clone(e.value[max(n, 0):])}
}

// Dropping returns a copy of m whose flush and encoded changes leave out some rows. If a row is dropped, its earlier versions must be too.
func (m *Map) Dropping(drops func(Row) bool) *Map {
	clone := m.Clone()
	clone.drops = drops
	return clone
}

func (m *Map) dropsRow(e *entry) bool { return m.drops != nil && m.drops(rowOf(e)) }

// appendValue appends the change as a table stores it.
func (c *change) appendValue(dst []byte) []byte {
	if c.deleted || c.row != nil {
		return append(dst, c.row...)
	}
	return appendValue(dst, &c.Ref)
}
