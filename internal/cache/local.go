package cache

import (
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"kedge.dev/kedge/internal/git/scratch"
)

// These change a File's local file. None waits for a disk that has stalled.

// openLocked creates the local file, or takes over an earlier run's, and maps its whole length.
func (f *File) openLocked() error {
	if f.disk != nil {
		return nil
	}
	c, left := f.cache, f.leftover
	defer func() {
		if f.disk == nil {
			c.openFiles.Add(-1)
		}
	}()
	if c.openFiles.Add(1) > c.limitFiles {
		return errCrowded
	}
	path := left.path
	if path == "" {
		path = c.folder.newPath(f.name) + c.folder.label(f.key)
	}
	var disk *os.File
	err := c.temp.Do(func() (err error) {
		if err = c.folder.prepare(); err == nil {
			disk, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		}
		return err
	}, func() {
		_ = disk.Close() // A nil file only gives an error.
		if left.path == "" {
			c.unlink(path)
		}
	})
	if err != nil {
		return err
	}
	mapped, err := syscall.Mmap(int(disk.Fd()), 0, int(f.size), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		c.discard(disk)
		return os.NewSyscallError("mmap", err)
	}
	f.disk = disk
	f.mapped = mapped
	f.leftover = leftover{}
	var foundBytes int64
	for i := 0; left.path != "" && i < len(f.blocks); i++ {
		if f.Has(i) { // It is in memory.
			f.punchLocked(f.start(i), f.length(i))
		} else if data, err := disk.Seek(f.start(i), unix.SEEK_DATA); err == nil && data < f.start(i)+f.length(i) {
			foundBytes += f.length(i)
			f.enterLocked(i, unchecked)
		}
	}
	c.disk.add(foundBytes - left.usedBytes) // In two steps, another could take the room between them.
	return nil
}

func (f *File) writeBlockLocked(i int, data []byte) error {
	if f.blocks[i].state.Load() != absent {
		data = slices.Clone(data) // A write that is left must not replace the block with the next use of its buffer.
	}
	return f.writeLocked(data, f.start(i))
}

// writeLocked avoids the mapping, through which a full disk would be a SIGBUS rather than an error.
func (f *File) writeLocked(data []byte, offset int64) error {
	return f.cache.temp.Do(func() error {
		_, err := f.disk.WriteAt(data, offset)
		return err
	}, nil)
}

func (f *File) punchLocked(offset, length int64) {
	f.cache.temp.Clean(func() { scratch.PunchHole(f.disk, offset, length) })
}
