package scratch

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
)

// A pipe of which only a byte is read stands for the file.
func TestWriteThatMeetsAStallEnds(t *testing.T) {
	unread, file, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	defer unread.Close()
	space, ended := NewSpace(t.TempDir(), 1<<30), make(chan error, 1)
	var stalled atomic.Bool
	space.folder = &Folder{makeRoom: func() {}, isStalled: stalled.Load}
	go func() { ended <- space.write(file, make([]byte, 4*HeapBytes), new(int64)) }()
	if _, err := unread.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	stalled.Store(true)
	if err := <-ended; !errors.Is(err, ErrStalled) {
		t.Errorf("the write gives %v; want it to give up", err)
	}
}
