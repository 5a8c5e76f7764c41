package cache

import (
	"fmt"
	"math"
	"syscall"
)

const (
	// Of what the disk would have free without the cache, one part in slackShare is left to other programs.
	slackShare = 8
	// maxOpenFiles is half of the mappings that Linux allows a process by default. Go ends a process that has none left.
	maxOpenFiles = 1 << 15
)

// errCrowded means that no further file may be opened.
var errCrowded = fmt.Errorf("%w: too many of its files are open", ErrFull)

// Capacity returns what all the files in the folder may take: the limit, or [Cache.DiskCapacity] if that is less.
func (c *Cache) Capacity() int64 { return c.disk.limitBytes.Load() }

// DiskCapacity returns what they could take with no limit. It falls as other programs fill the disk, and rises again.
func (c *Cache) DiskCapacity() int64 {
	bytes := c.freeBytes() + c.Usage() + c.TempUsage()
	return bytes - bytes/slackShare
}

// freeBytes is ample for a disk that does not say. If that is broken, a write will fail.
func (f *folder) freeBytes() int64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(f.dir, &disk) != nil || disk.Blocks == 0 {
		return math.MaxInt64 / 2
	}
	return int64(min(disk.Bavail*uint64(disk.Bsize), math.MaxInt64/2))
}

// fit looks at the disk, and evicts what no longer has room.
func (c *Cache) fit() {
	c.disk.limitBytes.Store(min(c.limitBytes, c.DiskCapacity()))
	c.reserveDisk(0)
}

// Usage returns the bytes of the blocks on disk.
func (c *Cache) Usage() int64 { return c.disk.used() }

// PinnedUsage returns those of them that cannot be evicted.
func (c *Cache) PinnedUsage() int64 { return c.disk.pinned() }

// TempUsage returns the bytes of the scratch files in [Cache.TempDir].
func (c *Cache) TempUsage() int64 { return c.temp.Bytes() }

// Room returns the most that blocks may take on the disk just now.
func (c *Cache) Room() int64 { return c.disk.roomBytes() }

// Reach returns how much a reader can go to and fro in: the capacity, and what overflows into memory.
func (c *Cache) Reach() int64 { return c.Capacity() + c.memory.roomBytes() }

// Spare returns the room for blocks that nobody needs yet, which may evict nothing.
func (c *Cache) Spare() int64 { return c.Room() - c.Usage() }

// LimitFiles bounds the files that have blocks on the disk, each of which keeps a descriptor. It must come before any other use.
func (c *Cache) LimitFiles(count int64) { c.limitFiles = min(count, maxOpenFiles) }

// IsCrowded reports whether so many files are open that some should be released. At the limit, the blocks of others go to memory.
func (c *Cache) IsCrowded() bool { return c.openFiles.Load() > c.limitFiles*3/4 }
