package propose

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// An Upload is a file on its way to the bucket, for an entry to link.
type Upload struct {
	// Base and Beginning are as in a [Submission]. For is a draft of the entry, or else zero.
	Base      *wal.State
	Beginning *Beginning
	For       wal.Entry
	// Link need not have its sums.
	Link    bucket.Link
	Content *scratch.Spool
}

// Upload returns once a file is durable. It stores nothing for an entry that [Proposer.Submit] would refuse at once.
func (p *Proposer) Upload(ctx context.Context, u Upload) error {
	if err := p.check(ctx, u.Base, &u.For, u.Beginning); err != nil {
		return err
	}
	if err := p.Store(ctx, u.Link, u.Content); err != nil {
		return fmt.Errorf("store the %s: %w", strings.TrimPrefix(string(wal.KindOf(u.Link.Key)), "."), err)
	}
	return nil
}

// UploadAgain follows any error from [Proposer.Submit], for each file that was uploaded for the entry. See [fence.Fence.PutBack].
func (p *Proposer) UploadAgain(ctx context.Context, cause error, link bucket.Link, content *scratch.Spool) {
	if errors.Is(cause, replica.ErrUnknown) {
		// If this fails, the file is reported as lost.
		_ = scratch.Guard(func() error {
			return fence.Of(p.set.storage).PutBack(ctx, p.Repo(), replica.CauseOf(cause), link.Key, content, link.Size)
		})
	}
}

// lookForPacks fails, and holds the repository, if the store has dropped a pack that was uploaded for an accepted push. A bucket that
// is rolled back between the upload and the swap may have the same index, so nothing else would show it.
//
// It looks once, and a look that fails proves nothing, unless a stop is the reason. Nor does a miss by itself: this server may have been
// paused while the pack was merged and swept. But a pack that has left the log never returns, so one that a later state names was named at the miss.
func (p *Proposer) lookForPacks(ctx context.Context, packs []bucket.Link) error {
	for _, pack := range packs {
		if err := bucket.Look(ctx, p.set.storage, pack.Key, bucket.HedgeIf(true)); fence.MayBeStop(err) {
			return err
		} else if !errors.Is(err, bucket.ErrNotFound) {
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
			return errors.Join(err, fmt.Errorf("the store has dropped a write that it had confirmed: %w", &loss.Error{Repo: p.Repo(), Link: pack}))
		}
	}
	return nil
}
