package scratch

import (
	"sync"
	"sync/atomic"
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
// each write to a file there, when [Folder.Bytes] counts that write already. No file is made there while isStalled.
func Watch(dir string, makeRoom func(), isStalled func() bool) *Folder {
	f := &Folder{dir: dir, makeRoom: makeRoom, isStalled: isStalled}
	folders.Store(dir, f)
	return f
}

// Bytes returns what the files take.
func (f *Folder) Bytes() int64 { return f.bytes.Load() }

// Close ends the watch for new files.
func (f *Folder) Close() { folders.CompareAndDelete(f.dir, f) }

// add does nothing for a directory that nobody watches.
func (f *Folder) add(bytes int64) {
	if f == nil {
		return
	}
	f.bytes.Add(bytes)
	if bytes > 0 {
		f.makeRoom()
	}
}
