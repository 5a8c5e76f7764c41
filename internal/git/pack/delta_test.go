package pack

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
)

func roundTrip(t *testing.T, base, target []byte) int {
	t.Helper()
	delta, got := Delta(base, target), make([]byte, len(target))
	if err := ApplyDelta(got, base, delta); err != nil || !bytes.Equal(got, target) {
		t.Fatalf("delta %.100x does not give the target: %v", delta, err)
	}
	checkPatcher(t, base, delta, target, nil)
	return len(delta)
}

// checkPatcher gives one a delta in small parts, and compares the outcome with that of ApplyDelta.
func checkPatcher(t *testing.T, base, delta, want []byte, wantErr error) {
	t.Helper()
	var got bytes.Buffer
	p := &Patcher{
		BaseSize: int64(len(base)), Begin: func(int64) (io.Writer, error) { return &got, nil },
		CopyBase: func(w io.Writer, offset, length int64) error {
			_, err := w.Write(base[offset : offset+length])
			return err
		},
	}
	_, err := io.Copy(p, iotest.OneByteReader(bytes.NewReader(delta)))
	if err == nil {
		err = p.Close()
	}
	if !errors.Is(err, wantErr) || (err == nil && !bytes.Equal(got.Bytes(), want)) {
		t.Fatalf("delta %.100x as a stream gives %d bytes, %v; want the %d of the target, %v", delta, got.Len(), err, len(want), wantErr)
	}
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
	long := Delta(text, slices.Concat(make([]byte, 300), text, make([]byte, 200)))
	for _, end := range []int{3, 130, 131, 310, len(long) - 1, len(long)} {
		f.Add(text, long[:end])
	}
	f.Add(text[1:], long)
	f.Add(text, append(slices.Clip(long), 1, 'x'))
	f.Fuzz(func(t *testing.T, base, other []byte) {
		if len(other) > 0 {
			roundTrip(t, base, other)
		}
		if _, size, err := DeltaSizes(other); err == nil && size < 1<<20 {
			result := make([]byte, size)
			checkPatcher(t, base, other, result, ApplyDelta(result, base, other))
		}
	})
}
