package refs

import (
	"fmt"
	"testing"
)

// churn checkpoints m after each round of creating branches and deleting the
// last round's, all but one in survive. It returns the bytes written and the
// most tables that there were.
func churn(t fataler, m *Map, rounds, created, survive int) (_ *Map, writtenBytes, maxTables int) {
	name := func(round, i int) string { return fmt.Sprintf("refs/heads/agent/%d/task-%d", i, round) }
	for round := range rounds {
		m = m.Clone()
		for i := range created {
			m.Set(makeRef(name(round, i), i), 1)
			if i%survive != survive-1 {
				m.Delete(name(round-1, i), 1)
			}
		}
		data, tables := flush(t, m)
		m, writtenBytes, maxTables = NewMap(tables...), writtenBytes+len(data), max(maxTables, len(tables))
	}
	return m, writtenBytes, maxTables
}

func TestShortLivedBranchesLeaveNoTrace(t *testing.T) {
	m, _ := branches(10_000)
	m = checkpoint(t, m)
	oldest := m.tables[0]
	m, _, _ = churn(t, m, 200, 100, 101)
	if len(m.tables) != 2 || m.tables[0] != oldest || m.tables[1].Len() != 100 {
		t.Fatalf("%d tables, the newest with %d entries", len(m.tables), m.tables[len(m.tables)-1].Len())
	}
}

func TestTablesGrowGeometrically(t *testing.T) {
	m, writtenBytes, maxTables := churn(t, NewMap(), 200, 250, 1)
	once, _ := flush(t, everything(t, m))
	if maxTables > 4 || writtenBytes > 15*len(once) {
		t.Fatalf("up to %d tables, and %d bytes written for %d", maxTables, writtenBytes, len(once))
	}
}

// everything returns m's refs as one overlay.
func everything(t testing.TB, m *Map) *Map {
	all := NewMap()
	for ref, err := range m.Scan("", "") {
		must(t, err)
		all.Set(ref, 1)
	}
	return all
}

func TestDeletingEverythingLeavesAnEmptyTable(t *testing.T) {
	m, want := branches(5000)
	m = checkpoint(t, m)
	for name := range want {
		m.Delete(name, 2)
	}
	m = checkpoint(t, m)
	if len(m.tables) != 1 || m.tables[0].Len() != 0 {
		t.Fatalf("%d tables, the oldest with %d entries", len(m.tables), m.tables[0].Len())
	}
}
