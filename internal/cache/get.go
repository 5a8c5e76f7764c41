package cache

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
)

// A Fetch gives dst one chunk of a link, from whichever source has it right. It
// must not touch dst after it returns, and is called concurrently.
type Fetch func(ctx context.Context, link bucket.Link, chunk int, dst Sink) error

// Get returns the linked bytes, which the caller must Release.
//
// Concurrent callers share one download, which uses the fetch of the first and
// goes on for as long as any of them waits. If it fails or they all give up, the
// next Get carries on from the chunks that it finished.
func (c *Cache) Get(ctx context.Context, link bucket.Link, fetch Fetch) (*File, error) {
	for {
		f, joined, err := c.join(ctx, link, fetch)
		if err != nil {
			return nil, err
		}
		if joined {
			return f.wait(ctx)
		}
		select {
		case <-f.filled:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// join makes the caller a waiter for link's file, with a reference. It starts a download
// if there is none. It cannot join an abandoned download that is winding down.
func (c *Cache) join(ctx context.Context, link bucket.Link, fetch Fetch) (f *File, joined bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f, err = c.findLocked(link)
	switch {
	case err != nil:
		return nil, false, err
	case f == nil:
		f = c.newFileLocked(link)
		ctx, f.abandon = context.WithCancel(context.WithoutCancel(ctx))
		go f.run(ctx, fetch)
	case f.waiters == 0:
		return f, false, nil
	case f.filling:
		f.waiters++
	}
	f.refs++
	return f, true, nil
}

func (f *File) run(ctx context.Context, fetch Fetch) {
	stop := context.AfterFunc(f.cache.closing, f.abandon)
	err := f.download(ctx, fetch)
	if err != nil {
		err = cmp.Or(context.Cause(f.cache.closing), err)
	}
	stop()
	f.abandon()
	f.finishFilling(err)
}

func (f *File) download(ctx context.Context, fetch Fetch) error {
	if err := f.prepare(); err != nil {
		return err
	}
	disk, err := f.open()
	if err != nil {
		return err
	}
	return cmp.Or(f.fillChunks(ctx, disk, fetch), disk.Close())
}

// fillChunks starts chunks in order, so that a peer who downloads the same file
// from this server can follow close behind.
func (f *File) fillChunks(ctx context.Context, disk *os.File, fetch Fetch) error {
	info, err := disk.Stat()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if f.link.Size <= mediumFileBytes || bucket.IsBackground(ctx) {
		group.SetLimit(routineChunksAtOnce)
	}
	for i := range f.chunkReady {
		giveBack, err := f.cache.budget.take(ctx, f.link.Size)
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer giveBack()
			if _, end := f.link.Chunk(i); end > info.Size() || !f.hasChunk(disk, i) {
				if err := fetch(ctx, f.link, i, &fileSink{file: f, disk: disk, chunk: i, steady: bucket.IsBackground(ctx)}); err != nil {
					return err
				}
			}
			close(f.chunkReady[i])
			return nil
		})
	}
	return group.Wait()
}

// Repair fetches the corrupt chunks and writes them where they were, so
// that the mapping shows them. Concurrent callers share the work.
func (f *File) Repair(ctx context.Context, fetch Fetch) error {
	_, err, _ := f.repairing.Do("", func() (any, error) {
		disk, err := os.OpenFile(f.space.path, os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		return nil, cmp.Or(f.repairChunks(ctx, disk, fetch), disk.Close())
	})
	return err
}

func (f *File) repairChunks(ctx context.Context, disk *os.File, fetch Fetch) error {
	giveBack, err := f.cache.budget.take(ctx, f.link.Size)
	if err != nil {
		return err
	}
	defer giveBack()
	for i := range f.link.Sums {
		if f.hasChunk(disk, i) {
			continue
		}
		// The chunk has readers, so it is checked before any of it is written.
		sink := fileSink{file: f, disk: disk, chunk: i}
		if err := sink.Fill(func(dst []byte) error { return fetch(ctx, f.link, i, SinkInto(dst, f.link, i)) }); err != nil {
			return err
		}
	}
	return nil
}

// hasChunk reports whether chunk i is on the disk already.
func (f *File) hasChunk(disk *os.File, i int) bool {
	start, end := f.link.Chunk(i)
	sum := sha256.New()
	_, err := io.Copy(sum, io.NewSectionReader(disk, start, end-start))
	return err == nil && bucket.Sum(sum.Sum(nil)) == f.link.Sums[i]
}
