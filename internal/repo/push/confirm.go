package push

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A pusher's snapshot is unconfirmed for as long as its confirm field is set. That ends
// in one of two ways:
//
//	the checks fail  useConfirmedSnapshot replaces the snapshot, and they run again
//	the checks pass  awaitConfirmation keeps it, since the log decides the push anyway
//
// Only a push that is about to be refused waits to be sure that its snapshot is not of an abandoned log.

// begin takes the first snapshot, and sets Since.
func (p *pusher) begin(ctx context.Context) (err error) {
	p.snapshot, p.unconfirmed.confirm, err = p.replica.ConfirmOptimistically(ctx)
	if err == nil && p.Since == 0 {
		p.Since, p.unconfirmed.since = p.snapshot.Position, p.unconfirmed.confirm != nil
	}
	if err != nil || p.unconfirmed.confirm == nil || effectiveLimits(p.Limits, p.snapshot.Settings) == p.Limits {
		return err
	}
	// A pack can be read only once, so no unconfirmed limit may cut it short.
	snapshot, began, err := p.unconfirmed.confirm(true)
	if err != nil {
		return err
	}
	p.snapshot.Release()
	p.snapshot, p.unconfirmed.confirm = snapshot, nil
	if p.unconfirmed.since {
		p.Since, p.unconfirmed.since = began, false
	}
	return nil
}

// confirmed waits for the confirmed snapshot, and fails if its size limits differ from
// those under which the push was read. A failure is remembered. If a later call could
// succeed, a refusal based on the unconfirmed snapshot would seem to be confirmed.
func (p *pusher) confirmed(sure bool) (*replica.Snapshot, error) {
	snapshot, began, err := p.unconfirmed.confirm(sure)
	if err == nil && effectiveLimits(p.Limits, snapshot.Settings) != p.limits {
		snapshot.Release()
		err = errLimitsChanged
	}
	if err != nil && !sure && !errors.Is(err, replica.ErrUnconfirmed) {
		return p.confirmed(true)
	}
	if err != nil {
		p.unconfirmed.confirm = func(bool) (*replica.Snapshot, wal.Position, error) { return nil, 0, err }
		return nil, err
	}
	if p.unconfirmed.since {
		p.Since, p.unconfirmed.since = began, false
	}
	return snapshot, nil
}

// useConfirmedSnapshot reports whether an unconfirmed snapshot has been replaced by a
// confirmed one, against which the push has yet to be checked.
func (p *pusher) useConfirmedSnapshot() bool {
	if p.unconfirmed.confirm == nil {
		return false
	}
	snapshot, err := p.confirmed(true)
	if err != nil {
		return false // awaitConfirmation will say why.
	}
	p.snapshot.Release()
	p.snapshot, p.unconfirmed.confirm = snapshot, nil
	return true
}

// awaitConfirmation comes before any entry is submitted, because that is the last
// moment at which a push can be refused because storage is unreachable.
func (p *pusher) awaitConfirmation() error { return p.settle(false) }

func (p *pusher) settle(sure bool) error {
	if p.unconfirmed.confirm == nil {
		return nil
	}
	snapshot, err := p.confirmed(sure)
	if err == nil {
		snapshot.Release()
		p.unconfirmed.confirm = nil
	}
	return err
}

// judge calls check with a recent snapshot. If that refuses the push, a confirmed one has the last word.
func (p *pusher) judge(ctx context.Context, check func(*replica.Snapshot) error) error {
	err := p.replica.WithSnapshot(ctx, p.replica.Recent, nil, check)
	if err != nil && !errors.Is(err, replica.ErrUnconfirmed) {
		return p.replica.WithSnapshot(ctx, p.replica.Confirm, nil, check)
	}
	return err
}
