// Package access decides whether a request may use a repository. Every
// route that clients can reach asks it, and none of its answers to someone
// without access depends on whether the repository exists. Start at [Gate.Authorize],
// which returns the [Caller] that handlers work with.
//
// A request can wait for minutes: for its own body, for its turn, or for storage. Meanwhile
// its token may be revoked, and its repository made private, or deleted and made again. So
// Authorize only lets a request begin. The checks that count are in door.go, through which
// every snapshot and every entry passes.
package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/hangup"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/repo/spelling"
)

// A Request is what the gate needs to know of a client's request.
type Request struct {
	// Token is empty if the client gave none.
	Token string
	// Unprompted says that a client which has a token sends it at once. Git waits until it is asked.
	Unprompted bool
	// OnlyReads says that the request has arrived whole, and changes nothing. It is bound to a repository by its first snapshot.
	// Any other is bound to the one that has the name when it arrives, by a read of the index that runs beside it.
	OnlyReads bool
	// Patient says that it will first wait for another repository, so its read of this one's index can wait for company.
	Patient bool
	// Creates says that it is a push whose listing found no log. It is then only the log that can accept it, so it presumes that there is none.
	Creates bool
	// MayDelete says that the request may turn out only to delete, which no limit refuses. If
	// it is over a rate, it is left to [Caller.Push] to refuse whatever else it does.
	MayDelete bool
	// AwaitsRate says that its client means to wait for a rate, but cannot repeat this request. So the server waits.
	AwaitsRate bool
	// counted says that it has been counted against the rates, as a request for another repository.
	counted bool
}

// A Cause is the kind of a denial.
type Cause int

// The causes.
const (
	Forbidden       Cause = iota // the token or a quota does not allow it
	Unauthenticated              // there is no token, or it is not valid
	Malformed
	NotFound
	Conflict    // what the request would change has changed since it was made
	Taken       // another spelling of the name has a repository
	OverRate    // waiting helps, and Limit says for how long
	Unavailable // the fault is the server's
)

// A Denial is a refusal of access.
type Denial struct {
	Cause  Cause
	Reason string
	// Limit is nil unless one of the operator's limits is the reason.
	Limit *limit.Exceeded
	// Suspended says that it is for an owner's suspension.
	Suspended bool
}

func (d *Denial) Error() string { return d.Reason }

// ErrNotFound is for a caller who may know that the repository does not exist.
var ErrNotFound = &Denial{Cause: NotFound, Reason: "repository not found"}

// ErrDeleted is for a request whose repository has been deleted since it arrived.
var ErrDeleted = &Denial{Cause: NotFound, Reason: "the repository was deleted during the request"}

var errReserved = &Denial{Cause: Forbidden, Reason: "the owner " + wal.ReservedOwner + " is reserved"}

// A Gate admits callers.
type Gate struct {
	Keys     *auth.Keys
	Replicas *propose.Set
	// Revoked fails for a token that is revoked, or may be. It may be nil.
	Revoked func(context.Context, *auth.Grant) error
	// Suspended fails for an owner that is suspended, or may be. It may be nil.
	Suspended func(ctx context.Context, owner string) error
	// InFlight may be nil.
	InFlight *InFlight
	// PreviousKeys has the secrets that were replaced. It may be nil.
	PreviousKeys *auth.Keys
	// Limits may be nil.
	Limits *limit.Keeper
	Lander *land.Lander
	// Spellings may be nil.
	Spellings *spelling.Keeper
	// MaxUnread, unless zero, takes the place of maxUnread.
	MaxUnread time.Duration
}

// maxUnread is how long a change with no key and no position may lie unread. It is as long as a verdict is waited for.
const maxUnread = 12 * time.Second

// CheckUnread is for a change with no key and no position. One that has lain unread for long may have been given up, and nothing else would show it.
func (g *Gate) CheckUnread(ctx context.Context) error {
	if hangup.Unread(ctx) < cmp.Or(g.MaxUnread, maxUnread) {
		return nil
	}
	return &Denial{Cause: Unavailable, Reason: "the request lay unread for so long that you may have given it up; nothing was changed, so try again"}
}

// Identify returns the grant of a token.
func (g *Gate) Identify(ctx context.Context, token string) (*auth.Grant, error) {
	grant, err := g.Keys.Verify(token)
	if errors.Is(err, auth.ErrNoToken) {
		return nil, &Denial{Cause: Unauthenticated, Reason: "a token is needed: give it as the password, or as a bearer token"}
	} else if err != nil {
		return nil, &Denial{Cause: Unauthenticated, Reason: err.Error()}
	}
	if err := g.checkRevoked(ctx, grant); err != nil {
		return nil, err
	}
	g.noteAdmitted(ctx, grant)
	return grant, nil
}

// Recheck fails if a token that was identified has since expired, been revoked or lost its key, or an owner that the request
// has visited is suspended. It is for requests that concern no repository. A [Caller] does it by itself.
func (g *Gate) Recheck(ctx context.Context, grant *auth.Grant) error {
	return g.recheck(ctx, grant, AnswerOf(ctx))
}

func (g *Gate) recheck(ctx context.Context, grant *auth.Grant, a *Answer) error {
	if grant != nil && !g.Keys.Now().Before(grant.Expires) {
		return &Denial{Cause: Unauthenticated, Reason: auth.ErrExpired.Error()}
	}
	return g.checkRequest(ctx, grant, a)
}

// checkRequest judges all that can end a request but its token's expiry.
func (g *Gate) checkRequest(ctx context.Context, grant *auth.Grant, a *Answer) error {
	if err := g.checkRevoked(ctx, grant); err != nil {
		return err
	}
	return a.checkVisits(ctx)
}

var errUnknownSigner = errors.New("another server took its token, and this one has yet to be given the key that signed it")

