package replica

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/log/wal"
)

var errNotInBucket = errors.New("the bucket does not show what a peer has committed: it was restored, or the peer uses another store")

// Witness returns nil once this server has itself seen, in the bucket, the log that a state
// of the replica is of. A state may rest on a peer's word, and no acknowledgement may.
// It costs a shared read, unless this server made the swap.
func (r *Replica) Witness(ctx context.Context, state *wal.State) (err error) {
	defer func() {
		if errors.Is(err, errNotInBucket) {
			r.set.watchdog.Challenge()
		}
	}()
	r.mu.Lock()
	swapped := r.swapped
	r.mu.Unlock()
	if swapped != nil && swapped.Includes(state.Fingerprint()) {
		return nil
	}
	head, err := r.index.OwnHead(ctx)
	if err != nil || head.Index.Includes(state.Fingerprint()) {
		return err
	}
	if head.Index.Position < state.Position {
		return errNotInBucket
	}
	// The index's tail may not reach back so far.
	snapshot, err := r.reach(ctx, head)
	if err != nil {
		return err
	}
	defer snapshot.Release()
	if !snapshot.Includes(head.Index.Fingerprint()) || !snapshot.Continues(state) {
		return errNotInBucket
	}
	return nil
}

// Vouch returns nil once a receipt that was found in a state may be given to a client. It is for those who did not
// propose the entry, and so have not waited for what [Replica.Propose] does. Any error is an [ErrUnknown].
func (r *Replica) Vouch(ctx context.Context, state *wal.State, receipt *wal.Receipt) error {
	err := r.Witness(ctx, state)
	if err == nil && receipt.Verdict.Code == wal.Accepted {
		err = r.awaitBorrowed(ctx, state, true)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	return nil
}

// Vouch is [Replica.Vouch] for one of the snapshot's receipts.
func (s *Snapshot) Vouch(ctx context.Context, receipt *wal.Receipt) error {
	return s.replica.Vouch(ctx, s.State, receipt)
}

// noteSwap takes an index that this server has written.
func (s *Set) noteSwap(repo wal.Repo, index *wal.Index) {
	if r := s.peek(repo); r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.swapped = index
	}
}
