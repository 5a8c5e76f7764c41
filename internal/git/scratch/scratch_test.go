package scratch

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

func TestSpoolSpills(t *testing.T) {
	dir := t.TempDir()
	space := NewSpace(dir, 8*HeapBytes)
	defer space.Close()
	spool := space.Spool()
	var want []byte
	for i, size := range []int{10, HeapBytes - 10, 1, 2 * HeapBytes, 7} {
		piece := bytes.Repeat([]byte{byte(i)}, size)
		if _, err := spool.Write(piece); err != nil {
			t.Fatal(err)
		}
		want = append(want, piece...)
		if spilled := len(space.files) > 0; spilled != (len(want) > HeapBytes) {
			t.Errorf("at %d bytes, spilled = %v", len(want), spilled)
		}
	}
	if got, err := spool.Finish(); err != nil || !bytes.Equal(got, want) {
		t.Errorf("Finish returned %d bytes, %v; want %d", len(got), err, len(want))
	}
	if names, _ := os.ReadDir(dir); len(names) > 0 {
		t.Errorf("files have names: %v", names)
	}
}

func TestLimitCountsWhatIsInUse(t *testing.T) {
	space := NewSpace(t.TempDir(), 3*HeapBytes)
	defer space.Close()
	_, free, err := space.Map(2 * HeapBytes)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Make[uint16](space, HeapBytes); !errors.Is(err, ErrLimit) {
		t.Errorf("over the limit: %v", err)
	}
	free()
	if got, err := Make[uint16](space, HeapBytes); err != nil || got[HeapBytes-1] != 0 {
		t.Errorf("after freeing: %v", err)
	}
}
