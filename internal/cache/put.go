package cache

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"kedge.dev/kedge/internal/bucket"
)

// Put stores bytes that this server made, and from which it made link. The
// caller must Release the file.
func (c *Cache) Put(link bucket.Link, data []byte) (*File, error) {
	return c.insert(link, int64(len(data)), func(f *File) error {
		disk, err := f.open()
		if err != nil {
			return err
		}
		return cmp.Or(f.write(disk, data, 0), disk.Close())
	})
}

// Adopt is Put for a finished file in TempDir, which it moves rather than
// copies. Mappings of that file stay valid. If Adopt fails, path may remain.
func (c *Cache) Adopt(link bucket.Link, path string) (*File, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("cache %s: %w", link.Name(), err)
	}
	f, err := c.insert(link, info.Size(), func(f *File) error {
		if err := c.withRoom(func() error { return os.Rename(path, f.space.path) }); err != nil {
			return err
		}
		disk, err := f.open()
		if err != nil {
			return err
		}
		// If the folder was wiped just now, open made an empty file.
		if opened, err := disk.Stat(); err != nil || !os.SameFile(info, opened) {
			return cmp.Or(err, os.ErrNotExist, disk.Close())
		}
		return disk.Close()
	})
	if err == nil {
		_ = os.Remove(path) // It is still there only if the cache had these bytes.
	}
	return f, err
}

// insert returns link's file if it is complete, and otherwise makes one with
// fill. It supersedes a download rather than wait for one, whose source might be
// waiting for these very bytes.
func (c *Cache) insert(link bucket.Link, sizeBytes int64, fill func(*File) error) (*File, error) {
	if sizeBytes != link.Size {
		return nil, fmt.Errorf("cache %s: %d bytes for a link to %d", link.Name(), sizeBytes, link.Size)
	}
	c.mu.Lock()
	f, err := c.find(link)
	if err != nil {
		c.mu.Unlock()
		return nil, err
	}
	missing := f == nil || f.filling
	if missing {
		f = c.newFile(link)
	}
	f.holders++
	c.mu.Unlock()

	if missing {
		f.settle(f.fillWhole(fill))
	}
	return f.wait(context.Background())
}

func (f *File) fillWhole(fill func(*File) error) error {
	if err := f.prepare(); err != nil {
		return err
	}
	if err := fill(f); err != nil {
		return err
	}
	for _, ready := range f.chunkReady {
		close(ready)
	}
	return nil
}
