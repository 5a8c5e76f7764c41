// Package push checks a push and puts it into the log. Every change of a ref
// comes this way, whether from a Git client, the API or an import.
package push

import (
	"context"
	"errors"
	"fmt"
	"io"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/wal"
)

const (
	// A pack of intentBytes or more is uploaded under an intent. So is one that
	// has already lost a race with a collection.
	intentBytes = 32 << 20
	// maxAttempts bounds the collections that may overtake one push.
	maxAttempts = 8
	// maxRepairs bounds the damaged files that one push will wait for.
	maxRepairs = 8
)

// A Request is a push.
type Request struct {
	// ID, unless zero, lets several servers be given the same push. It applies at
	// most once, and all that get a verdict from the log get the same one.
	ID wal.EntryID
	// Repeated says that another server may have been given the push already.
	Repeated bool
	Actor    string
	// Updates needs only the names and the old and new values.
	Updates []wal.Update
	Options []string
	// Once and Revision may be zero. They are as in a [wal.Push].
	Once     *wal.Once
	Revision wal.Position
	// Pack is a Git pack, or nil.
	Pack   io.Reader
	Limits ingest.Limits
	// Progress, if set, is given lines for a person who is waiting.
	Progress func(string)
}

// Do applies a push and returns its position.
//
// If the error wraps [replica.ErrUnknown], the push may have been applied, or
// may yet be. After any other error it has not been and never will be. A
// [*Refusal] is the client's doing, and the rest are ours.
func Do(ctx context.Context, c *replica.Copy, r Request) (wal.Position, error) {
	if err := checkForm(r); err != nil {
		return 0, err
	}
	p := &pusher{Request: r, copy: c}
	defer p.close()
	position, err := p.do(ctx)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Verdict.Position == 0 && r.Repeated && r.ID != (wal.EntryID{}) {
		return p.settle(ctx, refusal)
	}
	return position, err
}

func (p *pusher) do(ctx context.Context) (wal.Position, error) {
	if err := p.receive(ctx); err != nil {
		return 0, explain(err)
	}
	for attempt := range maxAttempts {
		verdict, err := p.propose(ctx, attempt > 0)
		switch {
		case err != nil:
			return 0, explain(err)
		case verdict.Code == wal.Accepted:
			return verdict.Position, nil
		case verdict.Code != wal.Stale:
			return 0, refusalOf(verdict)
		}
		if err := p.recheck(ctx); err != nil {
			return 0, explain(err)
		}
	}
	return 0, errors.New("collections kept overtaking the push")
}

// settle makes this server's refusal bind any other that has the push, by spending
// the shared id on an entry that cannot apply. If the other's came first, its
// verdict stands. A stale id binds nobody, so its successor must be spent too.
func (p *pusher) settle(ctx context.Context, refusal *Refusal) (_ wal.Position, err error) {
	for attempt := 0; attempt < maxAttempts && err == nil; attempt++ {
		var verdict wal.Verdict
		verdict, err = p.decide(ctx, wal.Entry{Actor: p.Actor, Push: &wal.Push{Updates: Impossible(p.Updates[0].Name)}})
		switch {
		case err != nil:
		case verdict.Code == wal.Stale:
			err = p.renewSnapshot(ctx)
		case verdict.Code == wal.Accepted:
			return verdict.Position, nil
		default:
			refusal.Verdict.Position = verdict.Position
			return 0, refusal
		}
	}
	return 0, fmt.Errorf("%w: another server has the push", replica.ErrUnknown)
}

// A pusher is one push in progress.
type pusher struct {
	Request
	copy *replica.Copy
	// result has been checked against snapshot.
	snapshot *replica.Snapshot
	result   *ingest.Result
	// uploaded is the result's pack, if that is in the bucket.
	uploaded *wal.Pack
	repairs  int
}

func (p *pusher) close() {
	if p.result != nil {
		p.result.Close()
		p.result = nil
	}
	if p.snapshot != nil {
		p.snapshot.Release()
		p.snapshot = nil
	}
}

