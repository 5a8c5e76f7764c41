package propose

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/catalog"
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
	p.putBack(ctx, cause, wal.OwnFile{Link: link, Content: content})
}

func (p *Proposer) putBack(ctx context.Context, cause error, files ...wal.OwnFile) {
	if !errors.Is(cause, replica.ErrUnknown) {
		return
	}
	for _, f := range files {
		// If this fails, the file is reported as lost.
		_ = scratch.Guard(func() error {
			return fence.Of(p.set.storage).PutBack(ctx, p.Repo(), replica.CauseOf(cause), f.Link.Key, f.Content, f.Link.Size)
		})
	}
}

// maxLooks bounds the files that one change looks for at once.
const maxLooks = 32

// Missing returns the files that the bucket lacks. It precedes a change that puts them in the place of others: if the writer
// died before the look that follows its swap, nobody could store one again.
func (p *Proposer) Missing(ctx context.Context, links []bucket.Link) ([]bucket.Link, error) {
	var looks errgroup.Group
	looks.SetLimit(maxLooks)
	missing := make([]bucket.Link, len(links))
	for i, link := range links {
		looks.Go(guard.Func(func() error {
			err := bucket.Look(ctx, p.set.storage, link.Key, bucket.HedgeIf(true))
			if errors.Is(err, bucket.ErrNotFound) {
				missing[i], err = link, nil
			}
			return err
		}))
	}
	err := looks.Wait()
	return slices.DeleteFunc(missing, func(link bucket.Link) bool { return link.Key == "" }), err
}

// lookFor fails, and holds the repository, if the store has dropped a file that was uploaded for a change which has applied. A bucket that
// is rolled back between the upload and the swap may have the same index, so nothing else would show it. An empty key is only written again.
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
	if !strings.HasPrefix(link.Key, wal.DataPrefix) {
		return p.set.LookForEmpty(ctx, link.Key)
	}
	if isMissed, err := p.set.Misses(ctx, link.Key); !isMissed {
		return err
	}
	index, err := p.ConfirmIndex(ctx)
	if err != nil {
		return err
	}
	// The way to the file can lead through the file itself, which a reader then finds lost.
	isNamed, err := p.names(ctx, link)
	if lost, ok := errors.AsType[*loss.Error](err); !isNamed && (!ok || lost.Link.Key != link.Key) {
		return err
	}
	err = fence.Of(p.set.storage).HoldForLoss(ctx, p.Repo(), index, link.Key)
	return errors.Join(err, fmt.Errorf("the store has dropped a write that it had confirmed: %w", &loss.Error{Repo: p.Repo(), Link: link}))
}

// names reports whether a state that is read now needs a file.
func (p *Proposer) names(ctx context.Context, link bucket.Link) (bool, error) {
	object, isObject := p.Repo().ParseLFSKey(link.Key)
	if !isObject && wal.KindOf(link.Key) != wal.KindLFSTable {
		return loss.Linked(ctx, p.Repo(), p.Replica, link)
	}
	snap, err := p.Confirm(ctx)
	if err != nil {
		return false, err
	}
	defer snap.Release()
	if !isObject {
		return slices.Contains(snap.KeptLFSTables(), link.Key), nil
	}
	named, err := catalog.Find(ctx, p.set.storage, snap.LineageToPush(), []string{object.OID})
	key, isNamed := named[object.OID]
	return isNamed && key.String() == link.Key, err
}

// Misses looks once for a key that was written for a change. A look that fails proves nothing, so it returns only the error of a stop.
func (s *Set) Misses(ctx context.Context, key string) (bool, error) {
	err := bucket.Look(ctx, s.storage, key, bucket.HedgeIf(true))
	if fence.MayBeStop(err) {
		return false, err
	}
	return errors.Is(err, bucket.ErrNotFound), nil
}

// LookForEmpty writes again an empty key by which servers find a change that has applied, if it is gone. One too many does no harm.
func (s *Set) LookForEmpty(ctx context.Context, key string) error {
	isMissed, err := s.Misses(ctx, key)
	if isMissed {
		_, err = bucket.Write(ctx, s.storage, key, nil)
	}
	return err
}
