package propose

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/guard"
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

// maxLooks bounds the files that one change looks for at once.
const maxLooks = 32

// lookFor fails, and holds the repository, if the store has dropped a file that was uploaded for a change which has applied. A bucket that
// is rolled back between the upload and the swap may have the same index, so nothing else would show it.
func (p *Proposer) lookFor(ctx context.Context, uploads []bucket.Link) error {
	var looks errgroup.Group
	looks.SetLimit(maxLooks)
	for _, link := range uploads {
		looks.Go(guard.Func(func() error { return p.lookForOne(ctx, link) }))
	}
	return looks.Wait()
}

// lookForOne looks once, and a look that fails proves nothing, unless a stop is the reason. Nor does a miss by itself: this server may have been
// paused while the file was replaced and swept. But a file that has left the log never returns, so one that a later state names was named at the miss.
func (p *Proposer) lookForOne(ctx context.Context, link bucket.Link) error {
	if err := bucket.Look(ctx, p.set.storage, link.Key, bucket.HedgeIf(true)); fence.MayBeStop(err) {
		return err
	} else if !errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	index, err := p.ConfirmIndex(ctx)
	if err != nil {
		return err
	}
	// The way to the file can lead through the file itself, which a reader then finds lost.
	isNamed, err := loss.Linked(ctx, p.Repo(), p.Replica, link)
	if lost, ok := errors.AsType[*loss.Error](err); !isNamed && (!ok || lost.Link.Key != link.Key) {
		return err
	}
	err = fence.Of(p.set.storage).HoldForLoss(ctx, p.Repo(), index, link.Key)
	return errors.Join(err, fmt.Errorf("the store has dropped a write that it had confirmed: %w", &loss.Error{Repo: p.Repo(), Link: link}))
}
