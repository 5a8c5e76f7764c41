package propose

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
func (p *Proposer) Withdraw(keys []string) {
	if len(keys) == 0 {
		return
	}
	p.set.Open(p.Repo()) // The replica must not be evicted meanwhile.
	p.set.tasks.Go(func() {
		defer p.Close()
		ctx, cancel := context.WithTimeout(p.Context(), withdrawTimeout)
		defer cancel()
		for p.revoke(ctx, keys) != nil {
			if !clock.Sleep(ctx, withdrawGap) {
				return
			}
		}
	})
}

func (p *Proposer) revoke(ctx context.Context, keys []string) error {
	snap, err := p.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	if !slices.ContainsFunc(keys, snap.Log.Intends) {
		return nil
	}
	_, err = p.Propose(ctx, snap.State, wal.Entry{Revoke: &wal.Revoke{Keys: keys}})
	return err
}
