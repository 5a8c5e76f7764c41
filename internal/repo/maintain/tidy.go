package maintain

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// tidy is the part of a collection that only saves cost. Its failures must not keep garbage from being swept, so they
// are kept in [job.untidy], to be told afterwards. It returns one only if the store or the caller has given up.
func (c collector) tidy(ctx context.Context) error {
	c.untidy = nil
	m, sealed := merger{c.job}, false
	for _, work := range []func() error{
		func() error {
			err := c.seal(ctx)
			sealed = err == nil
			return err
		},
		func() error {
			c.graphFirst(ctx)
			return m.mergeAll(ctx)
		},
		func() error { // This leaves the next gc nothing. A merge can make a seal due, and slimming a merge.
			written := c.WrittenBytes.Load()
			err := c.slim(ctx)
			if err == nil && sealed {
				err = c.seal(ctx)
			}
			if err != nil || c.WrittenBytes.Load() == written {
				return err
			}
			return m.mergeAll(ctx)
		},
		func() error {
			if !c.thorough {
				return nil
			}
			return c.Step(ctx, jobs.TaskMerge, c.mendEmptyDeltas)
		},
		func() error {
			return errors.Join(derive.DropBad(ctx, c.Job, derive.Matches), derive.SnapshotPack(ctx, c.Job, true), c.derive(ctx, true))
		},
	} {
		switch err := work(); {
		case err == nil:
		case ctx.Err() != nil, errors.Is(err, bucket.ErrUnavailable), errors.Is(err, bucket.ErrNoWrites), errors.Is(err, errNotSmall):
			return err
		case errors.Is(err, rewrite.ErrCostly): // Another gc would fare no better, and every answer is right without it.
			c.Progressf("Leaving some packs as they are: %v", err)
		default:
			c.untidy = errors.Join(c.untidy, err)
		}
	}
	return nil
}
