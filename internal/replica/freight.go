package replica

import (
	"bufio"
	"context"
	"io"
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/chance"
	"kedge.dev/kedge/internal/clock"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/wal"
)

const (
	// maxAssemblyPause spreads the work of copies that share a machine or a disk,
	// since all hear of a pack at the same moment.
	maxAssemblyPause   = 400 * time.Millisecond
	assemblyPieceBytes = 256 << 10
)

// assembler returns a way to get a freight pack without downloading it. Its blobs
// are most of what is ever pushed, and a warm copy has them already, in the packs
// that it replaces. Only its index is read from the bucket. A chunk that does not
// come out as the link says is downloaded like any other.
func (c *Copy) assembler() cache.Fetch {
	var (
		once sync.Once
		tail []byte
	)
	return func(ctx context.Context, link bucket.Link, i int, dst cache.Sink) error {
		if c.packWaiters.Load() == 0 {
			clock.Sleep(ctx, chance.Below(maxAssemblyPause))
		}
		once.Do(func() { tail = c.readTail(ctx, link) })
		if c.assemble(link, i, tail, dst) != nil {
			return c.fetchChunk(ctx, link, i, dst)
		}
		return nil
	}
}

// readTail returns the end of a freight pack, unchecked, or nothing.
func (c *Copy) readTail(ctx context.Context, link bucket.Link) []byte {
	ctx, cancel := context.WithTimeout(ctx, waitedTimeout)
	defer cancel()
	size := min(pack.TailBytes(int(link.Size/wal.MinFreightBlobBytes)), link.Size, bucket.ChunkBytes)
	tail := make([]byte, size)
	if c.copies.config.Bucket.ReadAt(ctx, link.Key, tail, link.Offset+link.Size-size) != nil {
		return nil
	}
	return tail
}

func (c *Copy) assemble(link bucket.Link, i int, tail []byte, dst cache.Sink) error {
	c.mu.Lock()
	if c.view == nil {
		c.mu.Unlock()
		return pack.ErrNoParts
	}
	s := c.snapshot()
	c.mu.Unlock()
	defer s.Release()
	whole, err := pack.Assemble(link.Size, tail, s.view.all)
	if err != nil {
		return err
	}
	start, end := link.Chunk(i)
	if err := dst.Stream(bufio.NewReaderSize(io.NewSectionReader(whole, start, end-start), assemblyPieceBytes)); err != nil {
		return err
	}
	c.copies.metrics.assembled.Add(float64(end - start))
	return nil
}
