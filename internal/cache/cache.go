// Package cache keeps linked bytes on a local disk and maps them into memory. Start
// reading at [Cache.Get].
//
// The disk is disposable. Nothing is synced and there is no record of what is complete: a
// file found on disk is only a source of chunks, each of which is used if it matches the
// link and fetched if it does not. That one rule resumes a download after a failure or a
// kill, reuses the files of an earlier run, and repairs a corrupt file.
//
// Files are reference-counted, and are removed with their last reference. An unused file,
// such as an unfinished download or one from an earlier run, stays until its space is
// needed or Prune is called. An idle cache runs no goroutine.
package cache

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"runtime/debug"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/bucket"
)

var (
	// ErrFull means that a file fits neither the limit nor the disk, even with
	// the unused files removed.
	ErrFull = errors.New("cache is full")
	// ErrClosed means that Close has been called.
	ErrClosed = errors.New("cache is closed")
)

// A Cache is a folder of files. It is safe for concurrent use.
type Cache struct {
	folder     *folder
	limitBytes int64
	budget     budget
	filling    sync.WaitGroup
	closing    context.Context
	close      context.CancelCauseFunc

	// evicting makes one who needs room wait for removals that are under way.
	evicting sync.Mutex

	// mu is never held across a system call.
	mu sync.Mutex
	// No name is in both files and unused.
	files     map[name]*File
	unused    map[name]*space
	usedBytes int64
}

// Open takes sole use of dir, creating it if need be. Its files will total at
// most limitBytes, temporary ones aside. Zero means no limit.
func Open(dir string, limitBytes int64) (*Cache, error) {
	if limitBytes == 0 {
		limitBytes = math.MaxInt64
	}
	folder, found, err := openFolder(dir)
	if err != nil {
		return nil, fmt.Errorf("open cache: %w", err)
	}
	c := &Cache{folder: folder, limitBytes: limitBytes, files: map[name]*File{}, unused: map[name]*space{}}
	c.closing, c.close = context.WithCancelCause(context.Background())
	for _, s := range found {
		c.usedBytes += s.sizeBytes
		c.addUnusedLocked(s)
	}
	c.evict(0)
	return c, nil
}

// Close stops downloads and gives up the folder, leaving every file in it for
// the next run. Files stay mapped until they are released.
func (c *Cache) Close() error {
	c.mu.Lock()
	c.close(ErrClosed)
	c.mu.Unlock()
	c.filling.Wait()
	return c.folder.close()
}

// Usage returns the bytes on disk, counting a download as if it were complete.
func (c *Cache) Usage() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.usedBytes
}

// TempDir returns a folder for scratch files, which Open empties. Call it for each
// use: it restores a folder that was wiped.
func (c *Cache) TempDir() string {
	_ = c.folder.prepare() // The caller meets the same error on creating a file.
	return c.folder.tempDir
}

// Chunk returns chunk i of the link with the given key and offset, for a peer,
// who must check it. If the file is being downloaded, Chunk waits for that
// chunk; it never starts or prolongs a download. Data is valid until release.
func (c *Cache) Chunk(ctx context.Context, key string, offset int64, i int) (data []byte, release func(), ok bool) {
	c.mu.Lock()
	f := c.files[nameOf(key, offset)]
	if f == nil || i < 0 || i >= len(f.chunkReady) {
		c.mu.Unlock()
		return nil, nil, false
	}
	f.refs++
	c.mu.Unlock()

	select {
	case <-f.chunkReady[i]:
	case <-f.filled:
	case <-ctx.Done():
	}
	start, end := f.link.Chunk(i)
	if !isClosed(f.chunkReady[i]) || !isBacked(f.data[end-1:end]) {
		f.Release()
		return nil, nil, false
	}
	return f.data[start:end:end], f.Release, true
}

// isBacked reports whether mapped bytes can be read. Past the end of a file that
// has been cut short they cannot, and trying would end the process.
func isBacked(data []byte) bool {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	crc32.ChecksumIEEE(data)
	return true
}

// findLocked returns the file that stands for link, or nil.
func (c *Cache) findLocked(link bucket.Link) (*File, error) {
	if err := context.Cause(c.closing); err != nil {
		return nil, err
	}
	if !link.Valid() {
		return nil, fmt.Errorf("malformed link to %q", link.Key)
	}
	f := c.files[nameOf(link.Key, link.Offset)]
	if f != nil && (f.link.Size != link.Size || !slices.Equal(f.link.Sums, link.Sums)) {
		return nil, fmt.Errorf("two links to %s: %w", link.Name(), bucket.ErrMismatch)
	}
	return f, nil
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
