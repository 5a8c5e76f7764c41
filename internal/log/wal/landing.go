package wal

import (
	"slices"
	"time"

	"kedge.dev/kedge/internal/git"
)

// A landing may be sent to several servers, and each may merge it onto whatever the branch is by then.
// So the old value of the branch cannot keep it from applying twice. Its id does: the state remembers
// each landing's answer, refusals included, and takes no stack that answers a landing again.

// LandingLifetime is how long after it was sent, by the bucket's clock, a landing can still be answered.
// Answers are remembered for twice as long, which outweighs the thinning of a [Timeline].
const LandingLifetime = 30 * time.Second

// maxLandingRefusalBytes bounds the landings' answers that are remembered with their details.
const maxLandingRefusalBytes = refusalWeight * (32 << 20)

// A Stack is the landings that one [Push] answers, in the order in which they were merged. The push
// has one update, which may leave the branch as it is. With no update, as format 4 allowed, it only stores its pack.
type Stack struct {
	Landings []Landing `cbor:"1,keyasint,omitempty"`
	// Uploads are the packs of its large landings, and are listed before the push's own. Each was checked in the entry's generation.
	Uploads []*Pack `cbor:"3,keyasint,omitempty"`

	// Believed takes the stacker's word on who is admitted. It is for a rescue, whose state may have lost its checks.
	Believed bool `cbor:"-"`
	// ignoresNamesakes is true of some stacks of format 4.
	ignoresNamesakes bool
}

// A Landing is one request to merge something into a branch, with its outcome.
type Landing struct {
	// ID is new each time that the landing is sent after it was withdrawn.
	ID RequestID `cbor:"1,keyasint"`
	// Since is the position of the log when it was sent.
	Since Position `cbor:"2,keyasint"`
	// Accounts are its sender's, as in a [Key].
	Accounts []Account `cbor:"3,keyasint,omitempty"`
	Request  Request   `cbor:"8,keyasint,omitzero"`
	Landed
	Code Code `cbor:"5,keyasint,omitempty"`
	// Refusal is a reason and then paths, with a zero byte before each. No verdict depends on it.
	Refusal []byte `cbor:"6,keyasint,omitempty"`
	// Administers says that its sender is an administrator of all refs.
	Administers bool `cbor:"7,keyasint,omitempty"`
	// Waited, unless zero, is the position of the [Wait] at which this is an attempt.
	Waited Position `cbor:"15,keyasint,omitempty"`
	// Successors are the commits that a squash or a rebase has made. Like NoChange, they are set from format 9 on.
	Successors []Successor `cbor:"540,keyasint,omitempty"`
	NoChange   *NoChange   `cbor:"541,keyasint,omitempty"`
}

// NoChange says that a landing was accepted, and left its branch as it was.
type NoChange struct {
	// LandedAs is the commit by which the branch already had the source. It is zero if the source merely changes no file.
	LandedAs git.ID `cbor:"1,keyasint,omitzero"`
}

// Landed is what an [Event] tells of a landing.
type Landed struct {
	Actor string `cbor:"10,keyasint,omitempty"`
	Agent string `cbor:"14,keyasint,omitempty"`
	// RequestName is as in an [Entry].
	RequestName string `cbor:"73,keyasint,omitempty"`
	// Source is zero for a commit that the server made from edits.
	Source git.ID `cbor:"11,keyasint,omitzero"`
	// New is the branch's value after the landing.
	New     git.ID   `cbor:"12,keyasint,omitzero"`
	Options []string `cbor:"13,keyasint,omitempty"`
	// Undoes, from format 10 on, stands for what a revert takes out: a commit, back to a base.
	Undoes git.ID `cbor:"1200,keyasint,omitzero"`
}

// A LostStack tells a server that keeps winning the races for a branch that it has a rival.
type LostStack struct {
	_        struct{} `cbor:",toarray"`
	Branch   string
	Position Position
	// ID and Since are those of the stack's first landing that had no answer.
	ID    RequestID
	Since Position
}

// Awaits reports whether a stack that lost a race has a landing that is still to be answered.
func (s *State) Awaits(lost LostStack) bool {
	return s.isPending(Landing{ID: lost.ID, Since: lost.Since})
}

// Answer returns what has become of a landing. If its repository has been deleted, that is the answer.
func (s *State) Answer(l *Landing) (Outcome, *Receipt) {
	switch receipt, answered := s.receipts.get(l.ID); {
	case answered:
		return Decided, receipt
	case l.Since < max(s.Log.Purged, s.Timeline.Ago(LandingLifetime)):
		return Forgotten, nil
	case !s.aliveSince(l.Since):
		return Decided, &Receipt{Verdict: Verdict{Code: NoRepository}}
	}
	return Pending, nil
}

func (s *State) isPending(l Landing) bool {
	outcome, _ := s.Answer(&l)
	return outcome == Pending
}

// AdmitLanding returns what earlier answers and the protections say to a landing.
func (s *State) AdmitLanding(branch string, l *Landing) (Code, error) {
	if code := s.admit(l.Request, l.Refusal); code != Accepted {
		return code, nil
	}
	if l.Waited != 0 {
		if w, err := s.Waits().of(branch, l); err != nil || w.Position == 0 {
			return Withdrawn, err
		}
	}
	// A landing can only move its branch forward, so the values do not matter.
	return s.guardOfLanding(l).Judge(Update{Name: branch, Old: someID, New: otherID}, s.Refs, s.Refs)
}

