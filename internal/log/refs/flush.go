package refs

import "io"

const (
	// Each table has more than growthFactor times the entries of the next.
	growthFactor = 4
	// A table of up to smallTableEntries is always rewritten, so an ordinary
	// repository has just one.
	smallTableEntries = 1000
)

// Flush writes one table that stands for the overlay and for all but the first
// keep of m's tables. Those keep tables and the new one then hold all of m.
// It streams, in constant memory.
func (m *Map) Flush(w io.Writer) (keep int, err error) { return m.flush(w, m.tablesToKeep()) }

// FlushAll is Flush that keeps no table.
func (m *Map) FlushAll(w io.Writer) (keep int, err error) { return m.flush(w, 0) }

func (m *Map) flush(w io.Writer, keep int) (int, error) {
	out := newTableWriter(w)
	g, err := m.merge(m.tables[keep:], "")
	defer g.close()
	for ; err == nil; err = g.next() {
		e := g.current()
		if e == nil {
			return keep, out.finish()
		}
		if m.drops != nil && isRow(e.name) && len(e.value) > 0 && m.drops(rowOf(e.entry)) {
			continue
		}
		if err := flushEntry(out, e.entry, m.tables[:keep]); err != nil {
			return 0, err
		}
	}
	return 0, err
}

func (m *Map) tablesToKeep() int {
	keep, entries := len(m.tables), m.Changes()
	for keep > 0 && m.tables[keep-1].Len() <= max(growthFactor*entries, smallTableEntries) {
		keep--
		entries += m.tables[keep].Len()
	}
	return keep
}

// flushEntry writes e, unless it is a tombstone that hides nothing in the kept
// tables. Short-lived branches thus leave no trace, and never add up to a
// rewrite of the oldest table.
func flushEntry(out *tableWriter, e *entry, kept []*Table) error {
	if len(e.value) == 0 {
		if _, hides, err := lookup(kept, string(e.name)); !hides {
			return err
		}
	}
	return out.add(e.name, e.value)
}

// WriteChanges writes the overlay alone, deletions included, as a table. On top of the
// tables that the changes were made to, it gives the changed refs.
func (m *Map) WriteChanges(w io.Writer) error {
	out := newTableWriter(w)
	g, err := m.merge(nil, "")
	defer g.close()
	for ; err == nil; err = g.next() {
		e := g.current()
		if e == nil {
			return out.finish()
		}
		if err := out.add(e.name, e.value); err != nil {
			return err
		}
	}
	return err
}
