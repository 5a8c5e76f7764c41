package replica

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

var errCopyingBorrowed = errors.New("the fork has not yet made sure of the files that it shares with its parent; try again")

// A borrowCheck makes sure that no other repository's sweep will take a fork's files. A
// hold is only released once the fork's log has no more use for it. But the log may have moved on,
// and been put back, without this replica seeing either. So the check before a replica's first push
// only spares its client an unknown outcome. The one that counts begins after each push is in the log.
type borrowCheck struct {
	origin wal.Nonce
	born   wal.Position
	// begun is false while it waits for the one before it.
	begun bool
	done  chan struct{}
	err   error
}

// GuardForks gives the set a function that returns once a fork's files are safe from other
// repositories' sweeps. No push to a fork is acknowledged before it has succeeded.
func (s *Set) GuardForks(guard func(context.Context, wal.Repo) error) { s.forkGuard.Store(&guard) }

// awaitBorrowed runs the guard for the log and the fork of base. If afresh is false, any earlier run will do.
func (r *Replica) awaitBorrowed(ctx context.Context, base *wal.State, afresh bool) error {
	guard := r.set.forkGuard.Load()
	if guard == nil || base.Life != wal.Alive || len(base.Ancestors) == 0 {
		return nil
	}
	is := func(c *borrowCheck) bool { return c != nil && c.origin == base.Origin() && c.born == base.Born }
	r.mu.Lock()
	if !afresh && is(r.borrowedSafely) {
		r.mu.Unlock()
		return nil
	}
	check := r.borrowed
	if !is(check) || check.err != nil || (afresh && check.begun) {
		before := check
		check = &borrowCheck{origin: base.Origin(), born: base.Born, done: make(chan struct{})}
		r.borrowed = check
		if !r.spawnLocked(func() { r.checkBorrowed(*guard, before, check) }) {
			check.err = r.ctx.Err()
			close(check.done)
		}
	}
	r.mu.Unlock()
	cost.Of(ctx).Pause()
	ctx, cancel := context.WithTimeoutCause(ctx, decideTimeout, errCopyingBorrowed)
	defer cancel()
	select {
	case <-check.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if errors.Is(check.err, ErrUnknown) {
		// That is the outcome of one of the guard's entries, and says nothing of the push.
		return fmt.Errorf("%w: %s", ErrUnconfirmed, check.err.Error())
	}
	return check.err
}

// checkBorrowed takes its turn, so that two checks never copy the same files, and many pushes share one.
func (r *Replica) checkBorrowed(guard func(context.Context, wal.Repo) error, before, check *borrowCheck) {
	if before != nil {
		<-before.done
	}
	r.mu.Lock()
	check.begun = true
	r.mu.Unlock()
	err := guard(r.ctx, r.repo)
	r.mu.Lock()
	defer r.mu.Unlock()
	check.err, r.borrowedSafely = err, check
	if err != nil {
		r.borrowedSafely = nil
	}
	close(check.done)
}
