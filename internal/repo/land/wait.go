package land

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// maxReadyAtOnce bounds one repository's waiting landings that are on their way to a stacker.
	maxReadyAtOnce = 256
	// ownActor is who the log says has dropped a landing whose token has ended.
	ownActor = "kedge"
)

// A storedOrder is a [wal.Wait.Order].
type storedOrder struct {
	Strategy    Strategy  `cbor:"1,keyasint"`
	Old         *git.ID   `cbor:"2,keyasint,omitempty"`
	Message     string    `cbor:"3,keyasint,omitempty"`
	Author      git.Ident `cbor:"4,keyasint,omitempty"`
	Committer   git.Ident `cbor:"5,keyasint,omitempty"`
	Options     []string  `cbor:"6,keyasint,omitempty"`
	Administers bool      `cbor:"7,keyasint,omitempty"`
	// The rest is enough to tell whether the token has ended, and not to use it.
	Token       string        `cbor:"8,keyasint,omitempty"`
	Parents     []string      `cbor:"9,keyasint,omitempty"`
	ExpiresUnix int64         `cbor:"10,keyasint"`
	Accounts    []wal.Account `cbor:"11,keyasint,omitempty"`
	// Signers, and when a server still trusted them, are stored from format 7 on.
	Signers           []auth.Signer `cbor:"200,keyasint,omitempty"`
	TrustedUnixMicros int64         `cbor:"201,keyasint,omitempty"`
	// Issued is stored from format 9 on. No subject was revoked before that.
	Issued int64 `cbor:"202,keyasint,omitempty"`
}

// beginWait logs a landing that has been tried, and is to wait for its checks.
func (l *Lander) beginWait(ctx context.Context, t Target, o *order, r Request, offer *push.Offer) (position wal.Position, _ error) {
	stored := storedOrder{
		Strategy: r.Strategy, Old: r.Old, Message: r.Message, Author: r.Author, Committer: r.Committer, Options: r.Options,
		Administers: r.Administers, Token: r.Grant.ID, Parents: r.Grant.Parents, ExpiresUnix: r.Grant.Expires.Unix(), Accounts: r.Accounts,
		Signers: r.Grant.Signers(), TrustedUnixMicros: r.Arrived.UnixMicro(),
	}
	if t.Format() >= wal.Format9 {
		stored.Issued = r.Grant.Issued
	}
	order, err := cbor.Marshal(stored)
	if err != nil {
		return 0, err
	}
	if over := len(order) - wal.MaxOrderBytes; over > 0 {
		return 0, unlandable("the message and options are %d bytes too long for a landing that waits", over)
	}
	isKept := r.WaitingRef == ""
	if isKept {
		r.WaitingRef = wal.KeptRef(r.Branch, r.Source, r.Grant.Holder())
	}
	// The log answers for what comes after the snapshot.
	prepare := func(s *replica.Snapshot) (begin *wal.BeginWait, err error) {
		begin = &wal.BeginWait{Wait: wal.Wait{Source: r.WaitingRef, Commit: r.Source, Branch: r.Branch, Order: order}}
		if err = o.checkStillMeant(ctx, s, r); err == nil && s.Gate.WaitCounts.Marker == "" {
			begin.Marker, err = l.Mark(ctx, s.State)
		}
		return begin, err
	}
	if isKept {
		return keepSource(ctx, t, r, offer, prepare)
	}
	err = t.WithSnapshot(ctx, t.Recent, nil, func(s *replica.Snapshot) error {
		begin, err := prepare(s)
		if err != nil {
			return err
		}
		e := wal.Entry{Actor: r.Grant.Subject, Agent: r.Grant.Agent, Since: s.Position, Request: r.Identity, BeginWait: begin}
		switch verdict, err := t.Submit(ctx, propose.Submission{Base: s.State, Entry: e}); {
		case err != nil:
			return err
		case verdict.Code == wal.Stale:
			return replica.ErrOvertaken
		case verdict.Code == wal.Moved:
			return &Refusal{Verdict: verdict, Reason: "the source has moved"}
		case verdict.Code != wal.Accepted:
			return &Refusal{Verdict: verdict, Reason: verdict.Code.String()}
		default:
			position = verdict.Position
			return nil
		}
	})
	return position, err
}

// answerRepeatedWait completes a trial's result, if the request repeats a push that has landed, or is in a merge queue.
// To replace that one would set back every later candidate. The API's requests are always logged, since they may have keys.
func (r *Request) answerRepeatedWait(s *replica.Snapshot, result *Result) (isRepeat bool, _ error) {
	if !r.Waits || r.DryRun || r.PushedTo == "" {
		return false, nil
	}
	if result.NoChange != nil && !result.NoChange.LandedAs.IsZero() {
		return true, nil
	}
	w, errWait := s.Waits().Get(wal.KeptRef(r.Branch, r.Source, r.Grant.Holder()))
	checks, _, errChecks := s.Checks().Judge(r.Branch, r.Source)
	if err := cmp.Or(errWait, errChecks); err != nil || w.Position == 0 || checks != wal.Accepted || !s.Settings.HasQueue(r.Branch) {
		return false, err
	}
	var stored storedOrder
	if err := decoding.Unmarshal(w.Order, &stored); err != nil {
		return false, err
	}
	// A push's options are all of its order.
	isRepeat = stored.Token == r.Grant.ID && stored.ExpiresUnix == r.Grant.Expires.Unix() && slices.Equal(stored.Options, r.Options)
	if isRepeat {
		*result = Result{Position: w.Position, ID: r.Source}
	}
	return isRepeat, nil
}

