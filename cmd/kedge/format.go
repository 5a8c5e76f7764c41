package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
)

type bucketFormatCommand struct {
	URL   string      `arg:"" help:"The bucket, as the servers are given it."`
	Level *wal.Format `arg:"" optional:"" help:"Raise the level to at least this. That cannot be undone."`
}

func (*bucketFormatCommand) Help() string {
	return `Servers write no format above the bucket's level, so they can be upgraded one at a time, and go back. Raise it once they all run the new build. Each repository then moves on at its next write. A new bucket begins at the newest level.`
}

func (c *bucketFormatCommand) Run(ctx context.Context) error {
	// Only an older level means anything to a new bucket.
	store, err := openUsedBucket(ctx, c.URL, c.Level != nil && *c.Level < wal.NewestFormat)
	if err != nil {
		return err
	}
	defer store.Close()
	present, err := level.Open(ctx, store)
	if err != nil {
		return err
	}
	if c.Level != nil && *c.Level > present.Format() {
		if isCopy, err := bucketcopy.IsUnused(ctx, store); err != nil {
			return err
		} else if isCopy {
			return fmt.Errorf("%w; raise the level of its source, or first start servers on it", bucketcopy.ErrUnusedCopy)
		}
	}
	servers, err := cluster.Formats(ctx, store)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(servers)) {
		if c.Level != nil && *c.Level > max(servers[name], present.Format()) {
			return fmt.Errorf("the server %s reads formats only up to %d. Upgrade or stop it; if it has died, wait until its peers forget it", name, servers[name])
		}
		fmt.Printf("%s reads formats up to %d\n", name, servers[name])
	}
	if c.Level != nil {
		if err := present.Raise(ctx, *c.Level); err != nil {
			return err
		}
	}
	fmt.Printf("The format level is %d. This build knows formats up to %d.\n", present.Format(), wal.NewestFormat)
	return nil
}
