package replica

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A withdrawal is tried every withdrawGap, for up to withdrawTimeout.
	withdrawGap     = time.Second
	withdrawTimeout = time.Hour
)

// Withdraw revokes any intents that are left for the keys of an upload that has ended,
// whether or not it succeeded. That is safe even if its entry may yet land: the log never
// links a key that a sweep may have deleted.
//
// It returns at once, and goes on trying through an outage. An intent that it misses is
// revoked by a collection once it is old.
func (c *Replica) Withdraw(keys []string) {
	if len(keys) == 0 {
		return
	}
	c.set.Open(c.repo) // The replica must not be evicted meanwhile.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spawnLocked(func() {
		defer c.Close()
		ctx, cancel := context.WithTimeout(c.ctx, withdrawTimeout)
		defer cancel()
		for c.revoke(ctx, keys) != nil {
			if !clock.Sleep(ctx, withdrawGap) {
				return
			}
		}
	})
}

func (c *Replica) revoke(ctx context.Context, keys []string) error {
	snap, err := c.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	if !slices.ContainsFunc(keys, snap.Intends) {
		return nil
	}
	_, err = c.Propose(ctx, snap.State, wal.Entry{Revoke: &wal.Revoke{Keys: keys}})
	return err
}
