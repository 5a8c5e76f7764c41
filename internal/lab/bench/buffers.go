package bench

import (
	"context"
	"fmt"
	"sync"
)

// maxClones of one kind are downloaded or checked at once. Each holds a whole
// pack in memory. More wait, with the clock running.
const maxClones = 32

// buffers lends memory for packs. It reuses the buffer returned last, so that
// no more pages are touched than the busiest moment needed.
type buffers struct {
	slots chan struct{}

	mu           sync.Mutex
	free         [][]byte
	largestBytes int
}

func newBuffers() *buffers { return &buffers{slots: make(chan struct{}, maxClones)} }

func (b *buffers) with(ctx context.Context, use func(*[]byte) outcome) outcome {
	select {
	case b.slots <- struct{}{}:
		defer func() { <-b.slots }()
	case <-ctx.Done():
		return ended(fmt.Errorf("waiting behind %d other clones: %w", maxClones, ctx.Err()))
	}
	buffer := b.take()
	defer func() { b.put(buffer) }()
	return use(&buffer)
}

func (b *buffers) take() (buffer []byte) {
	b.mu.Lock()
	size := b.largestBytes
	if last := len(b.free) - 1; last >= 0 {
		buffer, b.free = b.free[last], b.free[:last]
	}
	b.mu.Unlock()
	if buffer == nil {
		return make([]byte, 0, size+size/8)
	}
	return buffer
}

func (b *buffers) put(buffer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free, b.largestBytes = append(b.free, buffer[:0]), max(b.largestBytes, len(buffer))
}
