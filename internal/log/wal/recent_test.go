package wal

import (
	"encoding/binary"
	"testing"

	"kedge.dev/kedge/internal/git"
)

func TestDefaultTipsHaveANearAncestorAtEveryAge(t *testing.T) {
	const moves = 20_000
	var r Recent
	for n := range uint64(moves) {
		var id git.ID
		binary.BigEndian.PutUint64(id.Head()[:], n)
		r.addTip(id)
	}
	if len(r.DefaultTips) > denseTips+6*tipsPerDoubling {
		t.Errorf("%d values are kept", len(r.DefaultTips))
	}
	next := uint64(0)
	for _, id := range r.DefaultTips {
		n := binary.BigEndian.Uint64(id.Head()[:])
		gap, age := n-next, moves-next
		if gap > age/tipsPerDoubling || (gap > 0 && moves-n < denseTips) {
			t.Errorf("%d values in a row are missing at the age of %d", gap, age)
		}
		next = n + 1
	}
	if next != moves {
		t.Errorf("the last value is %d", next-1)
	}
}
