package propose

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A Beginning is [commit.Service.CheckBeginning] for one request, under way beside its read of the index.
type Beginning struct {
	done chan struct{}
	err  error
}

// ExpectBeginning is for a request that will probably begin the log. It returns nil if the replica knows better.
func (p *Proposer) ExpectBeginning() *Beginning {
	if head, _ := p.Latest(); head.Known() && !head.Index.Unused() {
		return nil
	}
	b := &Beginning{done: make(chan struct{})}
	begun := p.set.tasks.Go(func() {
		defer close(b.done)
		b.err = guard.Run(func() error {
			return p.set.commits.CheckBeginning(p.Context(), p.Repo(), commit.Head{Index: new(wal.Index)})
		})
	})
	if !begun {
		return nil
	}
	return b
}

// checkBeginning refuses an entry that would begin a log in the place of one that is lost, or in another store. Expected may be nil.
func (p *Proposer) checkBeginning(ctx context.Context, expected *Beginning) error {
	head, _ := p.Latest()
	if expected == nil || !head.Index.Unused() {
		return p.set.commits.CheckBeginning(ctx, p.Repo(), head)
	}
	cost.Of(ctx).Pause()
	begun := time.Now()
	select {
	case <-expected.done:
		bucket.Spend(ctx, begun, expected.err)
		return expected.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// signBeside returns what to call once an entry that is sent after a head has a verdict. That returns nil when the bucket has a sign of
// the log, by which the loss of its index would be noticed. Only a log's first entry waits for one: it must follow the index.
//
// The first entry's server may have died before that, and an older release may have left none. So the next entry looks beside its commit.
func (p *Proposer) signBeside(ctx context.Context, known *wal.Index) (signed func() error) {
	if known.Unused() {
		return func() error {
			err := p.set.commits.MarkBegun(ctx, p.Repo())
			p.named.Store(err == nil)
			return err
		}
	}
	var look errgroup.Group
	if known.Swaps == 1 || (known.Format < wal.Format10 && p.Format() >= wal.Format10) {
		look.Go(guard.Func(func() error { return p.ensureName(ctx) }))
	}
	return look.Wait
}

// ensureName is for a log that has an index.
func (p *Proposer) ensureName(ctx context.Context) error {
	if p.named.Load() {
		return nil
	}
	err := commit.EnsureName(ctx, p.set.storage, p.Repo())
	p.named.Store(err == nil)
	return err
}
