package propose

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/log/wal"
)

// A Settle ends a change of unknown outcome. Once it has returned nil, the change either has applied, and every read shows that, or never will.
type Settle func(context.Context) error

type undecidedKey struct{}

// OnUndecided returns a context in which each change that ends with an unknown outcome is reported, from any goroutine.
func OnUndecided(ctx context.Context, report func(Settle)) context.Context {
	return context.WithValue(ctx, undecidedKey{}, report)
}

// ReportUndecided is for such a change. Proposers call it by themselves.
func ReportUndecided(ctx context.Context, settle Settle) {
	if report, ok := ctx.Value(undecidedKey{}).(func(Settle)); ok {
		report(settle)
	}
}

// settler returns what logs a refusal under an entry's id, unless the log has a verdict. Only the first verdict of an id counts.
func (s *Set) settler(repo wal.Repo, proposal wal.Proposal, sent wal.Position) Settle {
	proposal.Bytes = nil // It may be kept for as long as the store is out.
	return func(ctx context.Context) error {
		p := s.Open(repo)
		defer p.Close()
		now, err := p.Confirm(ctx)
		if err != nil {
			return err
		}
		defer now.Release()
		if outcome, _ := now.OutcomeOf(proposal, sent); outcome != wal.Pending {
			return nil
		}
		if _, err = p.decide(ctx, proposal.AsStale()); errors.Is(err, ErrForgotten) {
			return nil // An entry whose verdict could be forgotten can no longer apply.
		}
		return err
	}
}
