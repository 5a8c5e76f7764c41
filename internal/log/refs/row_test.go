package refs

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

func flushed(t *testing.T, m *Map) *Map {
	t.Helper()
	var data bytes.Buffer
	keep, err := m.Flush(&data)
	if err != nil {
		t.Fatal(err)
	}
	table, err := OpenTable(data.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	return NewMap(append(slices.Clip(m.tables[:keep]), table)...)
}

func countRows(t *testing.T, m *Map) (n int) {
	t.Helper()
	for _, err := range m.Rows("", "") {
		if err != nil {
			t.Fatal(err)
		}
		n++
	}
	return n
}

func TestRowsShareTheTablesAndAreNoRefs(t *testing.T) {
	const rows = 2 * smallTableEntries
	m := NewMap()
	m.Set(Ref{Ref: git.Ref{Name: "refs/heads/main", ID: hashtest.ID(1)}}, 1)
	for i := range rows {
		row := Row{Key: fmt.Sprintf("%04d", i), Version: uint64(i)}
		if i < 5 {
			row.Value = make([]byte, MaxRowBytes-len(row.Key))
		}
		m.SetRow(row, 1)
	}
	forked := NewMap()
	forked.SetChanges(m.Dropping(func(r Row) bool { return r.Version >= 3 }).EncodeChanges(), 1)
	deleted := flushed(t, m)
	deleted.DeleteRow("0007", 2)
	for _, c := range []struct {
		name string
		*Map
		rows int
	}{
		{"in the overlay", m, rows},
		{"in a table", flushed(t, m), rows},
		{"under a tombstone", flushed(t, deleted), rows - 1},
		{"after some are dropped", flushed(t, m.Dropping(func(r Row) bool { return r.Version < 10 })), rows - 10},
		{"in a fork that keeps some", forked, 3},
	} {
		var names []string
		for _, prefix := range []string{"", rowPrefix} {
			for ref, err := range c.Scan(prefix, "") {
				names = append(names, fmt.Sprint(ref.Name, err))
			}
		}
		_, isRef, _ := c.Get(rowPrefix + "0020")
		if got := countRows(t, c.Map); got != c.rows || len(names) != 1 || isRef {
			t.Errorf("%s there are %d rows and the refs %.3q, and a row is a ref: %v; want %d and one ref", c.name, got, names, isRef, c.rows)
		}
	}
}
