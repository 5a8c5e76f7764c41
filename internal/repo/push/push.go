// Package push checks a push and puts it into the log. Every change of a ref
// comes this way, whether from a Git client, the API or an import. [Do] takes these steps:
//
//  1. Take a snapshot, and check the pack against it (receive, in check.go).
//  2. Put a small pack in the entry, or upload a larger one (propose).
//  3. Have the replica submit the entry, and wait for its verdict (logEntry). The push
//     is durable when package commit has written its record and swapped the index. Until it is submitted it
//     can be refused; afterwards a failure means that the outcome is unknown.
//  4. If the verdict is that the entry is stale, check the push against a newer
//     snapshot (recheck), and go back to step 2, unless one of its refs has changed meanwhile (late.go).
//
// [Restore] replaces all the refs with a backup's, and checks its objects in the same way.
//
// In a busy repository step 1 uses the replica as it is, to save a round trip, while a read
// of the index confirms it. That read must have ended before the push is either refused or
// submitted (confirm.go).
package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A pack of intentBytes or more is uploaded under an intent: a log entry that
	// protects its key from a sweep. So is one that has lost a race with a collection.
	intentBytes = 32 << 20
	// maxRepairs bounds the damaged files that one push will wait for.
	maxRepairs = 8
)

var (
	errLimitsChanged = refuse(AllUpdates, "the repository's size limits changed during the push; push again")
	// errKeptLosing is not [replica.ErrOvertaken], so that a caller's loop does not multiply the attempts.
	errKeptLosing = errors.New("other changes kept overtaking the push")
)

// A Target is a repository that takes a push. The methods are those of [propose.Proposer].
// A client's push gets one from package access, which checks every snapshot and entry.
type Target interface {
	Repo() wal.Repo
	TempDir() string
	Confirm(context.Context) (*replica.Snapshot, error)
	ConfirmOptimistically(context.Context) (*replica.Snapshot, replica.Pending, error)
	Recent(context.Context) (*replica.Snapshot, error)
	WithSnapshot(ctx context.Context, take replica.Source, answering func() bool, use func(*replica.Snapshot) error) error
	Submit(context.Context, propose.Submission) (wal.Verdict, error)
	Store(ctx context.Context, link bucket.Link, content *scratch.Spool, opts ...bucket.Option) error
	Lacks(ctx context.Context, key string) bool
	Withdraw(keys []string)
	Repair(error) bool
	// Format is [propose.Proposer.Format].
	Format() wal.Format
}

