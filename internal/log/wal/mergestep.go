package wal

import (
	"cmp"
	"slices"

	"kedge.dev/kedge/internal/git"
)

// A QueueStep is a server's [Move], as a [Push]. The first update is of the queue's branch, and moves it only if the step
// lands. The others are of its candidates' refs. Any number of servers may propose steps: one that is out of date is refused.
type QueueStep struct {
	// Landed is all the members of the candidates that the branch takes.
	Landed []QueuedLanding `cbor:"1,keyasint,omitempty"`
	// Added, unless empty, is a new candidate, which was made on Onto. Successors are what its squashes and rebases made.
	Added      Members     `cbor:"2,keyasint,omitempty"`
	Onto       git.ID      `cbor:"3,keyasint,omitzero"`
	Successors []Successor `cbor:"4,keyasint,omitempty"`
	// Parked is the free landings that fit on the branch, and not on the chain. They are free again when that lands or is cut.
	Parked []Position `cbor:"5,keyasint,omitempty"`
	Ended  []Ending   `cbor:"6,keyasint,omitempty"`
	// Blamed, from format 10 on, is those of [Queue.Culprits] whose cleared landings may all still land.
	Blamed []git.ID `cbor:"7,keyasint,omitempty"`
	// Released, from format 10 on, is a member that can be neither landed nor dropped for now. The chain is cut at its candidate.
	Released Position `cbor:"8,keyasint,omitempty"`

	// Believed is as in a [Stack].
	Believed bool `cbor:"-"`
}

// A QueuedLanding is a member whose token its server has just checked, with the push options of its order.
type QueuedLanding struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	Options  []string
}

// An Ending drops the landing that began to wait at a position. With no reason, the branch already has it.
type Ending struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	Reason   string
}

func (k *QueueStep) valid(updates []Update) bool {
	if len(updates) == 0 {
		return false
	}
	branch := updates[0]
	isForeign := func(u Update) bool {
		return u.Old.IsZero() == u.New.IsZero() || u.Name != CandidateRef(branch.Name, cmp.Or(u.Old, u.New))
	}
	lands, builds := len(k.Landed) > 0, len(k.Added)+len(k.Parked)+len(k.Ended) > 0
	return lands == (branch.Old != branch.New) && !(lands && builds) && (k.Released == 0 || !(lands || builds)) &&
		!branch.Forced && len(k.Added) <= MaxMembers &&
		!slices.ContainsFunc(updates[1:], isForeign)
}

// Passed returns the members of the first candidates.
func (q Queue) Passed(candidates int) (members Members) {
	for _, c := range q.Chain[:candidates] {
		members = append(members, c.Members...)
	}
	return members
}

// lengthTo returns how many candidates the branch takes by moving to a commit, or zero if that is none's.
func (q Queue) lengthTo(commit git.ID) int {
	return 1 + slices.IndexFunc(q.Chain, func(c Candidate) bool { return c.Members.Commit() == commit })
}

// After returns the queue's chain as a step leaves it, which moves the branch to tip.
func (q Queue) After(k *QueueStep, tip git.ID) Queue {
	if len(k.Landed) > 0 {
		q.Chain = q.Chain[q.lengthTo(tip):]
	}
	if len(k.Added) > 0 {
		q.Chain = append(slices.Clip(q.Chain), Candidate{Members: k.Added})
	}
	return q
}

// judge holds the queue's promise: whatever a server proposes, the branch moves only to a candidate whose own checks have passed.
func (k *QueueStep) judge(q *queueEdit, branch Update) (Code, error) {
	if len(k.Landed) > 0 {
		same := func(m Member, l QueuedLanding) bool { return m.Position == l.Position }
		if !slices.EqualFunc(q.Passed(q.lengthTo(branch.New)), k.Landed, same) {
			return Outdated, nil
		}
		code, _, err := q.state.Checks().Judge(q.Branch, branch.New)
		return code, err
	}
	if len(k.Added) > 0 && (k.Onto != q.Tail(branch.Old) || len(q.Chain) == maxChain) {
		return Outdated, nil
	}
	for i, m := range k.Added {
		if !q.hasRow(freeKey(q.Branch)+positionKey(m.Position)) || k.Added[:i].has(m.Position) {
			return Outdated, q.err
		}
	}
	return Accepted, q.err
}

