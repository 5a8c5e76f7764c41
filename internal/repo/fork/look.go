package fork

import (
	"context"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

// lookAfterSwap mends what a rollback of the store has taken from a fork between its writes and its entry. Its proposer
// has looked for its files and its hooks' markers. The other reads go side by side, and one that fails proves nothing.
func (f *forker) lookAfterSwap(ctx context.Context, child wal.Repo, d draft, emptyKeys []string) error {
	var looks errgroup.Group
	for _, key := range emptyKeys {
		looks.Go(func() error { return f.Replicas.LookForEmpty(ctx, key) })
	}
	looks.Go(func() error {
		if d.Replaces {
			if err := d.lookForTrail(ctx); err != nil {
				return err
			}
			return f.Guard(ctx, child)
		}
		switch _, err := f.strikePinned(ctx, d.pinned, d.Pins, f.relyOn); {
		case fence.MayBeStop(err):
			return err
		case err == nil && len(d.pinned) > 0:
			return f.Guard(ctx, child)
		}
		return nil
	})
	return looks.Wait()
}
