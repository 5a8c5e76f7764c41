// Package push checks a push and puts it into the log. Every change of a ref
// comes this way, whether from a Git client, the API or an import. [Do] takes these steps:
//
//  1. Take a snapshot, and check the pack against it (receive, in check.go).
//  2. Put a small pack in the entry, or upload a larger one (propose).
//  3. Have the replica submit the entry, and wait for its verdict (logEntry). The push
//     is durable when package commit has swapped the index. Until it is submitted it
//     can be refused; afterwards a failure means that the outcome is unknown.
//  4. If the verdict is that the entry is stale, check the push against a newer
//     snapshot (recheck), and go back to step 2.
//
// Two things overlap these steps in a busy repository, to save round trips. Step 1 uses
// the replica as it is, while a read of the index confirms it; that read must have
// ended before the push is either refused or submitted (confirm.go). And the entry's
// record is prewritten during the upload, which is why step 2 hands the upload to step 3.
package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A pack of intentBytes or more is uploaded under an intent: a log entry that
	// protects its key from a sweep. So is one that has lost a race with a collection.
	intentBytes = 32 << 20
	// A pack of bulkBytes or more gets no partial pack. It is likely to be history
	// that every reader needs, so every replica downloads it whole.
	bulkBytes = 16 << 20
	// maxAttempts bounds the collections that may overtake one push.
	maxAttempts = 8
	// maxRepairs bounds the damaged files that one push will wait for.
	maxRepairs = 8
)

var errLimitsChanged = refuse(AllUpdates, "the repository's size limits changed during the push; push again")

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
	// MayWaiveChecks lets Options waive checks on the objects. See [AdmitOption].
	MayWaiveChecks bool
	// Once and Revision may be zero. They are as in a [wal.Push].
	Once     *wal.Once
	Revision wal.Position
	// Since, unless zero, is the confirmed position from which the caller worked the
	// push out. Otherwise it is the position at which the call begins. The push is
	// refused if the repository has been deleted since.
	Since wal.Position
	// Untouched also refuses it if one of its refs has changed since, even back to
	// the old value, where otherwise it is proposed again.
	// A push with an ID is always so, as its client may be gone.
	Untouched bool
	Rights    wal.DefaultBranchRights
	// Pack is a Git pack, or nil.
	Pack   io.Reader
	Limits ingest.Limits
	// Disk is charged for the temporary files.
	Disk scratch.Account
	// Progress, if set, is given lines for a person who is waiting.
	Progress func(string)
}

// Do applies a push and returns its position.
//
// If the error wraps [replica.ErrUnknown], the push may have been applied, or
// may yet be. After any other error it has not been and never will be. A
// [*Refusal] is the client's fault, and any other error is the server's.
func Do(ctx context.Context, c *replica.Replica, r Request) (wal.Position, error) {
	if err := checkForm(r); err != nil {
		return 0, err
	}
	p := &pusher{Request: r, replica: c}
	defer p.close()
	if r.ID != (wal.EntryID{}) {
		p.shared = &sharedID{r.ID}
	}
	position, err := p.do(ctx)
	mayBeElsewhere := r.Repeated && p.shared != nil
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Verdict.Position == 0 && mayBeElsewhere {
		return p.commitRefusal(ctx, refusal)
	}
	return position, err
}

