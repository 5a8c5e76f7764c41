package push

import (
	"context"
	"maps"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
)

// draft returns the push's entry, which lacks its pack. It refuses what the snapshot shows that the log would.
func (p *pusher) draft(ctx context.Context) (wal.Entry, error) {
	// The log would say the same, after storing the pack again. A key's caller looks for its answer by itself.
	if _, answered := p.snapshot.Receipt(p.Identity.ID); answered && p.Identity.Key == nil {
		return wal.Entry{}, refusalOf(wal.Verdict{Code: wal.Repeated})
	}
	e := wal.Entry{Actor: p.Actor, Agent: p.Agent, Request: p.Identity, Since: p.Since, Tails: maps.Clone(p.Tails), Push: &wal.Push{
		Updates: p.Updates, Options: p.Options, Revision: p.Revision, Rights: p.Rights, Stack: p.Stack, Queue: p.Queue, Wait: p.Wait,
	}}
	if i := p.snapshot.Settings.FirstOverlooked(e.Push, p.Actor, p.replica.Format()); i >= 0 {
		return wal.Entry{}, refusalOf(wal.Verdict{Code: wal.ProtectedFromDelete, Update: uint32(i)})
	}
	p.describeSubmodules(ctx, e.Push)
	return e, p.describeIncluded(ctx, e.Push)
}

// submit has the log decide on an entry. That carries the checked pack itself, unless it has been stored.
func (p *pusher) submit(ctx context.Context, e wal.Entry, stored *storedPack) (wal.Position, error) {
	if stored == nil {
		e.Inline = p.result.Bytes()
	} else {
		e.Push.Pack = stored.Pack
		if e.Tails == nil {
			e.Tails = stored.tails
		} else {
			maps.Copy(e.Tails, stored.tails)
		}
	}
	verdict, err := p.replica.Submit(ctx, propose.Submission{Base: p.snapshot.State, Entry: e})
	switch {
	case err != nil:
		p.uploadAgain(ctx, err)
		return 0, err
	case verdict.Code == wal.Stale:
		return 0, errStale
	case verdict.Code == wal.OtherHash:
		h, _ := p.hash()
		return 0, otherHash(verdict, h)
	case verdict.Code != wal.Accepted:
		return 0, refusalOf(verdict)
	}
	return verdict.Position, nil
}
