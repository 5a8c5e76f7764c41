package propose

import (
	"context"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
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
	select {
	case <-expected.done:
		return expected.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// markBegun leaves the signs by which the loss of a new log's index would be noticed.
func (p *Proposer) markBegun(ctx context.Context) {
	mark := func() { p.set.commits.MarkBegun(context.WithoutCancel(p.Context()), p.Repo()) }
	if !p.set.config.Serving || !p.set.tasks.Go(mark) {
		p.set.commits.MarkBegun(ctx, p.Repo())
	}
}
