package replica

import (
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

var errNotInBucket = errors.New("the bucket does not show what a peer has committed: it was restored, or the peer uses another store")

// ExpectVerdict says that an entry has left for another server, whose swaps take about swapTime. It times the read that
// [Replica.Witness] will need. A quiet log's swap begins at once. A busy one's begins as the entry's record is sent down the feed.
// The caller calls ended once the other has answered or failed.
func (r *Replica) ExpectVerdict(entry wal.EntryID, swapTime time.Duration) (ended func()) {
	if r.busy.Load() {
		return r.log.index.ExpectSwapOf(entry.Nonce, swapTime)
	}
	r.log.index.ExpectSwap(swapTime)
	return func() {}
}

// Busy reports whether the replica is following a stream of commits.
func (r *Replica) Busy() bool {
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	return r.log.busyLocked()
}

// Witness returns nil once this server has itself seen, in the bucket, the log that a state
// of the replica is of. A state may rest on a peer's word, and no acknowledgement may.
// It costs a shared read, which must have been sent after since.
func (r *Replica) Witness(ctx context.Context, state *wal.State, since time.Time) (err error) {
	defer func() {
		if errors.Is(err, errNotInBucket) {
			r.set.watchdog.Challenge()
		}
	}()
	shows := func(h commit.Head) bool { return h.Index.Includes(state.Fingerprint()) }
	head, err := r.log.index.OwnHead(ctx, since, shows)
	if err != nil || shows(head) {
		return err
	}
	if head.Index.Position < state.Position {
		return errNotInBucket
	}
	return r.witnessBeyondTail(ctx, state, head)
}
