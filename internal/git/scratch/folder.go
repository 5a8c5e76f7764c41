package scratch

import (
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/guard"
)

// A Folder counts the temporary files in a directory, for whoever shares its disk with them.
// Whatever changes that disk for a request does so through [Folder.Do] or [Folder.Clean].
type Folder struct {
	dir       string
	makeRoom  func()
	isStalled func() bool
	bytes     atomic.Int64
	// left counts the calls that nobody waits for, and that have yet to end.
	left atomic.Int64
	// cleaning lets one of them clean up at a time, since each system call takes a thread.
	cleaning sync.Mutex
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

// FolderOf returns nil for a directory that nobody watches. Calls then wait for its disk however long that takes.
func FolderOf(dir string) *Folder {
	found, _ := folders.Load(dir)
	f, _ := found.(*Folder)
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

// IsStalled stays true until the calls that were left have ended, so that none of them lands after a later one.
func (f *Folder) IsStalled() bool { return f != nil && (f.left.Load() > 0 || f.isStalled()) }

// Do makes system calls, unless the disk is stalled. If it stalls first, they are left to end by themselves, and undo follows them
// unless it is nil. Either way it returns [ErrStalled], and the caller must then use nothing that call sets.
func (f *Folder) Do(call func() error, undo func()) error {
	if f == nil {
		return call()
	}
	if f.IsStalled() {
		return ErrStalled
	}
	return f.await(call, undo)
}

// Clean is Do for calls that give room back. While the disk is stalled, they are made later.
func (f *Folder) Clean(call func()) {
	run := func() error {
		call()
		return nil
	}
	switch {
	case f == nil:
		call()
	case f.IsStalled():
		f.left.Add(1)
		go func() {
			defer f.left.Add(-1)
			f.cleaning.Lock()
			defer f.cleaning.Unlock()
			_ = guard.Run(run)
		}()
	default:
		_ = f.await(run, nil)
	}
}

func (f *Folder) await(call func() error, undo func()) error {
	ended, left := make(chan error), make(chan struct{})
	go func() {
		select {
		case ended <- guard.Run(call):
		case <-left:
			if undo != nil {
				undo()
			}
			f.left.Add(-1)
		}
	}()
	for {
		select {
		case err := <-ended:
			return err
		case <-time.After(stallPoll):
		}
		if f.isStalled() {
			f.left.Add(1)
			close(left)
			return ErrStalled
		}
	}
}
