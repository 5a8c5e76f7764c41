package scratch

import (
	"os"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
)

// A pipe that nobody reads stands for the file.
func TestWriteThatMeetsAStallEnds(t *testing.T) {
	unread, file, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	defer unread.Close()
	space, ended := NewSpace(t.TempDir(), 1<<30), make(chan error, 1)
	space.folder = &Folder{makeRoom: func() {}, isStalled: func() bool { return true }}
	go func() { ended <- space.write(file, make([]byte, 4*HeapBytes), new(int64)) }()
	hangs := false
	select {
	case <-ended:
	case <-time.After(time.Second):
		hangs = true
	}
	knownbug.ShowsIf(t, "push-hangs-on-a-stalled-disk", hangs, "the write has not ended")
}
