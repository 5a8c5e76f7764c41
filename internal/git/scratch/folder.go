package scratch

import (
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/guard"
)

// A Folder counts the temporary files in a directory, for whoever shares its disk with them.
type Folder struct {
	dir       string
	makeRoom  func()
	isStalled func() bool
	bytes     atomic.Int64
}

// folders has each Folder by its directory.
var folders sync.Map

// Watch returns the Folder of a directory, which the caller must Close. MakeRoom is called before
// each write to a file there, when [Folder.Bytes] counts that write already. Nothing waits for a file there while isStalled.
func Watch(dir string, makeRoom func(), isStalled func() bool) *Folder {
	f := &Folder{dir: dir, makeRoom: makeRoom, isStalled: isStalled}
	folders.Store(dir, f)
	return f
}

// Bytes returns what the files take.
func (f *Folder) Bytes() int64 { return f.bytes.Load() }

// Close ends the watch for new files.
func (f *Folder) Close() { folders.CompareAndDelete(f.dir, f) }

// count does nothing for a directory that nobody watches.
func (f *Folder) count(bytes int64) {
	if f != nil {
		f.bytes.Add(bytes)
	}
}

// stallPoll is how often a call that is waiting for the disk asks whether that has stalled.
const stallPoll = 250 * time.Millisecond

// await runs a system call, and gives up with [ErrStalled] if the disk stalls first. The call then ends by itself, and undo follows it.
func (f *Folder) await(call func() error, undo func()) error {
	if f == nil {
		return call()
	}
	ended, left := make(chan error), make(chan struct{})
	go func() {
		select {
		case ended <- guard.Run(call):
		case <-left:
			undo()
		}
	}()
	for !f.isStalled() {
		select {
		case err := <-ended:
			return err
		case <-time.After(stallPoll):
		}
	}
	close(left)
	return ErrStalled
}
