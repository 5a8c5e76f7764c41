package main

import (
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/trail"
)

type bucketFormatCommand struct {
	URL   string      `arg:"" help:"The bucket, as the servers are given it."`
	Level *wal.Format `arg:"" optional:"" help:"Raise the level to at least this. That cannot be undone."`
	// Stopped is for a server whose machine is gone, so that no peer can tell that it has stopped.
	Stopped []string `env:"-" placeholder:"SERVER" help:"Count this server as stopped, so that a higher level does not wait for it, nor a revocation for over an hour. It must have stopped for good."`
}

func (*bucketFormatCommand) Help() string {
	return `Servers write no format above the bucket's level, so they can be upgraded one at a time, and go back. Raise it once they all run the new build. Each repository then moves on at its next write. A new bucket begins at the newest level. A server raises one that is below level 8 by itself, once the older servers have stopped.`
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
	if c.Level != nil && *c.Level > present.Stored() {
		if isCopy, err := bucketcopy.IsUnused(ctx, store); err != nil {
			return err
		} else if isCopy {
			return fmt.Errorf("%w; raise the level of its source, or first run kedge bucket promote", bucketcopy.ErrUnusedCopy)
		}
	}
	servers, err := cluster.Readers(ctx, store)
	if err != nil {
		return err
	}
	var stopped []string
	for _, s := range servers {
		if slices.Contains(c.Stopped, s.Name) {
			stopped = append(stopped, s.Name)
			continue
		}
		if c.Level != nil && *c.Level > max(s.Format, present.Stored()) {
			return fmt.Errorf("the server %s reads formats only up to %d. Upgrade or stop it; if it has died, add --stopped %[1]s", s.Name, s.Format)
		}
		fmt.Printf("%s reads formats up to %d\n", s.Name, s.Format)
	}
	if c.Level != nil {
		if err := present.Raise(ctx, *c.Level); err != nil {
			return err
		}
	}
	if c.Level != nil && *c.Level >= wal.Format10 { // An earlier run may have been interrupted here.
		if err := trail.NoteAll(ctx, store); err != nil {
			return fmt.Errorf("the level has been raised, but the older files of the audit trail lack their notes; run this again: %w", err)
		}
	}
	for _, name := range stopped {
		if err := cluster.CallStopped(ctx, store, name); err != nil {
			return err
		}
		fmt.Printf("%s counts as stopped. What it has sent may apply for an hour, so revocations are confirmed only after that\n", name)
	}
	fmt.Printf("The format level is %d. This build knows formats up to %d.\n", present.Stored(), wal.NewestFormat)
	return nil
}
