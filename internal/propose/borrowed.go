package propose

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

var errCopyingBorrowed = errors.New("the fork has not yet made sure of the files that it shares with its parent; try again")

// A check that was asked for under freshCheck ago serves another push too.
const freshCheck = 100 * time.Millisecond

// A borrowCheck makes sure that no other repository's sweep will take a fork's files. A fork of format 4 has no pins,
// and one that was purged and put back has lost them. So one precedes a replica's first push. Since the replica
// may see neither the purge nor the return, another runs beside the commit of each later push.
type borrowCheck struct {
	origin wal.Nonce
	born   wal.Position
	asked  time.Time
	// begun is false while it waits for the one before it.
	begun bool
	done  chan struct{}
	err   error
}

func (c *borrowCheck) isOf(base *wal.State) bool {
	return c != nil && c.origin == base.Origin() && c.born == base.Born
}

// borrowChecks runs [Config.GuardFork] for one fork.
type borrowChecks struct {
	set     *Set
	replica *replica.Replica

	mu sync.Mutex
	// latest is the last check to be asked for, and passed the last to end, if it succeeded. Either may be nil.
	latest, passed *borrowCheck
}

// await returns nil once the guard has passed for the log and the fork of base.
func (b *borrowChecks) await(ctx context.Context, base *wal.State) error {
	b.mu.Lock()
	hasPassed := b.passed.isOf(base)
	b.mu.Unlock()
	if hasPassed {
		return nil
	}
	return b.begin(base).wait(ctx)
}

// beside begins a check if an entry that is about to leave changes refs. Its result is for when that has applied.
func (b *borrowChecks) beside(base *wal.State, e *wal.Entry) (result func(context.Context) error) {
	var check *borrowCheck
	if e.ChangesRefs() {
		check = b.begin(base)
	}
	return func(ctx context.Context) error {
		if err := check.wait(ctx); err != nil || check == nil {
			return err
		}
		// After a slow commit it is out of date. A server makes the next behind its answer.
		if again := b.begin(base); !b.set.config.Serving {
			return again.wait(ctx)
		}
		return nil
	}
}

// begin returns a fresh check, or nil if the repository borrows nothing.
func (b *borrowChecks) begin(base *wal.State) *borrowCheck {
	// Until its own checkpoint, a repository's cold start reads the ref tables of a fork that had its name.
	followsFork := base.Log.Forked > 0 && base.Base < base.Born
	if base.Life != wal.Alive || (len(base.Descent.Ancestors) == 0 && !followsFork) {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	before := b.latest
	if before.isOf(base) && before.err == nil && (!before.begun || time.Since(before.asked) < freshCheck) {
		return before
	}
	check := &borrowCheck{origin: base.Origin(), born: base.Born, asked: time.Now(), done: make(chan struct{})}
	b.latest = check
	if !b.set.tasks.Go(func() { b.run(before, check) }) {
		check.err = b.replica.Context().Err()
		close(check.done)
	}
	return check
}

func (c *borrowCheck) wait(ctx context.Context) error {
	if c == nil {
		return nil
	}
	cost.Of(ctx).Pause()
	ctx, cancel := context.WithTimeoutCause(ctx, decideTimeout, errCopyingBorrowed)
	defer cancel()
	select {
	case <-c.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if errors.Is(c.err, replica.ErrUnknown) {
		// That is the outcome of one of the guard's entries, and says nothing of the push.
		return fmt.Errorf("%w: %s", replica.ErrUnconfirmed, c.err.Error())
	}
	return c.err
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
	check.err, b.passed = err, check
	if err != nil {
		b.passed = nil
	}
	close(check.done)
}
