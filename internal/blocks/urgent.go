package blocks

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A peer is only a saving. So a short read for which someone is waiting goes to the bucket too, once the peer is overdue.
// Hundreds of servers may be waiting for the same peer, so each has an allowance for such reads.
const (
	// A load of over maxUrgentBytes is bulk, whoever waits for it.
	maxUrgentBytes = 4 * stripeBytes
	// A peer is overdue after two reads of the bucket, which it may have to make itself, and overdueMargin.
	// A server that has timed no read takes leastReadTime for one.
	overdueMargin, leastReadTime = 30 * time.Millisecond, 15 * time.Millisecond
	// The bucket sends a stripe in about stripeTime.
	stripeTime = 10 * time.Millisecond

	hedgedBytesPerSecond = stripeBytes
	maxSavedHedgedBytes  = maxUrgentBytes
)

// isUrgent is false of a clone that has caught up with what it reads ahead.
func isUrgent(ctx context.Context, key string, l lane) bool {
	return l <= forRequest && (wal.KindOf(key) != wal.KindSnapshot || bucket.PriorityOf(ctx) == bucket.Urgent)
}

// hedge reads a flight's piece from the bucket once that is urgent and overdue, and calls won if it gets it.
// Finish calls it off, unless it has begun and is still needed, and returns those bytes or nil.
func (s *Store) hedge(ctx context.Context, turn *bucket.Turn, piece bucket.Link, f *flight, won func()) (finish func(needed bool) []byte) {
	ctx, cancel := context.WithCancel(ctx)
	waiting, stopWaiting := context.WithCancel(ctx)
	result := make(chan []byte, 1)
	go func() {
		defer close(result)
		for clock.Sleep(waiting, s.overdueTime(piece.Size)) {
			if f.urgent.Load() && s.mayHedge(piece) {
				data := make([]byte, piece.Size)
				if guard.Run(func() error { return s.readBucket(ctx, turn, piece, forOverdue, data) }) == nil {
					result <- data
					won()
				}
				return
			}
		}
	}()
	return func(needed bool) []byte {
		defer cancel()
		stopWaiting()
		if !needed {
			cancel()
		}
		return <-result
	}
}

func (s *Store) overdueTime(bytes int64) time.Duration {
	return 2*(max(s.config.Bucket.UsualRead(), leastReadTime)+time.Duration(bytes)*stripeTime/stripeBytes) + overdueMargin
}

func (s *Store) mayHedge(piece bucket.Link) bool {
	return !s.config.Bucket.IsThrottled(piece.Key) && s.hedges.AllowN(time.Now(), int(max(piece.Size, bucket.BlockBytes)))
}
