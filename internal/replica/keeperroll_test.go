package replica_test

import (
	"slices"
	"testing"
)

// Each wave returns as the next one goes, and can read no pack until the one after that does.
func TestRequestsBorrowThroughoutARestartOfAllWithEmptyDisks(t *testing.T) {
	const servers, wave = 30, 3
	inMesh(t, servers, nil, func(t *testing.T, m *mesh) {
		var (
			away []*node
			held []func()
		)
		for leaving := range slices.Chunk(m.nodes, wave) {
			for _, n := range leaving {
				m.change(func() { n.isGone = true })
				n.set.Close()
			}
			for _, letGo := range held {
				letGo()
			}
			asker, _ := m.asker()
			asker.borrow(m.old[0]) // It opens the pack.
			reads, first := asker.count(packReads), leaving[0].number
			asker.borrow(m.old[60+6*first])
			if keepers := m.keepers(); reads.Load() > 0 || len(keepers) == 0 {
				t.Errorf("after %d restarts a request made %d reads, and there are %d keepers", first, reads.Load(), len(keepers))
			}
			held = nil
			for _, n := range away {
				n.start()
				held = append(held, n.holdBack(packReads))
				m.change(func() { n.isGone, n.isKeeper = false, false })
			}
			away = leaving
			m.pass(6)
		}
	})
}
