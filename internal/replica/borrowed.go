package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

const maxUnwatched = 2 * time.Second

var errCopyingBorrowed = errors.New("the fork has not yet made sure of the files that it shares with its parent; try again")

// A borrowCheck makes sure that no other repository's sweep will take a fork's files. A
// hold is only released once the fork's log has no more use for it, so the result stands
// for as long as the replica follows that log. An index that is put back ends it. So does
// a pause of maxUnwatched between pushes, in which the log may have moved on and been put back unseen.
type borrowCheck struct {
	origin wal.Nonce
	born   wal.Position
	done   chan struct{}
	err    error
	// watched is when the check ended, or a later push came. It is zero until then.
	watched time.Time
}

// GuardForks gives the set a function that returns once a fork's files are safe from other
// repositories' sweeps. No push to a fork is logged before it has succeeded.
func (s *Set) GuardForks(guard func(context.Context, wal.Repo) error) { s.forkGuard.Store(&guard) }

// awaitBorrowed runs the guard, unless it has been run for the log and the fork of base.
func (r *Replica) awaitBorrowed(ctx context.Context, base *wal.State) error {
	guard := r.set.forkGuard.Load()
	if guard == nil || base.Life != wal.Alive || len(base.Ancestors) == 0 {
		return nil
	}
	r.mu.Lock()
	check := r.borrowed
	switch {
	case check == nil || check.watched.IsZero():
	case time.Since(check.watched) > maxUnwatched:
		check = nil
	default:
		check.watched = time.Now()
	}
	if check == nil || check.err != nil || check.origin != base.Origin() || check.born != base.Born {
		check = &borrowCheck{origin: base.Origin(), born: base.Born, done: make(chan struct{})}
		r.borrowed = check
		r.spawnLocked(func() {
			err := (*guard)(r.ctx, r.repo)
			r.mu.Lock()
			defer r.mu.Unlock()
			check.err, check.watched = err, time.Now()
			close(check.done)
		})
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
		// That is the outcome of one of the guard's entries. The push has not been sent.
		return fmt.Errorf("%w: %s", ErrUnconfirmed, check.err.Error())
	}
	return check.err
}
