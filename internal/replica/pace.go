package replica

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

const (
	// backgroundBytesPerSecond is what a server spends, over all its children, on
	// packs for which nobody waits. They leave in pieces of backgroundPieceBytes.
	backgroundBytesPerSecond = 96 << 20
	backgroundPieceBytes     = 256 << 10
	// minBackgroundBytes is the size below which a pack is not worth slowing.
	minBackgroundBytes = 1 << 20

	// With many replicas, the last one's parent sends a repack's output at
	// minPaceBytesPerSecond, or as much faster as will have all that the replica lacks
	// there within maxDistributionLag.
	minPaceBytesPerSecond = 5 << 20
	maxDistributionLag    = 20 * time.Second
)

// backgroundPaceLocked returns the pace for a pack that others stand in for. Hundreds of replicas
// share machines, disks and switches, and together would take it at gigabytes a
// second. Each level of the tree has twice as many as the one above, so it gets half
// the pace, and all of them take the pack in one low, even stream.
func (r *Replica) backgroundPaceLocked() int64 {
	peers := r.set.config.Peers
	warmPeers := peers.WarmPeers(string(r.repo))
	place := slices.Index(warmPeers, peers.Self())
	if len(warmPeers) <= manyReplicas || place <= 0 || r.packWaiters.Load() > 0 {
		return backgroundBytesPerSecond
	}
	return min(backgroundBytesPerSecond, lastPace(int64(r.missingBytes()))*int64(len(warmPeers))/int64(place))
}

func lastPace(missingBytes int64) int64 {
	return max(minPaceBytesPerSecond, packFanout*missingBytes/int64(maxDistributionLag/time.Second))
}

// DistributionLag returns how much longer a repack's output takes to reach every replica
// when there are many. The upper levels of the tree take as long in all as the last.
func (r *Replica) DistributionLag(bytes int64) time.Duration {
	if r.otherReplicas() < manyReplicas {
		return 0
	}
	return 2 * timeAt(packFanout*bytes, lastPace(bytes))
}

func timeAt(bytes, bytesPerSecond int64) time.Duration {
	return time.Duration(float64(bytes) / float64(bytesPerSecond) * float64(time.Second))
}

// A pacer spreads out the sending of packs. Every replica asks for one at
// the same moment, and at full speed they would fill the queues in which records
// and commits wait too.
type pacer struct {
	mu sync.Mutex
	// free is when the next piece may leave.
	free time.Time
}

func (p *pacer) write(ctx context.Context, w io.Writer, data []byte, bytesPerSecond int64) error {
	for piece := range slices.Chunk(data, backgroundPieceBytes) {
		if !clock.Sleep(ctx, p.reserve(timeAt(int64(len(piece)), bytesPerSecond))) {
			return ctx.Err()
		}
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// reserve returns how long a piece must wait for a turn of the given length.
func (p *pacer) reserve(turn time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := max(0, time.Until(p.free))
	p.free = time.Now().Add(wait + turn)
	return wait
}