// receive confirms the copy first. An older snapshot would do for the check,
// but this is the last moment at which a push can be refused for want of storage.
func (p *pusher) receive(ctx context.Context) (err error) {
	if p.snapshot, err = p.copy.Confirm(ctx); err != nil {
		return err
	}
	tips := make([]git.ID, len(p.Updates))
	for i, u := range p.Updates {
		tips[i] = u.New
	}
	p.result, err = ingest.Receive(ctx, p.Pack, ingest.Options{
		Live: p.snapshot.Live(ctx), Condemned: p.snapshot.Spare(ctx), Tips: tips,
		TempDir: p.copy.TempDir(), Limits: lower(p.Limits, p.snapshot.Settings), Progress: p.Progress,
		Mend: func(err error) (live, condemned *pack.Set, ok bool) {
			if !p.mend(ctx, err) {
				return nil, nil, false
			}
			return p.snapshot.Live(ctx), p.snapshot.Spare(ctx), true
		},
	})
	if err != nil {
		return err
	}
	for {
		if err = p.describeUpdates(ctx); !p.mend(ctx, err) {
			return err
		}
	}
}

// mend reports whether err came of a damaged local file, and the snapshot has
// been replaced by one that will have it afresh. The new one is of the same
// generation, so whatever was checked against the old still holds.
func (p *pusher) mend(ctx context.Context, err error) bool {
	if p.repairs++; !p.copy.Repair(err) || p.repairs > maxRepairs {
		return false
	}
	snapshot, err := p.copy.Recent(ctx)
	if err != nil {
		return false
	}
	if snapshot.Generation != p.snapshot.Generation {
		snapshot.Release()
		return false
	}
	p.snapshot.Release()
	p.snapshot = snapshot
	return true
}

// lower applies a repository's limits to the server's.
func lower(limits ingest.Limits, settings wal.Settings) ingest.Limits {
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
	snapshot, err := p.copy.Recent(ctx)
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
	changed, err := p.result.Check(ctx, p.snapshot.Live(ctx), p.snapshot.Spare(ctx))
	if p.uploaded != nil && (changed || !p.snapshot.Intends(p.uploaded.Link.Key)) {
		p.uploaded = nil
	}
	p.copy.Repair(err)
	return err
}

func (p *pusher) propose(ctx context.Context, overtaken bool) (wal.Verdict, error) {
	e := wal.Entry{Actor: p.Actor, Push: &wal.Push{Updates: p.Updates, Options: p.Options, Once: p.Once, Revision: p.Revision}}
	data := p.result.Bytes()
	if len(data) <= wal.MaxInlinePackBytes {
		e.Inline = data
		return p.decide(ctx, e)
	}
	if p.uploaded == nil {
		key := p.copy.Repo().NewKey(p.snapshot.Generation, wal.KindPack)
		if overtaken || len(data) >= intentBytes {
			verdict, err := p.copy.Propose(ctx, p.snapshot.State, wal.Entry{Actor: p.Actor, Intend: &wal.Intend{Key: key}})
			if err != nil {
				// Only the intent's outcome is unknown, so this must not wrap.
				return verdict, replica.ErrUnconfirmed
			}
			if verdict.Code == wal.Stale {
				return verdict, nil
			}
		}
		link, err := p.copy.Upload(ctx, key, data)
		if err != nil {
			return wal.Verdict{}, fmt.Errorf("store the pack: %w", err)
		}
		if !p.result.Intact() {
			return wal.Verdict{}, ingest.ErrRotted
		}
		p.uploaded = &wal.Pack{Link: link}
	}
	e.Push.Pack = p.uploaded
	return p.decide(ctx, e)
}

// decide moves on from a shared id only when the log has called that id stale, so
// no two servers ever have different ids of one push open.
func (p *pusher) decide(ctx context.Context, e wal.Entry) (wal.Verdict, error) {
	if e.ID = p.ID; e.ID.Stamp > p.snapshot.Position {
		return wal.Verdict{}, refuse(Whole, "the push's id is from the future")
	}
	verdict, err := p.copy.Propose(ctx, p.snapshot.State, e)
	if verdict.Code == wal.Stale && p.ID != (wal.EntryID{}) {
		p.ID = p.ID.Successor()
	}
	return verdict, err
}
