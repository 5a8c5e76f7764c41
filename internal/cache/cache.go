// Package cache keeps blocks of stored files on a local disk. It reads nothing from anywhere else:
// package blocks fills it. Start reading at [File].
//
// Each stored file is one sparse local file, mapped into memory, with whichever of its blocks have been
// put there. When they or the scratch files beside them need room (room.go), blocks are evicted one by one (tier.go).
// What the disk refuses goes to a small tier in memory, so a full, broken or stalled disk only costs time.
//
// The disk is disposable. Nothing is synced and there is no record of what is there: a block that an earlier
// run left is used if it matches its hash, or the checksum of bytes that did (checksums.go). An idle cache runs no goroutine.
package cache

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
)

// defaultMemoryBytes is the size of the tier in memory, unless [Cache.Share] says otherwise.
const defaultMemoryBytes = 128 << 20

var (
	// ErrFull means that there is no room for a block, even with all others evicted that may be.
	ErrFull = errors.New("cache is full")
	// ErrClosed means that Close has been called.
	ErrClosed = errors.New("cache is closed")
)

// A Cache is a folder of files. It is safe for concurrent use.
type Cache struct {
	folder       *folder
	checksums    checksums
	keepFile     keepFile
	probe        probe
	disk, memory tier
	temp         *scratch.Folder
	// freeBytes is the folder's, except in tests.
	freeBytes func() int64
	// limitBytes and limitFiles are the operator's bounds.
	limitBytes, limitFiles int64
	openFiles              atomic.Int64
	// now counts the calls of Tick.
	now    atomic.Uint32
	closed atomic.Bool
	// heldBytes is the blocks that [File.Hold] keeps.
	heldBytes atomic.Int64
	// trailerBytes is that of all the open files.
	trailerBytes atomic.Int64

	// mu is never held across a system call. A File's lock comes before it.
	mu        sync.Mutex
	files     map[name]*File
	leftovers map[name]leftover
	keeps     map[name][]*keep
	// heirs are the files that have taken a leftover, which they may not have opened yet.
	heirs map[*File]bool
	// overflowed has the blocks that did so in this tick, and in the last.
	overflowed [2][]*slot
}

// Open takes sole use of dir, creating it if need be. Its blocks will take at most
// limitBytes, unless that is zero, and never all of the disk. See [Cache.Capacity].
func Open(dir string, limitBytes int64) (*Cache, error) {
	if limitBytes == 0 {
		limitBytes = math.MaxInt64
	}
	folder, found, err := openFolder(dir)
	if err != nil {
		return nil, fmt.Errorf("open cache: %w", err)
	}
	c := &Cache{folder: folder, freeBytes: folder.freeBytes, files: map[name]*File{}, keeps: map[name][]*keep{}, heirs: map[*File]bool{}}
	c.checksums.path = filepath.Join(folder.filesDir, checksumsFile)
	c.checksums.slots = uint64(min(limitBytes/bytesPerSlot+1, maxSlots))
	c.limitBytes, c.limitFiles = limitBytes, maxOpenFiles
	c.temp = scratch.Watch(folder.tempDir, c.fit, c.probe.isStalled)
	c.checksums.disk = c.temp
	for _, l := range found {
		c.disk.add(l.usedBytes)
	}
	c.fileLeftoversLocked(found)
	c.inheritKeeps()
	c.tidy()
	c.Share(defaultMemoryBytes, func() int64 { return 0 })
	return c, nil
}

// Share keeps the cache to its part of a server, and must come before any other use. OthersBytes
// returns how much of the capacity is for other files just now. It is asked before each write to a scratch file.
func (c *Cache) Share(memoryBytes int64, othersBytes func() int64) {
	c.memory.limitBytes.Store(memoryBytes)
	c.disk.othersBytes = othersBytes
	c.fit()
}

// Close gives up the folder, leaving every file in it for the next run. Files
// stay mapped until they are released.
func (c *Cache) Close() error {
	c.completeKeptTrailers()
	c.saveKeeps()
	c.closed.Store(true)
	c.temp.Close()
	c.expire(math.MaxUint32)
	c.checksums.tick(checksumTicks)
	return c.folder.close()
}

