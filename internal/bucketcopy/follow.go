package bucketcopy

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
)

// maxWatched bounds the busy repositories that are copied apart from passes.
const maxWatched = 64

// Follow makes a pass, and another each gap after the last, until ctx ends or one fails with [ErrRefused].
// It also ends with [bucket.ErrOtherStore], as after a resume of the source, since only a new [Open] can judge another id.
// A pass can take minutes, so busy repositories do not wait for the next, and pruning and long audits run beside them.
func (c *Copier) Follow(ctx context.Context, gap time.Duration, done func(Report, error)) error {
	var (
		watchers, pruner errgroup.Group
		watched          sync.Map
	)
	watchers.SetLimit(maxWatched)
	pruner.SetLimit(1)
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		_, _ = watchers.Wait(), pruner.Wait() // They log their errors.
		if c.auditing != nil {
			<-c.auditing.done
			c.auditing = nil
		}
	}()
	watch := func(r *repoCopy) {
		if _, isWatched := watched.Load(r.repo); r.isLong && !isWatched {
			watchers.TryGo(func() error {
				watched.Store(r.repo, nil)
				defer watched.Delete(r.repo)
				c.logFailure(ctx, "cannot copy "+string(r.repo), r.whileBusy(ctx, gap))
				return nil
			})
		}
	}
	for {
		report, err := (&pass{Copier: c, copied: watch, patience: gap}).run(ctx)
		if ctx.Err() != nil {
			return nil
		} else if errors.Is(err, ErrRefused) || errors.Is(err, bucket.ErrOtherStore) {
			return err
		}
		pruner.TryGo(func() error {
			_, err := c.Prune(ctx)
			c.logFailure(ctx, "cannot prune the copy", err)
			return nil
		})
		done(report, err)
		if !clock.Sleep(ctx, gap) {
			return nil
		}
	}
}

// whileBusy copies a repository after each gap, until one brings no change.
func (r *repoCopy) whileBusy(ctx context.Context, gap time.Duration) error {
	for clock.Sleep(ctx, gap) {
		_, _, err := r.From.Get(ctx, r.key, r.from.Version, bucket.FirstBytes(1))
		if errors.Is(err, bucket.ErrUnchanged) {
			break
		}
		r.watching.RLock()
		err = r.run(ctx)
		r.watching.RUnlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Copier) logFailure(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil {
		c.Log.Error(what, "error", err)
	}
}