// byAdmission reports whether the code is a refusal by [State.AdmitLanding].
func (c Code) byAdmission() bool {
	return c == Repeated || c == NoRoomForKey || c == TooOld || c == ProtectedFromWriter || c == ProtectedFromShadow ||
		c == Mirrored || c == ChecksPending || c == ChecksFailed || c == Queued
}

func (p *Push) validStack() bool {
	if len(p.Updates) == 0 {
		return len(p.Stack.Landings)+len(p.Stack.Uploads) == 0
	}
	u, malformed := p.Updates[0], slices.ContainsFunc(p.Stack.Uploads, func(p *Pack) bool { return !p.valid() })
	return len(p.Updates) == 1 && !u.Forced && u.Old.IsZero() == u.New.IsZero() && !malformed
}

// applyStack gives all the answers of a stack, or none.
func (p *Push) applyStack(s *State, e *Entry) (Verdict, error) {
	switch {
	case s.Life != Alive:
		return verdict(NoRepository)
	case p.checkObjects(s, e) == Stale || slices.ContainsFunc(p.Stack.Uploads, func(p *Pack) bool { return !s.MayLink(p) }):
		return verdict(Stale)
	case s.OpenHash && len(p.packs()) > 0: // Objects land only on a branch that exists.
		return verdict(Outdated)
	case len(p.Updates) == 0:
		s.appendPack(p.Pack)
		return verdict(Accepted)
	}
	u := p.Updates[0]
	current, _, err := s.Refs.Get(u.Name)
	switch {
	case err != nil:
		return Verdict{}, err
	case current.ID != u.Old:
		if i := slices.IndexFunc(p.Stack.Landings, s.isPending); i >= 0 {
			s.Pushes.LostStack = LostStack{Branch: u.Name, Position: s.Position, ID: p.Stack.Landings[i].ID, Since: p.Stack.Landings[i].Since}
		}
		return verdict(Moved)
	case !u.Old.IsZero() && s.ChangedAt(current) > e.Since:
		return verdict(Stale)
	}
	if stands, err := p.Stack.stands(s, u.Name); err != nil {
		return Verdict{}, err
	} else if !stands {
		return verdict(Outdated)
	}
	event, tip := Event{Kind: EventPush, Updates: p.Updates}, u.Old
	for _, l := range p.Stack.Landings {
		s.answerLanding(e, &l)
		if err := s.Waits().answered(&event, u.Name, &l); err != nil {
			return Verdict{}, err
		}
		if l.Code == Accepted && l.New != tip {
			event.Landed = append(event.Landed, l.Landed)
			s.recordSuccessors(l.Successors)
			tip = l.New
		}
	}
	if u.Old != u.New {
		for _, upload := range p.Stack.Uploads {
			s.appendPack(upload)
		}
		s.appendPack(p.Pack)
		s.update(u, e)
		s.Recent.noteUpdates(s, e.Actor, p.Updates)
		return s.accept(e, event)
	}
	if len(event.Waits) > 0 {
		return s.accept(e, Event{Kind: EventWait, Waits: event.Waits})
	}
	return verdict(Accepted)
}

// stands reports whether each landing is still to be answered, and is admitted or not as its stacker found.
func (k *Stack) stands(s *State, branch string) (bool, error) {
	seen := make(map[RequestID]bool, len(k.Landings))
	first := func(id RequestID) bool {
		defer func() { seen[id] = true }()
		return !seen[id]
	}
	for _, l := range k.Landings {
		outcome, _ := s.Answer(&l)
		admitted, err := s.AdmitLanding(branch, &l)
		if err != nil {
			return false, err
		}
		if admitted == ProtectedFromShadow && k.ignoresNamesakes {
			admitted = Accepted
		}
		if k.Believed {
			admitted = l.Code
		}
		misjudged := admitted != l.Code && (admitted != Accepted || l.Code.byAdmission())
		askedTwice := l.Request.ID != RequestID{} && !first(l.Request.ID)
		if outcome != Pending || !first(l.ID) || askedTwice || (misjudged && l.Code != Withdrawn) {
			return false, nil
		}
	}
	return true, nil
}

func (s *State) answerLanding(e *Entry, l *Landing) {
	receipt := Receipt{ID: l.ID, Verdict: Verdict{Code: l.Code, Position: s.Position}, New: l.New, Refusal: l.Refusal, Accounts: l.Accounts, NoChange: l.NoChange}
	s.answer(e, l.Request, receipt)
	// A landing is always answered, so only the details of a refusal are charged for.
	if len(l.Refusal) == 0 || !s.receipts.shelves[ofLandings].hasRoom(&receipt, maxLandingRefusalBytes) {
		receipt.Refusal, receipt.Accounts = nil, nil
	}
	s.receipts.addReceipt(ofLandings, receipt)
}

// These stand for any two values of a ref, where only the kind of update matters.
var someID, otherID = git.SHA1.ID([]byte{19: 1}), git.SHA1.ID([]byte{19: 2})
