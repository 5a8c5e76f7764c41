package bench

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/lab/client"
)

// maxClones of one kind are downloaded or checked at once. Each holds a whole
// pack in memory. More wait, with the clock running.
// Clients that read at a set rate hold theirs for much longer.
const maxClones, maxSlowClones = 32, 256

// buffers lends room for packs. The buffer returned last is lent first, so that
// few pages are ever touched.
type buffers struct {
	slots chan struct{}
	waits atomic.Int64 // how often all were taken

	mu   sync.Mutex
	free [][]byte
}

func newBuffers(count int) *buffers {
	return &buffers{slots: make(chan struct{}, count)}
}

// with calls use with an empty buffer.
func (b *buffers) with(ctx context.Context, use func([]byte) outcome) outcome {
	if len(b.slots) == cap(b.slots) {
		b.waits.Add(1)
	}
	select {
	case b.slots <- struct{}{}:
		defer func() { <-b.slots }()
	case <-ctx.Done():
		return ended(fmt.Errorf("waiting behind %d other clones: %w", cap(b.slots), ctx.Err()))
	}
	buffer, err := b.take()
	if err != nil {
		return ended(err)
	}
	defer b.put(buffer)
	return use(buffer[:0])
}

func (b *buffers) take() (buffer []byte, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if last := len(b.free) - 1; last >= 0 {
		buffer, b.free = b.free[last], b.free[:last]
		return buffer, nil
	}
	buffer, release, err := client.Reserve()
	if err == nil {
		runtime.AddCleanup(b, func(release func()) { release() }, release)
	}
	return buffer, err
}

func (b *buffers) put(buffer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free = append(b.free, buffer)
}
