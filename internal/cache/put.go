package cache

import (
	"cmp"
	"context"
	"fmt"

	"kedge.dev/kedge/internal/bucket"
)

// Put stores bytes that this server made, and from which it made link. The
// caller must Release the file.
//
// It supersedes a download rather than wait for one, whose source might be
// waiting for these very bytes.
func (c *Cache) Put(link bucket.Link, data []byte) (*File, error) {
	if int64(len(data)) != link.Size {
		return nil, fmt.Errorf("cache %s: %d bytes for a link to %d", link.Name(), len(data), link.Size)
	}
	c.mu.Lock()
	f, err := c.findLocked(link)
	if err != nil {
		c.mu.Unlock()
		return nil, err
	}
	missing := f == nil || f.filling
	if missing {
		f = c.newFileLocked(link)
	}
	f.refs++
	c.mu.Unlock()

	if missing {
		f.finishFilling(f.fillWith(data))
	}
	return f.wait(context.Background())
}

func (f *File) fillWith(data []byte) error {
	if err := f.prepare(); err != nil {
		return err
	}
	disk, err := f.open()
	if err != nil {
		return err
	}
	if err := cmp.Or(f.write(disk, data, 0), disk.Close()); err != nil {
		return err
	}
	for _, ready := range f.chunkReady {
		close(ready)
	}
	return nil
}
