package land

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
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
}

// beginWait logs a landing that has been tried, and is to wait for its checks.
func (l *Lander) beginWait(ctx context.Context, t Target, o *order, r Request) (result Result, _ error) {
	stored := storedOrder{
		Strategy: r.Strategy, Old: r.Old, Message: r.Message, Author: r.Author, Committer: r.Committer, Options: r.Options,
		Administers: r.Administers, Token: r.Grant.ID, Parents: r.Grant.Parents, ExpiresUnix: r.Grant.Expires.Unix(), Accounts: r.Accounts,
		Signers: r.Grant.Signers(), TrustedUnixMicros: r.Arrived.UnixMicro(),
	}
	order, err := cbor.Marshal(stored)
	if err != nil {
		return result, err
	}
	if over := len(order) - wal.MaxOrderBytes; over > 0 {
		return result, unlandable("the message and options are %d bytes too long for a landing that waits", over)
	}
	err = t.WithSnapshot(ctx, t.Recent, nil, func(s *replica.Snapshot) (err error) {
		// The log answers for what comes after this snapshot.
		if err := o.checkStillMeant(ctx, s, r); err != nil {
			return err
		}
		begin := &wal.BeginWait{Wait: wal.Wait{Source: r.WaitingRef, Commit: r.Source, Branch: r.Branch, Order: order}}
		e := wal.Entry{Actor: r.Grant.Subject, Agent: r.Grant.Agent, Since: s.Position, Request: r.Identity, BeginWait: begin}
		if s.Gate.WaitCounts.Marker == "" {
			if begin.Marker, err = l.Mark(ctx, s.State); err != nil {
				return err
			}
		}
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
			result.Position = verdict.Position
			return nil
		}
	})
	return result, err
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

// LandReady makes one attempt at each of a repository's landings whose checks have passed. Any number of servers may do so at once.
func (l *Lander) LandReady(ctx context.Context, repo wal.Repo) error {
	return guard.Run(func() error { return l.landReady(ctx, repo) })
}

func (l *Lander) landReady(ctx context.Context, repo wal.Repo) (failure error) {
	p := l.Replicas.Open(repo)
	defer p.Close()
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

func (l *Lander) landWait(ctx context.Context, p *propose.Proposer, s *wal.State, w wal.Wait) error {
	var stored storedOrder
	if err := decoding.Unmarshal(w.Order, &stored); err != nil {
		return fmt.Errorf("read the landing of %s: %w", w.Source, err)
	}
	grant := &auth.Grant{ID: stored.Token, Parents: stored.Parents, Subject: w.Actor, Expires: time.Unix(stored.ExpiresUnix, 0)}
	r := Request{
		Change: Change{
			Branch: w.Branch, Source: w.Commit, Strategy: stored.Strategy, Old: stored.Old,
			Message: stored.Message, Author: stored.Author, Committer: stored.Committer,
		},
		Options: stored.Options, Identity: w.Request(), Arrived: time.Now(),
		Grant: grant, Accounts: stored.Accounts, Administers: stored.Administers,
	}
	newOrder := func() *order {
		o := l.newOrder(s.Repo, r)
		o.Landing.Actor, o.Landing.Agent = w.Actor, w.Agent
		o.Landing.Since = s.Position
		o.Landing.Waited = w.Position
		return o
	}
	// A revocation is forgotten once its token has expired, so no landing may outlast that.
	reason, err := l.Ended(ctx, grant, stored.Signers, time.UnixMicro(stored.TrustedUnixMicros))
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