// Ended is [land.Config.Ended].
func (g *Gate) Ended(ctx context.Context, grant *auth.Grant, signers []auth.Signer, validAt time.Time) (reason string, _ error) {
	var undecided error
	if len(signers) > 0 { // Before format 7 none were stored.
		if err := g.Keys.CheckSigners(signers); err != nil {
			if !g.Keys.MayBeNew(signers, validAt) || g.PreviousKeys.HasSecret(signers) {
				return err.Error(), nil
			}
			undecided = errUnknownSigner // Expiry or revocation ends it, whoever signed it.
		}
	}
	err := g.recheck(ctx, grant, nil)
	if denial, ok := errors.AsType[*Denial](err); ok {
		return denial.Reason, nil
	}
	return "", errors.Join(err, undecided)
}

func (g *Gate) checkRevoked(ctx context.Context, grant *auth.Grant) error {
	if grant == nil {
		return nil
	}
	if g.Revoked != nil {
		if err := g.Revoked(ctx, grant); err != nil {
			return err
		}
	}
	if err := g.Keys.CheckSigner(grant); err != nil {
		return &Denial{Cause: Unauthenticated, Reason: err.Error()}
	}
	return nil
}

// Authorize returns the caller of a request, who must be closed, or a [*Denial].
func (g *Gate) Authorize(ctx context.Context, r Request, repo wal.Repo, need auth.Access) (*Caller, error) {
	if repo.Reserved() {
		return nil, errReserved
	}
	grant, denial := g.Identify(ctx, r.Token)
	if denial == nil && !grant.Allows(string(repo), need) {
		denial = lacks(need, repo)
	}
	badToken := grant == nil && r.Token != ""
	if denial != nil && (need != auth.Read || badToken) {
		return nil, denial
	}
	c := &Caller{request: r, door: door{gate: g, replica: g.Replicas.Open(repo), token: grant, unlessPublic: denial, creates: r.Creates}}
	var err error
	if denial != nil {
		err = c.door.admitIfPublic(ctx)
	}
	if err == nil {
		err = c.door.enter(ctx, r)
	}
	if denial == nil {
		c.Grant = c.door.token
	}
	if err == nil {
		err = c.countRequest(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	if r.Patient {
		c.door.arrived = time.Now()
		c.door.arrival = c.door.replica.BeginConfirmPatiently()
	} else if !r.OnlyReads {
		c.door.arrive()
	}
	return c, nil
}

// PositionToSeal returns the present end of a log to a request whose token is not yet known, and whose client must not learn it.
// A recent one would not do: the client's own last change would count against its next. See journal/decisions/redirect-at-once.md.
// As in checkPublic, no error shows that the repository exists. The position is then [UnknownPosition].
func (g *Gate) PositionToSeal(ctx context.Context, repo wal.Repo) (wal.Position, error) {
	r := g.Replicas.Open(repo)
	defer r.Close()
	head, err := r.BeginConfirmPresuming().Head(ctx) // Zero is an earlier position of any log, and the listing reads again.
	switch {
	case err == nil:
		return head.Index.Position, nil
	case errors.Is(err, replica.ErrUnconfirmed), ctx.Err() != nil:
		return 0, err
	}
	return UnknownPosition, nil
}

// UnknownPosition is more than any log reaches.
const UnknownPosition wal.Position = 1<<48 - 1

// PositionOfSource returns that of a second repository, which the caller may read and is about to fork or merge from.
// It is that request which counts against the source's owner, and not this one.
func (c *Caller) PositionOfSource(ctx context.Context, repo wal.Repo) (wal.Position, error) {
	source, err := c.door.gate.Authorize(ctx, Request{Token: c.request.Token, OnlyReads: true, counted: true}, repo, auth.Read)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	head, err := source.door.confirmHead(ctx)
	if err != nil {
		return 0, err
	}
	if alive, err := head.Index.Alive(ctx, repo, source.door.replica.ReadFile); !alive || err != nil {
		return 0, cmp.Or(err, error(ErrNotFound))
	}
	return head.Index.Position, nil
}

// AlsoRead returns the same request's caller of a second repository, who must be closed.
// One of the two snapshots must wait for the other, so both callers are bound now.
func (c *Caller) AlsoRead(ctx context.Context, name string) (*Caller, error) {
	repo, err := wal.ParseRepo(name)
	if err != nil {
		return nil, &Denial{Cause: Malformed, Reason: err.Error()}
	}
	c.door.arrive()
	other, err := c.door.gate.Authorize(ctx, c.request, repo, auth.Read)
	if err == nil {
		other.door.arrive()
	}
	return other, err
}

func lacks(need auth.Access, repo wal.Repo) error {
	return &Denial{Cause: Forbidden, Reason: fmt.Sprintf("the token does not give %s access to %s", need, repo)}
}

// admitIfPublic may still deny for [replica.RecentAge] after a repository is made public.
// Every Git fetch starts with a request that has no token, and a fresh read of the
// index to refuse it would add a read to each fetch. Success only admits the caller:
// [Caller.Read] checks again, against the snapshot that is served.
//
// An outage is reported as such, since after a denial Git would send its token and wait
// as long again. Any other failure becomes a denial, since it would show that the
// repository exists.
func (d *door) admitIfPublic(ctx context.Context) error {
	head, err := d.replica.LatelyConfirmedHead(ctx)
	if errors.Is(err, replica.ErrUnconfirmed) {
		return err
	}
	if err != nil || !head.Index.MaybePublic {
		return d.unlessPublic
	}
	snapshot, err := d.replica.Recent(ctx)
	if err != nil {
		return d.unlessPublic
	}
	defer snapshot.Release()
	return d.checkPublic(snapshot)
}
