package land

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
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
	// These are stored from format 10 on.
	Undated bool        `cbor:"203,keyasint,omitempty"`
	Fork    *ForkBranch `cbor:"204,keyasint,omitempty"`
	// OtherOwners is as in [auth.Grant].
	OtherOwners []string `cbor:"205,keyasint,omitempty"`
	// AdministersAll says that no suspension stops the token.
	AdministersAll bool `cbor:"206,keyasint,omitempty"`
}

// chargeAndWait is for a landing whose trial has added some bytes, or has found that it has landed.
func (l *Lander) chargeAndWait(ctx context.Context, t Target, o *order, r Request, offer *push.Offer, adds int64, landedAs git.ID) (Result, error) {
	w, result := wal.Wait{Commit: r.Source, Branch: r.Branch, Undoes: r.undoes}, Result{ID: r.Source}
	if t.Format() >= wal.Format10 && !landedAs.IsZero() {
		w.LandedAs = landedAs
		result.NoChange = &wal.NoChange{LandedAs: landedAs}
	}
	if r.WaitingRef == "" {
		adds = 0 // Its objects are charged for as a push's are.
	}
	err := t.Charge(ctx, adds+push.OptionBytes(r.Options)+int64(len(r.WaitingRef)+len(r.Message)), func() (err error) {
		result.Position, err = l.beginWait(ctx, t, o, r, w, offer)
		return err
	})
	return result, err
}

// beginWait logs a landing that has been tried, and is to wait for its checks.
func (l *Lander) beginWait(ctx context.Context, t Target, o *order, r Request, w wal.Wait, offer *push.Offer) (position wal.Position, _ error) {
	stored := storedOrder{
		Strategy: r.Strategy, Old: r.Old, Message: r.Message, Author: r.Author, Committer: r.Committer, Options: r.Options,
		Administers: r.Administers, Token: r.Grant.ID, Parents: r.Grant.Parents, ExpiresUnix: r.Grant.Expires.Unix(), Accounts: r.Accounts,
		Signers: r.Grant.Signers(), TrustedUnixMicros: r.Arrived.UnixMicro(), Undated: r.Undated, Fork: r.Fork,
	}
	if t.Format() >= wal.Format9 {
		stored.Issued = r.Grant.Issued
	}
	if t.Format() >= wal.Format10 {
		stored.OtherOwners, stored.AdministersAll = r.Grant.OtherOwners, r.Grant.Administers("*")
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
	w.Source, w.Order = r.WaitingRef, order
	if r.Fork != nil {
		w.Origin = wal.OriginOf(r.Source.Hash(), r.Fork.Repo, string(r.Fork.Name), r.Grant.Holder())
	}
	// The log answers for what comes after the snapshot.
	prepare := func(s *replica.Snapshot) (begin *wal.BeginWait, err error) {
		begin = &wal.BeginWait{Wait: w}
		if err = o.checkStillMeant(ctx, s, r, w); err == nil && s.Gate.WaitCounts.Marker == "" {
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

// keepSource stores what a landing has brought, in the entry that begins its wait.
func keepSource(ctx context.Context, t Target, r Request, offer *push.Offer, prepare func(*replica.Snapshot) (*wal.BeginWait, error)) (wal.Position, error) {
	switch {
	case t.Format() < wal.Format9:
		return 0, unlandable("below format level 9, only a branch of this repository can wait for checks")
	case git.CheckRefName(r.WaitingRef) != nil:
		return 0, unlandable("the name of the branch is too long; push the change to a branch, and have that wait")
	}
	position, err := offer.Log(ctx, r.lfsTerms(), func(s *replica.Snapshot, logged *push.Request) error {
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
	return position, asUnlandable(err)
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

// LandReady makes one attempt at each of a repository's landings whose checks have passed, and moves its queues on. Any number of servers may do so at once.
func (l *Lander) LandReady(ctx context.Context, repo wal.Repo) error {
	p := l.Replicas.Open(repo)
	defer p.Close()
	return guard.Run(func() error { return errors.Join(l.landReady(ctx, p), l.advanceQueues(ctx, p)) })
}

func (l *Lander) landReady(ctx context.Context, p *propose.Proposer) (failure error) {
	var (
		troubles = l.troublesOf(p.Repo())
		state    *wal.State
		slow     []wal.Wait
	)
	for after, more := wal.Position(0), true; more; {
		var ready []wal.Wait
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
			if troubles.isSlow(w) {
				slow = append(slow, w)
			} else {
				attempts.Go(guard.Func(func() error { return l.landWait(ctx, p, state, w) }))
			}
		}
		failure, more = cmp.Or(attempts.Wait(), failure), len(ready) == maxReadyAtOnce
	}
	// One at a time, since they may have been slow only together. A success wakes a server for the rest.
	_, slow = troubles.part(slow)
	for i, begun := 0, time.Now(); i < len(slow) && time.Since(begun) <= slowFailure; i++ {
		if troubles.isResting(slow[i]) {
			return cmp.Or(failure, errResting)
		}
		failure = cmp.Or(l.landWait(ctx, p, state, slow[i]), failure)
	}
	return failure
}

func (l *Lander) landWait(ctx context.Context, p *propose.Proposer, s *wal.State, w wal.Wait) (err error) {
	end := func(reason string) error {
		_, err := p.Propose(ctx, s, wal.Entry{Actor: ownActor, DropWait: &wal.DropWait{Source: w.Source, Position: w.Position, Reason: reason}})
		return err
	}
	if !w.LandedAs.IsZero() {
		return end("")
	}
	begun := time.Now()
	trial, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	t := l.resume(trial, s.Repo, w)[0]
	newOrder := func() *order {
		o := l.orderOf(s.Repo, t)
		o.Landing.Since = s.Position
		o.Landing.Waited = w.Position
		return o
	}
	if t.err == nil {
		t.err = l.judgeReady(trial, p, newOrder(), t.request)
	}
	took := time.Since(begun)
	defer func() { l.troublesOf(s.Repo).note(w.Position, took, err) }()
	if reason, err := reasonOf(t.err); err != nil {
		return err
	} else if reason != "" {
		return end(reason)
	}
	o := newOrder()
	rand.Read(o.Landing.ID[:])
	_, err = l.send(ctx, o) // The stacker checks the token again.
	return err
}

func (l *Lander) orderOf(repo wal.Repo, t turn) *order {
	o := l.newOrder(repo, t.request)
	o.Landing.Actor, o.Landing.Agent = t.Actor, t.Agent
	return o
}

// judgeReady leaves to the stacker the refusals that rest on the branch's value, or on the log's own state.
func (l *Lander) judgeReady(ctx context.Context, p *propose.Proposer, o *order, r Request) error {
	ctx, done := l.TakeTurns(ctx, branch{repo: o.Repo}.owner(), "orders")
	defer done()
	err := p.WithSnapshot(ctx, p.Recent, nil, func(s *replica.Snapshot) error {
		_, err := l.judge(ctx, p, s, o, r, false)
		return err
	})
	if refused, ok := errors.AsType[*Refusal](err); ok && refused.Verdict.Code != wal.Unlandable && refused.Verdict.Code != wal.ProtectedFromShadow {
		return nil
	}
	return err
}
