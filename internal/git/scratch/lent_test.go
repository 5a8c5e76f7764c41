package scratch

import (
	"bytes"
	"testing"
)

func TestSpoolsBorrowHeapWhileItLasts(t *testing.T) {
	LendHeap(LentBytes)
	defer LendHeap(0)
	content := bytes.Repeat([]byte("0123456"), LentBytes)
	// fill reports whether the spool has had to make a file.
	fill := func(space *Space, size int) bool {
		t.Cleanup(space.Close)
		spool := space.Spool()
		for _, part := range [][]byte{content[:9], content[9 : HeapBytes+9], content[HeapBytes+9 : size]} {
			if _, err := spool.Write(part); err != nil {
				t.Fatal(err)
			}
		}
		if got, err := spool.Finish(); err != nil || !bytes.Equal(got, content[:size]) {
			t.Errorf("Finish returned %d bytes, %v; want the %d that were written", len(got), err, size)
		}
		return spool.file != nil
	}
	borrowing := func() *Space { return NewSpace(t.TempDir(), 2*LentBytes).Borrowing() }
	if !fill(NewSpace(t.TempDir(), 2*LentBytes), LentBytes) {
		t.Error("a space that may not borrow has done so")
	}
	if !fill(borrowing(), LentBytes+1) {
		t.Error("a spool has borrowed more than LentBytes")
	}
	first := borrowing()
	if fill(first, LentBytes) {
		t.Error("a spool has made a file, though the last borrower has moved to one")
	}
	if !fill(borrowing(), LentBytes) {
		t.Error("two spools have borrowed the same budget")
	}
	first.Close()
	if fill(borrowing(), LentBytes) {
		t.Error("a spool has made a file, though the last borrower has been closed")
	}
}
