package propose

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

var errCopyingBorrowed = errors.New("the fork has not yet made sure of the files that it shares with its parent; try again")

// A borrowCheck makes sure, before a replica's first push, that no other repository's sweep will take a fork's
// files. A fork of format 4 has no pins, and one whose index was put back while the servers were stopped may have lost them.
type borrowCheck struct {
	origin wal.Nonce
	born   wal.Position
	done   chan struct{}
	err    error
	passed bool
}

// borrowChecks runs [Config.GuardFork] for one fork.
type borrowChecks struct {
	set     *Set
	replica *replica.Replica

	mu sync.Mutex
	// latest is the last check to be asked for, or nil.
	latest *borrowCheck
}

// await returns nil once the guard has passed for the log and the fork of base.
func (b *borrowChecks) await(ctx context.Context, base *wal.State) error {
	// Until its own checkpoint, a repository's cold start reads the ref tables of a fork that had its name.
	followsFork := base.Log.Forked > 0 && base.Base < base.Born
	if base.Life != wal.Alive || (len(base.Descent.Ancestors) == 0 && !followsFork) {
		return nil
	}
	b.mu.Lock()
	check := b.latest
	if check == nil || check.origin != base.Origin() || check.born != base.Born || check.err != nil {
		before := check
		check = &borrowCheck{origin: base.Origin(), born: base.Born, done: make(chan struct{})}
		b.latest = check
		if !b.set.tasks.Go(func() { b.run(before, check) }) {
			check.err = b.replica.Context().Err()
			close(check.done)
		}
	} else if check.passed {
		b.mu.Unlock()
		return nil
	}
	b.mu.Unlock()
	cost.Of(ctx).Pause()
	ctx, cancel := context.WithTimeoutCause(ctx, decideTimeout, errCopyingBorrowed)
	defer cancel()
	select {
	case <-check.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if errors.Is(check.err, replica.ErrUnknown) {
		// That is the outcome of one of the guard's entries, and says nothing of the push.
		return fmt.Errorf("%w: %s", replica.ErrUnconfirmed, check.err.Error())
	}
	return check.err
}

// run takes its turn, so that two checks never copy the same files, and many pushes share one.
func (b *borrowChecks) run(before, check *borrowCheck) {
	if before != nil {
		<-before.done
	}
	err := guard.Run(func() error { return b.set.config.GuardFork(b.replica.Context(), b.replica.Repo()) })
	b.mu.Lock()
	defer b.mu.Unlock()
	check.err, check.passed = err, err == nil
	close(check.done)
}
