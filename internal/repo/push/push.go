// Package push checks a push and puts it into the log. Every change of a ref
// comes this way, whether from a Git client, the API or an import. [Do] takes three steps:
//
//  1. Check the pack against a snapshot (check.go).
//  2. Upload it, unless it is small enough to ride in the entry (upload.go).
//  3. Submit the entry, and wait for its verdict (submit.go). The push is durable when package commit has written its
//     record and swapped the index. Until it is submitted it can be refused; afterwards a failure means that the outcome is unknown.
//
// If a collection has overtaken the push, its verdict is stale. It then takes all three again from a
// newer snapshot, unless one of its refs has changed meanwhile (late.go). A landing takes only the first two (offer.go).
//
// [Restore] replaces all the refs with a backup's, and checks its objects in the same way.
//
// In a busy repository step 1 uses the replica as it is, to save a round trip, while a read
// of the index confirms it. That read ends before the step does (confirm.go).
package push

import (
	"context"
	"errors"
	"io"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// maxRepairs bounds the damaged files that one push will wait for.
const maxRepairs = 8

var (
	errLimitsChanged = refuse(AllUpdates, "the repository's size limits changed during the push; push again")
	// errStale means that nothing was applied, and that the push must be checked against a newer snapshot.
	errStale = errors.New("a collection has overtaken the push")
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
	Upload(context.Context, propose.Upload) error
	UploadAgain(ctx context.Context, cause error, link bucket.Link, content *scratch.Spool)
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
	// Queue and Wait are as in a [wal.Push].
	Queue *wal.QueueStep
	Wait  *wal.BeginWait
	// Included is as in a [wal.Push], for a stack or a queue's step. That of any other push is worked out.
	Included []wal.Included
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
func Do(ctx context.Context, c Target, r Request) (position wal.Position, err error) {
	if err := checkForm(r); err != nil {
		return 0, err
	}
	var tips []git.ID
	for _, u := range r.Updates {
		tips = append(tips, u.New)
	}
	p, err := check(ctx, c, r, tips)
	if err != nil {
		return 0, err
	}
	defer p.close()
	err = p.whileStale(ctx, func() (err error) {
		position, err = p.log(ctx, p.lfsTerms())
		return err
	})
	return position, err
}

// log takes the second and third steps, once.
func (p *pusher) log(ctx context.Context, terms LFSTerms) (wal.Position, error) {
	if p.Stack == nil && p.Queue == nil { // Each landing has confirmed its own. Before a later attempt, a collection may have withheld some.
		by := Addition{Actor: p.Actor, Administers: terms.Administers, judge: p.judgeBeforeOffer}
		if err := by.confirmReceivedLFS(ctx, p.replica, p.snapshot, p.Since, p.result); err != nil {
			return 0, err
		}
	}
	var stored *storedPack
	e, err := p.draft(ctx)
	if err == nil && len(p.result.Bytes()) > wal.MaxInlinePackBytes {
		stored, err = p.upload(ctx, e)
	}
	if err != nil {
		return 0, err
	}
	return p.submit(ctx, e, stored)
}

// Try is [Do] for a push that only deletes, but logs nothing. It returns the confirmed position at which the push would apply.
func Try(ctx context.Context, c Target, r Request) (position wal.Position, err error) {
	if err := checkForm(r); err != nil {
		return 0, err
	}
	err = c.WithSnapshot(ctx, c.Confirm, nil, func(s *replica.Snapshot) error {
		verdict, err := s.Try(&wal.Push{Updates: r.Updates, Options: r.Options, Rights: r.Rights}, r.Actor, c.Format())
		if err == nil && verdict.Code != wal.Accepted {
			return refusalOf(verdict)
		}
		position = s.Position
		return err
	})
	return position, err
}

// whileStale makes an attempt with the checked push. After each that fails with errStale, it checks the push again and makes another.
func (p *pusher) whileStale(ctx context.Context, attempt func() error) error {
	stale := false
	take := func(ctx context.Context) (*replica.Snapshot, error) {
		if stale {
			p.overtaken = true
			if err := p.recheck(ctx); err != nil {
				return nil, err
			}
		}
		return p.snapshot.Clone(), nil
	}
	err := p.replica.WithSnapshot(ctx, take, func() bool { return !stale }, func(*replica.Snapshot) error {
		err := checkBans(p.snapshot.State, p.result) // The snapshot may be later than the one that received the pack.
		if err == nil {
			err = attempt()
		}
		stale = errors.Is(err, errStale)
		if stale {
			return replica.ErrOvertaken
		}
		return err
	})
	if errors.Is(err, replica.ErrOvertaken) {
		return errKeptLosing
	}
	return explain(err)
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
	// overtaken says that the push has been stale, and so needs an intent for its next upload.
	overtaken bool
	uploads
}

// unconfirmed is what a pusher has taken from a snapshot that has yet to be confirmed.
type unconfirmed struct {
	// confirm, unless nil, waits for the snapshot that is to replace it.
	confirm replica.Pending
	// since says that [Request.Since] is its position.
	since bool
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
