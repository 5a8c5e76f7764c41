// Package parallel spreads a loop over all cores.
package parallel

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// maxBatchItems keeps neighbours on one core, and still leaves every core some of the last items.
const maxBatchItems = 64

// Group returns a group that runs one function for each core.
func Group(ctx context.Context) (*errgroup.Group, context.Context) {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(runtime.GOMAXPROCS(0))
	return g, ctx
}

// Start calls do for each item, in a group that Group made with ctx. It returns once the last has begun.
func Start[T any](ctx context.Context, g *errgroup.Group, items []T, do func(T) error) {
	for batch := range slices.Chunk(items, min(1+len(items)/(2*maxBatchItems*runtime.GOMAXPROCS(0)), maxBatchItems)) {
		g.Go(func() (err error) {
			for i := 0; i < len(batch) && err == nil; i++ {
				if err = ctx.Err(); err == nil {
					err = do(batch[i])
				}
			}
			return err
		})
	}
}

// Each calls do for each item, and returns the first error.
func Each[T any](ctx context.Context, items []T, do func(T) error) error {
	g, inner := Group(ctx)
	Start(inner, g, items, do)
	return cmp.Or(g.Wait(), ctx.Err())
}
