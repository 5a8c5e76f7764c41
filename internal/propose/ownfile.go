package propose

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

// lookForPacks fails, and holds the repository, if the store has dropped a pack that was uploaded for an accepted push. A bucket that
// is rolled back between the upload and the swap may have the same index, so nothing else would show it.
//
// It looks once, and a look that fails proves nothing. Nor does a miss by itself: this server may have been paused while the pack was
// merged and swept. But a pack that has left the log never returns, so one that a later state names was named at the miss.
func (p *Proposer) lookForPacks(ctx context.Context, packs []bucket.Link) error {
	for _, pack := range packs {
		if err := bucket.Look(ctx, p.set.storage, pack.Key, bucket.HedgeIf(true)); !errors.Is(err, bucket.ErrNotFound) {
			continue
		}
		after, err := p.Confirm(ctx)
		if err != nil {
			return err
		}
		index, isNamed := after.Head.Index, slices.ContainsFunc(after.PackLinks(), func(l bucket.Link) bool { return l.Key == pack.Key })
		after.Release()
		if isNamed {
			err = fence.Of(p.set.storage).HoldForLoss(ctx, p.Repo(), index, pack.Key)
			return errors.Join(err, fmt.Errorf("%w: %w", errDropped, &loss.Error{Repo: p.Repo(), Link: pack}))
		}
	}
	return nil
}

var errDropped = errors.New("the store has dropped a write that it had confirmed")

// uploadAgain lets an administrator who accepts the rollback have a whole repository. It waits for the hold, beside which no purge can run.
func (s Submission) uploadAgain(cause error) {
	if s.Upload != nil && errors.Is(cause, errDropped) && errors.Is(cause, wal.ErrHeld) {
		_ = s.Upload() // Otherwise the file is reported as lost.
	}
}