// A Request is a push.
type Request struct {
	Actor, Agent string
	// Updates needs only the names and the old and new values.
	Updates []wal.Update
	Options []string
	// MayWaiveChecks lets Options waive checks on the objects. See [AdmitOption].
	MayWaiveChecks bool
	// Identity may be zero. The client was shown its old values at some position after the identity's Since.
	Identity wal.Request
	// Revision is as in a [wal.Push].
	Revision wal.Position
	// Stack, unless nil, is the landings that the push answers.
	Stack *wal.Stack
	// Uploaded, unless nil, is the objects of the stack's uploads, and Tails is as in a [wal.Entry]. The uploads
	// must suit the target's first snapshot. Only their senders can check them again, so a stale verdict is a refusal.
	Uploaded *pack.Set
	Tails    map[string][]byte
	// Since, unless zero, is the confirmed position from which the caller worked the
	// push out. Otherwise it is the position at which the call begins. The push is
	// refused if the repository has been deleted since, or one of its refs has changed, even back to the old value.
	Since wal.Position
	// Arrived, unless nil, returns a position that takes the place of a later Since.
	// It is called once the target has given a confirmed snapshot.
	Arrived func() wal.Position
	Rights  wal.DefaultBranchRights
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
// [*Refusal] is the client's fault, and any other error is the server's.
func Do(ctx context.Context, c Target, r Request) (wal.Position, error) {
	if err := checkForm(r); err != nil {
		return 0, err
	}
	p := &pusher{Request: r, replica: c}
	for _, u := range r.Updates {
		p.tips = append(p.tips, u.New)
	}
	defer p.close()
	if err := p.receive(ctx); err != nil {
		return 0, explain(err)
	}
	return p.log(ctx)
}

// Try is [Do] for a push that only deletes, but logs nothing. It returns the confirmed position at which the push would apply.
func Try(ctx context.Context, c Target, r Request) (position wal.Position, err error) {
	if err := checkForm(r); err != nil {
		return 0, err
	}
	err = c.WithSnapshot(ctx, c.Confirm, nil, func(s *replica.Snapshot) error {
		verdict, err := s.Try(&wal.Push{Updates: r.Updates, Options: r.Options, Rights: r.Rights}, r.Actor)
		if err == nil && verdict.Code != wal.Accepted {
			return refusalOf(verdict)
		}
		position = s.Position
		return err
	})
	return position, err
}

// log has the log accept a push that has been checked.
func (p *pusher) log(ctx context.Context) (wal.Position, error) {
	if err := p.bind(ctx); err != nil {
		return 0, err
	}
	verdict, err := p.untilDecided(ctx)
	switch {
	case err != nil:
		return 0, explain(err)
	case verdict.Code != wal.Accepted:
		return 0, refusalOf(verdict)
	}
	return verdict.Position, nil
}

// untilDecided proposes the push, and after each stale verdict checks it and proposes it again.
func (p *pusher) untilDecided(ctx context.Context) (verdict wal.Verdict, err error) {
	take := func(ctx context.Context) (*replica.Snapshot, error) {
		if verdict.Code == wal.Stale {
			p.upload.overtaken = true
			if err := p.recheck(ctx); err != nil {
				return nil, err
			}
		}
		return p.snapshot.Clone(), nil
	}
	err = p.replica.WithSnapshot(ctx, take, func() bool { return verdict.Code != wal.Stale }, func(*replica.Snapshot) (err error) {
		verdict, err = p.propose(ctx)
		if err == nil && verdict.Code == wal.Stale {
			return replica.ErrOvertaken
		}
		return err
	})
	if errors.Is(err, replica.ErrOvertaken) {
		err = errKeptLosing
	}
	return verdict, err
}

// A pusher is one push in progress.
type pusher struct {
	Request
	replica Target
	// tips is the objects that the push must leave whole.
	tips []git.ID
	// result has been checked against snapshot.
	snapshot *replica.Snapshot
	result   *ingest.Result
	// limits are those under which it was read.
	limits      ingest.Limits
	unconfirmed unconfirmed
	// bound says that Since is final, but for being moved over what does not concern the push.
	bound   bool
	repairs int
	upload  packUpload
}

// unconfirmed is what a pusher has taken from a snapshot that has yet to be confirmed.
type unconfirmed struct {
	// confirm, unless nil, waits for the snapshot that is to replace it.
	confirm replica.Pending
	// since says that [Request.Since] is its position.
	since bool
}

// A packUpload is how far a pusher has come with storing its pack apart from its entry.
type packUpload struct {
	// pack is the result's, if that is in the bucket.
	pack *wal.Pack
	// intended is the keys for which an intent may have been logged.
	intended []string
	// overtaken says that the push has had a stale verdict, and so needs one.
	overtaken bool
	// neverInline says that even a small pack is uploaded.
	neverInline bool
}

func (p *pusher) close() {
	p.replica.Withdraw(p.upload.intended)
	if p.result != nil {
		p.result.Close()
		p.result = nil
	}
	if p.snapshot != nil {
		p.snapshot.Release()
		p.snapshot = nil
	}
}

func (p *pusher) propose(ctx context.Context) (wal.Verdict, error) {
	// The log would say the same, after storing the pack again. A key's caller looks for its answer by itself.
	if _, answered := p.snapshot.Receipt(p.Identity.ID); answered && p.Identity.Key == nil {
		return wal.Verdict{Code: wal.Repeated}, nil
	}
	if err := checkBans(p.snapshot.State, p.result); err != nil { // The snapshot may be later than the one that received the pack.
		return wal.Verdict{}, err
	}
	e := wal.Entry{Actor: p.Actor, Agent: p.Agent, Request: p.Identity, Tails: maps.Clone(p.Tails), Push: &wal.Push{
		Updates: p.Updates, Options: p.Options, Revision: p.Revision, Rights: p.Rights, Stack: p.Stack,
	}}
	data := p.result.Bytes()
	switch {
	case len(data) == 0 || (len(data) <= wal.MaxInlinePackBytes && !p.upload.neverInline):
		e.Inline = data
		return p.logEntry(ctx, e, nil)
	case p.upload.pack != nil:
		e.Push.Pack = p.upload.pack
		return p.logEntry(ctx, e, nil)
	}
	key := p.replica.Repo().NewKey(p.snapshot.Generation, wal.KindPack)
	if p.upload.overtaken || len(data) >= intentBytes {
		if stale, err := p.intend(ctx, key); stale || err != nil {
			return wal.Verdict{Code: wal.Stale}, err
		}
	}
	stored := p.result.Stored()
	link := bucket.Link{Key: key, Size: stored.Len()}
	e.Push.Pack = &wal.Pack{Link: link}
	if err := e.AttachTail(e.Push.Pack, p.result.File, stored); err != nil {
		return wal.Verdict{}, err
	}
	return p.logEntry(ctx, e, func() error {
		// The upload does not need the link's sums, so it does not wait for them.
		var summing errgroup.Group
		summing.Go(func() (err error) {
			e.Push.Pack.Link, err = wal.LinkOf(key, stored, link.Size)
			return err
		})
		if err := cmp.Or(p.replica.Store(ctx, link, stored, bucket.TagInto(&e.Push.PackTag)), summing.Wait()); err != nil {
			return fmt.Errorf("store the pack: %w", err)
		}
		p.upload.pack = e.Push.Pack
		return nil
	})
}

// intend protects a key from the sweep, unless its generation has closed.
func (p *pusher) intend(ctx context.Context, key string) (stale bool, err error) {
	p.upload.intended = append(p.upload.intended, key)
	intent := wal.Entry{Actor: p.Actor, Since: p.snapshot.Position, Intend: &wal.Intend{Key: key}}
	verdict, err := p.replica.Submit(ctx, propose.Submission{Base: p.snapshot.State, Entry: intent})
	if errors.Is(err, propose.ErrForgotten) {
		return true, nil // The next attempt has another key, so this one's verdict does not matter.
	}
	if errors.Is(err, replica.ErrUnknown) {
		// Only the intent's outcome is unknown, so this must not wrap.
		return false, replica.ErrUnconfirmed
	}
	return verdict.Code == wal.Stale, err
}

// logEntry has the log decide on an entry, once upload, if it is not nil, has succeeded.
func (p *pusher) logEntry(ctx context.Context, e wal.Entry, upload func() error) (wal.Verdict, error) {
	e.Since = p.Since
	return p.replica.Submit(ctx, propose.Submission{Base: p.snapshot.State, Entry: e, Upload: upload})
}
