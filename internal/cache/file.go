package cache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/bucket"
)

// maxWriteBytes bounds one write. On a virtual machine whose memory has been
// idle, writing whole chunks takes about twice as long.
const maxWriteBytes = 256 << 10

// A File is the bytes of one link, mapped read-only.
type File struct {
	cache *Cache
	link  bucket.Link
	name  name
	space *space
	// data is set before the first of chunkReady is closed.
	data       []byte
	chunkReady []chan struct{}
	// filled is closed once filling has ended, and err says how.
	filled chan struct{}
	err    error
	// writing lets writers sleep here, rather than spin on the kernel's lock for
	// the file, which admits one at a time anyway.
	writing   sync.Mutex
	repairing singleflight.Group

	// These are guarded by cache.mu.
	filling bool
	refs    int // everyone who may touch data, waiters and the filler included
	waiters int // callers who want the filling to go on; it never rises from zero
	abandon context.CancelFunc
}

// Bytes returns the content, which is valid until the caller's Release. It was
// right when it was written or found, but the disk may have changed it since.
func (f *File) Bytes() []byte { return f.data }

// Copy returns a copy of the content from an offset on, unless the disk fails.
func (f *File) Copy(offset int64) ([]byte, bool) {
	if !isBacked(f.data[offset:]) {
		return nil, false
	}
	return slices.Clone(f.data[offset:]), true
}

// Retain adds a reference. The caller must already have one.
func (f *File) Retain() {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if f.refs <= 0 {
		panic("cache: Retain of a released file")
	}
	f.refs++
}

// Release drops a reference. The last one unmaps the file and removes it.
func (f *File) Release() {
	c := f.cache
	c.mu.Lock()
	f.refs--
	refs := f.refs
	if refs == 0 && c.files[f.name] == f {
		delete(c.files, f.name)
	}
	c.mu.Unlock()
	if refs < 0 {
		panic("cache: Release of a released file")
	}
	if refs > 0 {
		return
	}
	if f.data != nil {
		_ = syscall.Munmap(f.data) // Only a range that is not mapped can fail.
	}
	c.vacate(f.space)
}

// Discard reports that the file is corrupt. The next Get returns another File,
// for which it checks every chunk and fetches the bad ones, or all of them if
// this File has been released by then. Its users keep their mapping and must
// still call Release.
func (f *File) Discard() {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	f.cache.retireLocked(f)
}

// retireLocked marks f's space as unused, for the next download to repair.
func (c *Cache) retireLocked(f *File) {
	if c.files[f.name] == f {
		delete(c.files, f.name)
		c.addUnusedLocked(f.space)
	}
}

// newFileLocked returns a file with one waiter and one reference. The caller must fill it,
// and call finishFilling.
func (c *Cache) newFileLocked(link bucket.Link) *File {
	f := &File{
		cache: c, link: link, name: nameOf(link.Key, link.Offset),
		chunkReady: make([]chan struct{}, len(link.Sums)), filled: make(chan struct{}),
		filling: true, refs: 1, waiters: 1,
	}
	for i := range f.chunkReady {
		f.chunkReady[i] = make(chan struct{})
	}
	f.space = c.occupyLocked(f.name)
	c.files[f.name] = f
	c.filling.Add(1)
	return f
}

// prepare makes room for f and sees that its folder exists.
func (f *File) prepare() error {
	if err := f.cache.reserve(f.space, f.link.Size); err != nil {
		return err
	}
	return f.cache.withRoom(f.cache.folder.prepare)
}

// open opens f on disk, empty or as it was left, and maps its whole length.
// Writes go through the descriptor: through the mapping, a full disk would be
// a SIGBUS rather than an error.
func (f *File) open() (disk *os.File, err error) {
	err = f.cache.withRoom(func() (err error) {
		disk, err = os.OpenFile(f.space.path, os.O_RDWR|os.O_CREATE, 0o600)
		return err
	})
	if err != nil {
		return nil, err
	}
	f.data, err = syscall.Mmap(int(disk.Fd()), 0, int(f.link.Size), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), disk.Close())
	}
	return disk, nil
}

func (f *File) write(disk *os.File, data []byte, offset int64) error {
	return f.cache.withRoom(func() error {
		f.writing.Lock()
		defer f.writing.Unlock()
		w := io.NewOffsetWriter(disk, offset)
		for piece := range slices.Chunk(data, maxWriteBytes) {
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	})
}

// finishFilling ends the filling and drops the filler's reference.
func (f *File) finishFilling(err error) {
	c := f.cache
	c.mu.Lock()
	f.filling = false
	if err != nil {
		f.err = fmt.Errorf("cache %s: %w", f.link.Name(), err)
	}
	if err != nil || f.waiters == 0 {
		for _, ready := range f.chunkReady {
			f.space.keep = f.space.keep || isClosed(ready)
		}
		c.retireLocked(f)
	} else {
		f.space.keep = false
	}
	c.mu.Unlock()
	f.Release()
	close(f.filled)
	c.filling.Done()
}

// wait returns f once it is filled. The caller is one of its waiters and has a reference,
// which it keeps only if wait succeeds.
func (f *File) wait(ctx context.Context) (*File, error) {
	select {
	case <-f.filled:
	case <-ctx.Done():
		if f.stopWaiting() {
			f.Release()
			return nil, context.Cause(ctx)
		}
		<-f.filled
	}
	if f.err != nil {
		f.Release()
		return nil, f.err
	}
	return f, nil
}

// stopWaiting reports false if it is too late, because the filling has ended.
func (f *File) stopWaiting() bool {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if !f.filling {
		return false
	}
	f.waiters--
	if f.waiters == 0 {
		f.abandon()
	}
	return true
}
