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

// A borrowCheck makes sure that no other repository's sweep will take a fork's files. A
// pin is only released once the fork's log has no more use for it. But the log may have moved on,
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

// borrowChecks runs [Config.GuardFork] for one fork.
type borrowChecks struct {
	set     *Set
	replica *replica.Replica

	mu sync.Mutex
	// latest is the last check to be asked for, and passed the last to end, if it succeeded. Either may be nil.
	latest, passed *borrowCheck
}

// await runs the guard for the log and the fork of base. If afresh is false, any earlier run will do.
func (b *borrowChecks) await(ctx context.Context, base *wal.State, afresh bool) error {
	isFork := base.Life == wal.Alive && len(base.Descent.Ancestors) > 0
	// Until its own checkpoint, a repository's cold start reads the ref tables of a fork that had its name.
	followsFork := base.Log.Forked > 0 && (base.Life != wal.Alive || base.Base < base.Born)
	if !isFork && (!followsFork || !afresh) {
		return nil
	}
	is := func(c *borrowCheck) bool { return c != nil && c.origin == base.Origin() && c.born == base.Born }
	b.mu.Lock()
	if !afresh && is(b.passed) {
		b.mu.Unlock()
		return nil
	}
	check := b.latest
	if !is(check) || check.err != nil || (afresh && check.begun) {
		before := check
		check = &borrowCheck{origin: base.Origin(), born: base.Born, done: make(chan struct{})}
		b.latest = check
		if !b.set.tasks.Go(func() { b.run(before, check) }) {
			check.err = b.replica.Context().Err()
			close(check.done)
		}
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
	b.mu.Lock()
	check.begun = true
	b.mu.Unlock()
	err := guard.Run(func() error { return b.set.config.GuardFork(b.replica.Context(), b.replica.Repo()) })
	b.mu.Lock()
	defer b.mu.Unlock()
	check.err = err
	b.passed = check
	if err != nil {
		b.passed = nil
	}
	close(check.done)
}
