package cache

import (
	"context"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/bucket"
)

// Chunks in flight may hold buffers, and these bound their total. A file may take a
// buffer only while the total stays under the ceiling for its size, so larger
// files, even stalled ones, always leave room for smaller ones.
const (
	smallFileBytes  = 1 << 20
	mediumFileBytes = 128 << 20

	smallCeilingBytes  = 160 << 20
	mediumCeilingBytes = 144 << 20
	largeCeilingBytes  = 128 << 20

	// routineChunksAtOnce bounds each download of a medium file or in the background, so
	// that those do not use all the memory that a cold rebuild may.
	routineChunksAtOnce = 2
)

// A budget hands out buffers for chunks, to the smallest file first, so a cold
// server has a repository's refs long before its packs. Large files take turns
// instead, because a file system serializes the writes to any one file.
type budget struct {
	mu         sync.Mutex
	takenBytes int64
	queue      []*claim // by rank, then by arrival; at most one for each download
}

type claim struct {
	rank, costBytes, ceilingBytes int64
	granted                       chan struct{}
}

func newClaim(fileBytes int64) *claim {
	c := &claim{min(fileBytes, mediumFileBytes+1), bucket.ChunkBytes, largeCeilingBytes, make(chan struct{})}
	if fileBytes <= smallFileBytes {
		c.costBytes, c.ceilingBytes = smallFileBytes, smallCeilingBytes
	} else if fileBytes <= mediumFileBytes {
		c.ceilingBytes = mediumCeilingBytes
	}
	return c
}

// take waits for the right to a buffer for any chunk of a file of the given size.
func (b *budget) take(ctx context.Context, fileBytes int64) (giveBack func(), err error) {
	c := newClaim(fileBytes)
	b.enqueue(c)
	select {
	case <-c.granted:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		b.withdraw(c)
		return nil, context.Cause(ctx)
	}
	return func() { b.withdraw(c) }, nil
}

func (b *budget) enqueue(c *claim) {
	b.mu.Lock()
	defer b.mu.Unlock()
	at := len(b.queue)
	for at > 0 && b.queue[at-1].rank > c.rank {
		at--
	}
	b.queue = slices.Insert(b.queue, at, c)
	b.grantLocked()
}

// withdraw ends a claim, whether or not it was granted.
func (b *budget) withdraw(c *claim) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if isClosed(c.granted) {
		b.takenBytes -= c.costBytes
	} else {
		b.queue = slices.DeleteFunc(b.queue, func(other *claim) bool { return other == c })
	}
	b.grantLocked()
}

func (b *budget) grantLocked() {
	for len(b.queue) > 0 && b.takenBytes+b.queue[0].costBytes <= b.queue[0].ceilingBytes {
		b.takenBytes += b.queue[0].costBytes
		close(b.queue[0].granted)
		b.queue = b.queue[1:]
	}
}
