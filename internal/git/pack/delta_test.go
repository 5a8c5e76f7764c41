package pack

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func roundTrip(t *testing.T, base, target []byte) int {
	t.Helper()
	delta, got := Delta(base, target), make([]byte, len(target))
	if err := ApplyDelta(got, base, delta); err != nil || !bytes.Equal(got, target) {
		t.Fatalf("delta %.100x does not give the target: %v", delta, err)
	}
	return len(delta)
}

func TestDeltaFindsMovedAndEditedRegions(t *testing.T) {
	base := make([]byte, 300_000)
	rand.NewChaCha8([32]byte{}).Read(base)
	target := slices.Concat(base[200_001:], []byte("new"), base[7:100_000], base[100_100:200_000])
	if size := roundTrip(t, base, target); size > 100 {
		t.Errorf("the delta has %d bytes", size)
	}
}

func FuzzDelta(f *testing.F) {
	text := []byte("a base that is long enough to have a few blocks of sixteen bytes")
	f.Add(text, slices.Concat(text[30:], text[:30]))
	f.Add(text, Delta(text, text[5:]))
	f.Fuzz(func(t *testing.T, base, other []byte) {
		if len(other) > 0 {
			roundTrip(t, base, other)
		}
		if _, size, err := DeltaSizes(other); err == nil && size < 1<<20 {
			_ = ApplyDelta(make([]byte, size), base, other)
		}
	})
}
