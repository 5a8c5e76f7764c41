package replica

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/clock"
)

const (
	// leisureBytesPerSecond is what a server spends, over all its children, on
	// packs for which nobody waits. They leave in pieces of leisurePieceBytes.
	leisureBytesPerSecond = 96 << 20
	leisurePieceBytes     = 256 << 10
	// minLeisureBytes is the size below which a pack is not worth slowing.
	minLeisureBytes = 1 << 20
)

// A pacer spreads out the sending of packs. Every copy asks for one at
// the same moment, and at full speed they would fill the queues in which records
// and commits wait too.
type pacer struct {
	mu sync.Mutex
	// free is when the next piece may leave.
	free time.Time
}

func (p *pacer) write(ctx context.Context, w io.Writer, data []byte) error {
	for piece := range slices.Chunk(data, leisurePieceBytes) {
		if !clock.Sleep(ctx, p.reserve(len(piece))) {
			return ctx.Err()
		}
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// reserve returns how long so many bytes must wait for their turn.
func (p *pacer) reserve(bytes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := max(0, time.Until(p.free))
	p.free = time.Now().Add(wait + time.Duration(bytes)*time.Second/leisureBytesPerSecond)
	return wait
}
