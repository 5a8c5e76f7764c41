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
func (r *Replica) Withdraw(keys []string) {
	if len(keys) == 0 {
		return
	}
	r.set.Open(r.repo) // The replica must not be evicted meanwhile.
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spawnLocked(func() {
		defer r.Close()
		ctx, cancel := context.WithTimeout(r.ctx, withdrawTimeout)
		defer cancel()
		for r.revoke(ctx, keys) != nil {
			if !clock.Sleep(ctx, withdrawGap) {
				return
			}
		}
	})
}

func (r *Replica) revoke(ctx context.Context, keys []string) error {
	snap, err := r.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	if !slices.ContainsFunc(keys, snap.Intends) {
		return nil
	}
	_, err = r.Propose(ctx, snap.State, wal.Entry{Revoke: &wal.Revoke{Keys: keys}})
	return err
}
