package push

import (
	"cmp"
	"context"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// receive checks the push while the replica is being confirmed. A push that passes
// may be checked against an unconfirmed snapshot, since the log decides it later. A
// refusal needs a confirmed one.
func (p *pusher) receive(ctx context.Context) (err error) {
	if err := p.begin(ctx); err != nil {
		return err
	}
	admitted, err := p.admission()
	if err != nil {
		return err
	}
	p.limits = effectiveLimits(p.Limits, p.snapshot.Settings)
	tips := make([]git.ID, len(p.Updates))
	for i, u := range p.Updates {
		tips[i] = u.New
	}
	p.result, err = ingest.Receive(ctx, p.Pack, ingest.Options{
		Live: p.snapshot.Live(ctx), Condemned: p.snapshot.Copyable(ctx), Tips: tips,
		TempDir: p.replica.TempDir(), Limits: p.limits, Admitted: admitted, Progress: p.Progress,
		Repair: func(err error) (live, condemned *pack.Set, ok bool) {
			again := p.repair(ctx, err) || p.useConfirmedSnapshot()
			if !again {
				return nil, nil, false
			}
			return p.snapshot.Live(ctx), p.snapshot.Copyable(ctx), true
		},
	})
	if err != nil {
		return cmp.Or(p.awaitConfirmation(), err)
	}
	for {
		err = p.describeUpdates(ctx)
		if repaired := p.repair(ctx, err); !repaired {
			return err
		}
	}
}

// AdmitOption starts a push option that lists, with commas, the object ids and the
// checks to waive. Like any option it is logged, with the actor.
const AdmitOption = "admit="

func (r Request) admission() (admitted git.Admission, err error) {
	for _, option := range r.Options {
		names, ok := strings.CutPrefix(option, AdmitOption)
		if !ok {
			continue
		}
		if !r.MayAdmit {
			return admitted, refuse(Whole, "only an administrator of the whole repository may admit objects, by git push or kedge import")
		}
		for name := range strings.SplitSeq(names, ",") {
			if err := admitted.Add(name); err != nil {
				return admitted, refuse(Whole, "%v", err)
			}
		}
	}
	return admitted, nil
}

// begin takes the first snapshot, and sets Since.
func (p *pusher) begin(ctx context.Context) (err error) {
	if p.ID != (wal.EntryID{}) {
		// The server that chose the id confirmed its stamp, which may be ahead of this replica.
		p.Since, p.Untouched = p.ID.Stamp, true
		p.snapshot, err = p.replica.Confirm(ctx)
		return err
	}
	p.snapshot, p.confirm, err = p.replica.ConfirmOptimistically(ctx)
	if err == nil && p.Since == 0 {
		p.Since, p.sinceUnconfirmed = p.snapshot.Position, p.confirm != nil
	}
	return err
}

// confirmed waits for the confirmed snapshot, and fails if its size limits differ from
// those under which the push was read. A failure is remembered. If a later call could
// succeed, a refusal based on the unconfirmed snapshot would seem to be confirmed.
func (p *pusher) confirmed() (*replica.Snapshot, error) {
	snapshot, began, err := p.confirm()
	if err == nil && effectiveLimits(p.Limits, snapshot.Settings) != p.limits {
		snapshot.Release()
		err = errLimitsChanged
	}
	if err != nil {
		p.confirm = func() (*replica.Snapshot, wal.Position, error) { return nil, 0, err }
		return nil, err
	}
	if p.sinceUnconfirmed {
		p.Since, p.sinceUnconfirmed = began, false
	}
	return snapshot, nil
}

// useConfirmedSnapshot reports whether an unconfirmed snapshot has been replaced by a
// confirmed one, against which the push has yet to be checked.
func (p *pusher) useConfirmedSnapshot() bool {
	if p.confirm == nil {
		return false
	}
	snapshot, err := p.confirmed()
	if err != nil {
		return false // awaitConfirmation will say why.
	}
	p.snapshot.Release()
	p.snapshot, p.confirm = snapshot, nil
	return true
}

// awaitConfirmation comes before any entry is submitted, because that is the last
// moment at which a push can be refused because storage is unreachable.
func (p *pusher) awaitConfirmation() error {
	if p.confirm == nil {
		return nil
	}
	snapshot, err := p.confirmed()
	if err == nil {
		snapshot.Release()
		p.confirm = nil
	}
	return err
}

// repair reports whether err was caused by a damaged local file, and the snapshot has
// been replaced by one that will download the file again. The new snapshot is of the
// same generation, so whatever was checked against the old one is still valid.
func (p *pusher) repair(ctx context.Context, err error) bool {
	p.repairs++
	damaged := p.replica.Repair(err)
	if !damaged || p.repairs > maxRepairs {
		return false
	}
	snapshot, err := p.replica.Recent(ctx)
	if err != nil {
		return false
	}
	if snapshot.Generation != p.snapshot.Generation || !snapshot.Continues(p.snapshot.State) {
		snapshot.Release()
		return false
	}
	p.snapshot.Release()
	p.snapshot = snapshot
	return true
}

// effectiveLimits applies a repository's limits to the server's.
func effectiveLimits(limits ingest.Limits, settings wal.Settings) ingest.Limits {
	least := func(a, b int64) int64 {
		if a == 0 || b == 0 {
			return max(a, b)
		}
		return min(a, b)
	}
	limits.PackBytes = least(limits.PackBytes, settings.MaxPushBytes)
	limits.ObjectBytes = least(limits.ObjectBytes, settings.MaxObjectBytes)
	return limits
}

func (p *pusher) renewSnapshot(ctx context.Context) error {
	snapshot, err := p.replica.Recent(ctx)
	if err == nil {
		p.snapshot.Release()
		p.snapshot = snapshot
	}
	return err
}

// recheck checks the push against the present generation.
func (p *pusher) recheck(ctx context.Context) error {
	if err := p.renewSnapshot(ctx); err != nil {
		return err
	}
	if err := p.advanceSince(); err != nil {
		p.replica.Repair(err)
		return err
	}
	changed, err := p.result.Check(ctx, p.snapshot.Live(ctx), p.snapshot.Copyable(ctx))
	if p.uploaded != nil && (changed || !p.snapshot.Intends(p.uploaded.Link.Key)) {
		p.uploaded = nil
	}
	p.replica.Repair(err)
	return err
}

// advanceSince moves Since to the snapshot's position, or refuses the push for what
// has happened in between.
func (p *pusher) advanceSince() error {
	if p.snapshot.Deleted > p.Since {
		return ErrDeleted
	}
	for i := 0; p.Untouched && i < len(p.Updates); i++ {
		changed, err := p.snapshot.ChangedSince(p.Since, p.Updates[i].Name)
		if err != nil {
			return err
		}
		if changed {
			return refuse(i, "%v", wal.Moved)
		}
	}
	p.Since = p.snapshot.Position
	return nil
}
