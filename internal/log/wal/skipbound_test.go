package wal

import (
	"slices"
	"testing"
)

func TestNoSkipsTakeAnIndexBeyondExactPositions(t *testing.T) {
	for _, together := range []int{1, 5, 40, 1 << 16} {
		var ix Index
		skips, _ := NewRecord(0, slices.Repeat([]Proposal{newProposal(&Entry{Skip: &Skip{By: MaxSkip}}, []byte{0})}, together))
		for range 40 {
			ix.Append(skips)
		}
		if want := Position(15/together*together) * (MaxSkip + 1); ix.Position != want {
			t.Errorf("records of %d skips reach position %d, want %d", together, ix.Position, want)
		}
		ix.Position = MaxSkippedTo
		if plain, _ := NewRecord(0, []Proposal{{Bytes: []byte{0}}}); !ix.Append(plain) {
			t.Error("a log that can skip no further takes no other entry")
		}
	}
}