func (p *Push) applyQueueStep(s *State, e *Entry) (Verdict, error) {
	k, branch, event := p.Queue, p.Updates[0], Event{Kind: EventPush}
	q := s.editQueue(&event, branch.Name)
	q.blamed = k.Blamed
	if v, err := p.checkServersRefs(s); err != nil || v.Code != Accepted {
		return v, err
	}
	if code, err := k.judge(q, branch); err != nil || (code != Accepted && !k.Believed) {
		return Verdict{Code: code}, err
	}
	for i, m := range q.Passed(q.lengthTo(branch.New)) {
		if i < len(k.Landed) {
			w := q.wait(m.Position)
			event.Landed = append(event.Landed, Landed{Actor: w.Actor, Agent: w.Agent, Source: w.Commit, New: m.New, Options: k.Landed[i].Options, Undoes: w.Undoes})
			q.ended = append(q.ended, WaitChange{Wait: w, New: m.New})
		}
	}
	q.Queue = q.After(k, branch.New)
	if len(k.Landed) > 0 {
		q.unpark()
	}
	for _, m := range k.Added {
		q.unfree(m.Position)
	}
	for _, position := range k.Parked {
		if len(q.Chain) > 0 && q.hasRow(freeKey(q.Branch)+positionKey(position)) {
			q.unfree(position)
			s.setRow(parkedKey(q.Branch)+positionKey(position), q.wait(position).Source)
		}
	}
	for _, ending := range k.Ended {
		how := WaitChange{Wait: q.wait(ending.Position), Reason: ending.Reason}
		if how.Reason == "" {
			how.New = branch.New
		}
		q.remove(ending.Position)
		q.ended = append(q.ended, how)
	}
	if i := slices.IndexFunc(q.Chain, func(c Candidate) bool { return c.Members.has(k.Released) }); i >= 0 {
		q.cut(i)
	}
	s.appendPack(p.Pack)
	s.recordSuccessors(k.Successors) // They count only for a branch that comes to have them.
	needed := q.Commits()
	for i, u := range p.Updates {
		// A candidate may have come to be needed again since the step was made.
		if u.Old != u.New && (i == 0 || !needed[u.Old]) {
			s.update(u, e)
			event.Updates = append(event.Updates, u)
		}
	}
	if err := q.settle(); err != nil {
		return Verdict{}, err
	}
	return s.acceptServers(e, event)
}

// checkServersRefs is for the refs that servers keep by themselves, which no protection binds.
func (p *Push) checkServersRefs(s *State) (Verdict, error) {
	for i, u := range p.Updates {
		current, _, err := s.Refs.Get(u.Name)
		if err != nil {
			return Verdict{}, err
		} else if current.ID != u.Old {
			return refuseUpdate(i, Moved)
		} else if !u.Old.IsZero() || u.New.IsZero() {
			continue
		}
		if other, err := s.Refs.Conflict(u.Name, ""); err != nil {
			return Verdict{}, err
		} else if other != "" {
			return refuseUpdate(i, Clash)
		}
	}
	return verdict(Accepted)
}

// acceptServers records what a server's own push has changed, if clients can see any of it.
func (s *State) acceptServers(e *Entry, event Event) (Verdict, error) {
	if err := s.Waits().admitDeferred(&event); err != nil {
		return Verdict{}, err
	}
	switch {
	case len(event.Updates) > 0:
		s.deletions.note(s.Position, event.Updates)
		s.Recent.noteUpdates(s, e.Actor, event.Updates)
	case len(event.Waits) > 0:
		event.Kind = EventWait
	default:
		return verdict(Accepted)
	}
	return s.accept(e, event)
}