// keepSource stores what a landing has brought, in the entry that begins its wait.
func keepSource(ctx context.Context, t Target, r Request, offer *push.Offer, prepare func(*replica.Snapshot) (*wal.BeginWait, error)) (wal.Position, error) {
	switch {
	case t.Format() < wal.Format9:
		return 0, unlandable("below format level 9, only a branch of this repository can wait for checks")
	case git.CheckRefName(r.WaitingRef) != nil:
		return 0, unlandable("the name of the branch is too long; push the change to a branch, and have that wait")
	}
	position, err := offer.Log(ctx, func(s *replica.Snapshot, logged *push.Request) error {
		ref, _, err := s.Refs.Get(r.WaitingRef)
		if err == nil {
			logged.Updates = []wal.Update{{Name: r.WaitingRef, Old: ref.ID, New: r.Source, Forced: !ref.ID.IsZero() && ref.ID != r.Source}}
			logged.Agent, logged.Identity = r.Grant.Agent, r.Identity
			logged.Wait, err = prepare(s)
		}
		return err
	})
	if refused, ok := errors.AsType[*push.Refusal](err); ok && refused.Verdict.Code != wal.Accepted {
		err = &Refusal{Verdict: refused.Verdict, Reason: refused.Reason}
	}
	return position, err
}

// checkRoomForCandidates refuses a landing that its branch's queue could never test.
func (r *Request) checkRoomForCandidates(s *replica.Snapshot) error {
	if !r.Waits || !s.Settings.HasQueue(r.Branch) {
		return nil
	}
	name := wal.CandidateRef(r.Branch, r.Source)
	if git.CheckRefName(name) != nil {
		return unlandable("the name of the branch is too long for a merge queue")
	}
	other, err := s.Refs.Conflict(name, "")
	if other != "" {
		return unlandable("the ref %s is in the way of the merge queue's candidates; delete it", other)
	}
	return err
}

// checksRefusal names the check that keeps a landing from being admitted.
func checksRefusal(s *wal.State, o *order) error {
	code, name, err := s.Checks().Judge(o.Branch, o.Source)
	if err != nil {
		return err
	}
	r := refusal(code)
	r.Reason += ": " + name
	return r
}

// LandReady makes one attempt at each of a repository's landings whose checks have passed, and moves its queues on. Any number of servers may do so at once.
func (l *Lander) LandReady(ctx context.Context, repo wal.Repo) error {
	p := l.Replicas.Open(repo)
	defer p.Close()
	return guard.Run(func() error { return errors.Join(l.landReady(ctx, p), l.advanceQueues(ctx, p)) })
}

func (l *Lander) landReady(ctx context.Context, p *propose.Proposer) (failure error) {
	for after := wal.Position(0); ; {
		var (
			ready []wal.Wait
			state *wal.State
		)
		err := p.WithSnapshot(ctx, p.Recent, nil, func(s *replica.Snapshot) (err error) {
			if state = s.State; s.HasReadyLandings() {
				ready, err = s.Waits().Ready(after, maxReadyAtOnce)
			}
			return err
		})
		if err != nil {
			return err
		}
		var attempts errgroup.Group
		for _, w := range ready {
			after = w.Position
			attempts.Go(guard.Func(func() error { return l.landWait(ctx, p, state, w) }))
		}
		failure = cmp.Or(attempts.Wait(), failure)
		if len(ready) < maxReadyAtOnce {
			return failure
		}
	}
}

// resume returns the request of a waiting landing, and why its token no longer allows it, if it does not.
func (l *Lander) resume(ctx context.Context, repo wal.Repo, w wal.Wait) (r Request, ended string, err error) {
	var stored storedOrder
	if err := decoding.Unmarshal(w.Order, &stored); err != nil {
		return r, "", fmt.Errorf("read the landing of %s: %w", w.Source, err)
	}
	// A revocation is forgotten some time after its token has expired, so no landing may outlast that.
	expires := time.Unix(stored.ExpiresUnix, 0).Add(wal.WaitGrace)
	r = Request{
		Change: Change{
			Branch: w.Branch, Source: w.Commit, Strategy: stored.Strategy, Old: stored.Old,
			Message: stored.Message, Author: stored.Author, Committer: stored.Committer,
		},
		Options: stored.Options, Identity: w.Request(), Arrived: time.Now(), Accounts: stored.Accounts, Administers: stored.Administers,
		Grant: &auth.Grant{ID: stored.Token, Parents: stored.Parents, Subject: w.Actor, Agent: w.Agent, Expires: expires, Issued: stored.Issued, Owner: repo.Owner()},
	}
	ended, err = l.Ended(ctx, r.Grant, stored.Signers, time.UnixMicro(stored.TrustedUnixMicros))
	return r, ended, err
}

func (l *Lander) landWait(ctx context.Context, p *propose.Proposer, s *wal.State, w wal.Wait) error {
	r, reason, err := l.resume(ctx, s.Repo, w)
	newOrder := func() *order {
		o := l.newOrder(s.Repo, r)
		o.Landing.Actor, o.Landing.Agent = w.Actor, w.Agent
		o.Landing.Since = s.Position
		o.Landing.Waited = w.Position
		return o
	}
	if err == nil && reason == "" {
		reason, err = l.lacksLFS(ctx, p, newOrder(), r)
	}
	if err != nil {
		return err
	} else if reason != "" {
		_, err := p.Propose(ctx, s, wal.Entry{Actor: ownActor, DropWait: &wal.DropWait{Source: w.Source, Position: w.Position, Reason: reason}})
		return err
	}
	o := newOrder()
	rand.Read(o.Landing.ID[:])
	_, err = l.send(ctx, o) // The stacker checks the token again.
	return err
}
