package wal

import (
	"encoding/binary"
	"testing"

	"kedge.dev/kedge/internal/git"
)

func TestTrunkHasANearAncestorAtEveryAge(t *testing.T) {
	const moves = 20_000
	var r Recent
	for n := range uint64(moves) {
		var id git.ID
		binary.BigEndian.PutUint64(id[:], n)
		r.extendTrunk(id)
	}
	if len(r.Trunk) > denseTrunkValues+6*rungsPerDoubling {
		t.Errorf("%d values are kept", len(r.Trunk))
	}
	next := uint64(0)
	for _, id := range r.Trunk {
		n := binary.BigEndian.Uint64(id[:])
		gap, age := n-next, moves-next
		if gap > age/rungsPerDoubling || gap > 0 && moves-n < denseTrunkValues {
			t.Errorf("%d values in a row are missing at the age of %d", gap, age)
		}
		next = n + 1
	}
	if next != moves {
		t.Errorf("the last value is %d", next-1)
	}
}