func (p *pusher) do(ctx context.Context) (wal.Position, error) {
	if err := p.shared.followDuring(ctx, p.replica, func() error { return p.receive(ctx) }); err != nil {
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

// commitRefusal makes this server's refusal final for any other server that has the push, by
// using up the shared id on an entry that cannot apply. If the other server's entry
// came first, its verdict stands. A stale verdict decides nothing, so then the next
// id must be used up too.
func (p *pusher) commitRefusal(ctx context.Context, refusal *Refusal) (_ wal.Position, err error) {
	for attempt := 0; attempt < maxAttempts && err == nil; attempt++ {
		var verdict wal.Verdict
		p.Since = p.snapshot.Position
		verdict, err = p.logEntry(ctx, wal.Entry{Actor: p.Actor, Push: &wal.Push{Updates: Impossible(p.Updates[0].Name)}}, nil)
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
	replica *replica.Replica
	// shared is nil unless the request has an id.
	shared *sharedID
	// result has been checked against snapshot.
	snapshot *replica.Snapshot
	result   *ingest.Result
	// limits are those under which it was read.
	limits ingest.Limits
	// confirm, unless nil, waits for the snapshot that is to replace an unconfirmed one.
	confirm replica.Confirmation
	// sinceUnconfirmed says that Since is the unconfirmed snapshot's position.
	sinceUnconfirmed bool
	// uploaded is the result's pack, if that is in the bucket.
	uploaded *wal.Pack
	// intended is the keys for which an intent may have been logged.
	intended []string
	repairs  int
}

func (p *pusher) close() {
	p.replica.Withdraw(p.intended)
	if p.result != nil {
		p.result.Close()
		p.result = nil
	}
	if p.snapshot != nil {
		p.snapshot.Release()
		p.snapshot = nil
	}
}

func (p *pusher) propose(ctx context.Context, overtaken bool) (wal.Verdict, error) {
	e := wal.Entry{Actor: p.Actor, Push: &wal.Push{
		Updates: p.Updates, Options: p.Options, Once: p.Once, Revision: p.Revision, Rights: p.Rights,
	}}
	data := p.result.Bytes()
	switch {
	case len(data) <= wal.MaxInlinePackBytes:
		e.Inline = data
		return p.logEntry(ctx, e, nil)
	case p.uploaded != nil:
		e.Push.Pack = p.uploaded
		return p.logEntry(ctx, e, nil)
	}
	key := p.replica.Repo().NewKey(p.snapshot.Generation, wal.KindPack)
	if overtaken || len(data) >= intentBytes {
		if stale, err := p.intend(ctx, key); stale || err != nil {
			return wal.Verdict{Code: wal.Stale}, err
		}
	}
	stored := p.result.Stored()
	link, err := bucket.LinkOf(key, stored, stored.Len())
	if err != nil {
		return wal.Verdict{}, err
	}
	e.Push.Pack = &wal.Pack{Link: link}
	if len(data) < bulkBytes {
		partial, err := p.result.File.Partial(wal.MaxInlinePackBytes)
		if err != nil {
			return wal.Verdict{}, scratch.ErrDamaged
		}
		e.AttachPartial(e.Push.Pack, partial)
	}
	return p.logEntry(ctx, e, func() error {
		if err := p.replica.Store(ctx, link, stored); err != nil {
			return fmt.Errorf("store the pack: %w", err)
		}
		p.uploaded = e.Push.Pack
		return nil
	})
}

// intend protects a key from the sweep, unless its generation has closed.
func (p *pusher) intend(ctx context.Context, key string) (stale bool, err error) {
	if err := p.awaitConfirmation(); err != nil {
		return false, err
	}
	p.intended = append(p.intended, key)
	verdict, err := p.replica.Propose(ctx, p.snapshot.State, wal.Entry{Actor: p.Actor, Intend: &wal.Intend{Key: key}})
	if err != nil {
		// Only the intent's outcome is unknown, so this must not wrap.
		return false, replica.ErrUnconfirmed
	}
	return verdict.Code == wal.Stale, nil
}

// logEntry has the log decide on an entry, once upload, if it is not nil, has succeeded.
func (p *pusher) logEntry(ctx context.Context, e wal.Entry, upload func() error) (wal.Verdict, error) {
	e.Since = p.Since
	if p.shared != nil {
		return p.logShared(ctx, e, upload)
	}
	prepare := upload
	if p.confirm != nil {
		prepare = func() (err error) {
			if upload != nil {
				err = upload()
			}
			return cmp.Or(p.awaitConfirmation(), err)
		}
	}
	return p.replica.ProposeAfter(ctx, p.snapshot.State, e, prepare)
}