// TempDir returns a folder for scratch files, which Open empties. Call it for each
// use: it restores a folder that was wiped.
func (c *Cache) TempDir() string {
	_ = c.temp.Do(c.folder.prepare, nil) // The caller meets the same error on creating a file.
	return c.folder.tempDir
}

// File returns the file for some linked bytes, which are cut into blocks of blockBytes. It
// does no I/O, and needs no sums. The caller must Release it.
func (c *Cache) File(link bucket.Link, blockBytes int64) (*File, error) {
	n := nameOf(link.Key, link.Offset)
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.files[n]
	switch {
	case c.closed.Load():
		return nil, ErrClosed
	case f == nil:
		f = &File{cache: c, name: n, key: link.Key, layout: layout{link.Size, blockBytes}, leftover: c.leftovers[n]}
		if f.leftover.path != "" {
			f.inherited = true
			c.heirs[f] = true
		}
		f.blocks = make([]block, (link.Size-1)/blockBytes+1)
		delete(c.leftovers, n)
		c.files[n] = f
	case f.size != link.Size || f.blockBytes != blockBytes:
		return nil, fmt.Errorf("two links to %s: %w", link.Name(), bucket.ErrMismatch)
	}
	f.refs++
	return f, nil
}

// Tick tells the cache that about a second has passed. It reports whether any file is open.
func (c *Cache) Tick() (inUse bool) {
	inUse = c.expire(c.now.Add(1))
	c.drainOverflow()
	c.checksums.tick(1)
	c.completeKeptTrailers()
	c.saveKeeps()
	c.fit()
	return inUse
}

// expire drops the references that [File.Linger] took, and reports whether any file was open.
func (c *Cache) expire(now uint32) (inUse bool) {
	c.mu.Lock()
	inUse = len(c.files) > 0
	expired := slices.DeleteFunc(slices.Collect(maps.Values(c.files)), func(f *File) bool { return f.lingers == 0 || f.lingers > now })
	for _, f := range expired {
		f.lingers = 0
	}
	c.mu.Unlock()
	for _, f := range expired {
		f.Release()
	}
	return inUse
}

// reserveDisk takes room on the disk, from an earlier run's files before this run's.
func (c *Cache) reserveDisk(bytes int64) bool {
	for !c.disk.fits(bytes) && (c.removeLeftover() || c.openHeir()) {
	}
	return c.disk.reserve(bytes)
}

// openHeir reports whether there was one. Nothing can be evicted from it until it is open.
func (c *Cache) openHeir() bool {
	var f *File
	c.mu.Lock()
	for f = range c.heirs {
		delete(c.heirs, f)
		f.refs++
		break
	}
	c.mu.Unlock()
	if f != nil {
		f.takeOver()
		f.Release()
	}
	return f != nil
}

// discard closes a file of this run, and removes it.
func (c *Cache) discard(disk *os.File) {
	c.temp.Clean(func() {
		_ = disk.Close()
		c.unlink(disk.Name())
	})
}

// unlink removes a file of this run. If the disk refuses, Prune tries again.
func (c *Cache) unlink(path string) {
	if c.closed.Load() {
		return
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.leftovers[name(path)] = leftover{path: path}
	}
}

// Prune removes the files of an earlier run that this one has not used.
func (c *Cache) Prune() {
	for c.removeLeftover() {
	}
}

func (c *Cache) removeLeftover() bool {
	var l leftover
	c.mu.Lock()
	for n := range c.leftovers {
		if c.keepsLocked(c.leftovers[n]) {
			continue
		}
		l = c.leftovers[n]
		delete(c.leftovers, n)
		break
	}
	c.mu.Unlock()
	if l.path == "" || c.closed.Load() {
		return false
	}
	c.temp.Clean(func() { _ = os.Remove(l.path) }) // If the disk refuses, the next run tries again.
	c.disk.add(-l.usedBytes)
	c.tidy()
	return true
}
