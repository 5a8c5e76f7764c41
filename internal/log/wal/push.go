package wal

import (
	"encoding/binary"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

// A Push changes refs, all of them or none.
type Push struct {
	// Updates names each ref once.
	Updates []Update `cbor:"1,keyasint"`
	// Pack holds the objects that the push brings, if any. With it, everything
	// that the updates name is in packs that were live in the entry's generation.
	Pack    *Pack    `cbor:"2,keyasint,omitempty"`
	Options []string `cbor:"3,keyasint,omitempty"`
	// Revision, unless zero, is that of the settings which called for the push.
	Revision Position `cbor:"9,keyasint,omitempty"`
	// Rights says what the pusher may do to the default branch.
	Rights DefaultBranchRights `cbor:"16,keyasint,omitempty"`
	// Stack, unless nil, makes the push one of landings, each of which has its own actor.
	Stack *Stack `cbor:"17,keyasint,omitempty"`
	// Lead is how far ahead of the log the entry's stamp was. See [State.LeadFor].
	Lead Position `cbor:"18,keyasint,omitempty"`
	// Lapsed, unless zero, is the pause that the push has waited out. See [Consent].
	Lapsed Position `cbor:"19,keyasint,omitempty"`
	// PackTag was a hint for committers of format 8. It is only decoded.
	PackTag string `cbor:"140,keyasint,omitempty"`
	// Submodules, from format 9 on, is those of the branches' new values, unless LacksSubmodules says that they could
	// not be read. BringsSubmodules says that some tree of the pack has one, if only in history. See [Submodules].
	Submodules       SubmoduleNames `cbor:"961,keyasint,omitempty"`
	LacksSubmodules  bool           `cbor:"962,keyasint,omitempty"`
	BringsSubmodules bool           `cbor:"963,keyasint,omitempty"`
	// From format 9 on, one of these can make it a push of refs that servers keep. See mergestep.go and keptsource.go.
	Queue        *QueueStep `cbor:"1100,keyasint,omitempty"`
	Wait         *BeginWait `cbor:"1101,keyasint,omitempty"`
	DeletesSpent bool       `cbor:"1102,keyasint,omitempty"`
	// Included is set from format 10 on. See waitincluded.go.
	Included []Included `cbor:"1210,keyasint,omitempty"`
}

// FewUpdates take about as long to apply as the rest of an entry does, and a few times its memory.
const FewUpdates = 8

// HasManyUpdates reports whether it is a push of over [FewUpdates] refs.
func (e *Entry) HasManyUpdates() bool { return e.Push != nil && len(e.Push.Updates) > FewUpdates }

// Believe has the push judged on its server's word, where the verdict would rest on checks or waiting landings.
func (p *Push) Believe() {
	switch {
	case p.Stack != nil:
		p.Stack.Believed = true
	case p.Queue != nil:
		p.Queue.Believed = true
	case p.Wait != nil:
		p.Wait.Believed = true
	}
}

// An Update changes one ref. A zero Old expects it to be absent, and a zero New
// deletes it. Whatever needs objects was worked out by the receiver.
type Update struct {
	Name   string `cbor:"1,keyasint"`
	Old    git.ID `cbor:"2,keyasint,omitzero"`
	New    git.ID `cbor:"3,keyasint,omitzero"`
	Peeled git.ID `cbor:"4,keyasint,omitzero"`
	// Forced says that New replaces Old without descending from it, or moves a tag.
	Forced bool `cbor:"5,keyasint,omitempty"`
	// ForwardOnly refuses the update if Git would need --force for it. Git's own
	// pushes set it only for a view's neighbours, since the client makes that check.
	ForwardOnly bool `cbor:"6,keyasint,omitempty"`
}

// needsForce reports whether the update is forced, or moves a tag.
func (u Update) needsForce() bool {
	moves := !u.Old.IsZero() && !u.New.IsZero() && u.Old != u.New
	return u.Forced || (moves && strings.HasPrefix(u.Name, "refs/tags/"))
}

// apply decides a push. Only the first final verdict of its request counts.
func (p *Push) apply(s *State, e *Entry) (Verdict, error) {
	s.Pushes.Lead = min(p.Lead, maxLead)
	if p.Lapsed == s.Restores.Waiting.Paused {
		s.Restores.Waiting.Paused = 0
	}
	if p.Stack != nil {
		return p.applyStack(s, e)
	}
	if e.Request.Key != nil {
		// Whether a log holds a repository must not depend on keys, which [Index.Alive] does not read.
		if s.Life != Alive {
			return verdict(NoRepository)
		}
		s.forgetOldReceipts(e)
	}
	if code := s.admit(e.Request, nil); code != Accepted {
		return verdict(code)
	}
	v, err := p.attempt(s, e)
	if err == nil && len(p.Updates) > 0 {
		receipt := Receipt{Verdict: v, New: p.Updates[0].New}
		if p.Wait != nil {
			receipt.NoChange = p.Wait.Wait.noChange()
		}
		s.answer(e, e.Request, receipt)
	}
	return v, err
}

// attempt applies the push, without regard to its request.
func (p *Push) attempt(s *State, e *Entry) (Verdict, error) {
	if p.checkObjects(s, e) == Stale {
		return verdict(Stale)
	}
	if p.isServers() {
		return p.applyServers(s, e)
	}
	if p.Revision != 0 && p.Revision != s.Settings.Revision {
		return verdict(Outdated)
	}
	if s.Life == Deleted {
		// The push begins a new repository under the old name. It is tried on
		// a clone, so that a refusal leaves the deleted one as it was.
		reborn := s.Clone()
		reborn.erase()
		v, err := p.attempt(reborn, e)
		if err == nil && v.Code == Accepted {
			*s = *reborn
		}
		return v, err
	}
	if v, err := p.check(s, e); err != nil || v.Code != Accepted {
		return v, err
	}
	isNew, defaultBranch := s.Life == Unborn, s.DefaultBranch
	if isNew {
		s.begin(e)
	}
	if h, chooses := p.hash(); chooses {
		s.fixHash(h)
	}
	s.appendPack(p.Pack)
	for _, u := range p.Updates {
		s.update(u, e)
	}
	s.keepDropped(p, e)
	s.deletions.note(s.Position, p.Updates)
	s.updateDefaultBranch(p, e.Actor)
	if s.noteIdle(p, e) && !isNew && s.DefaultBranch == defaultBranch {
		return verdict(Accepted)
	}
	s.Recent.noteUpdates(s, e.Actor, p.Updates)
	return s.accept(e, Event{Kind: EventPush, Updates: p.Updates, Options: p.Options})
}

// Try returns the verdict that a client's push would get at the state's position, its objects aside.
func (s *State) Try(p *Push, actor string, format Format) (Verdict, error) {
	if s.Life != Alive {
		s = NewState(s.Repo)
	}
	return p.check(s, &Entry{Actor: actor, Since: s.Position, Format: format})
}

// checkObjects returns [Stale] if the push's objects may have been collected.
func (p *Push) checkObjects(s *State, e *Entry) Code {
	mayBeSwept := p.Pack != nil && len(e.Inline) == 0 && e.Appendix == nil && !s.MayLink(p.Pack)
	if e.Generation != s.Generation || mayBeSwept {
		return Stale
	}
	return Accepted
}

func (s *State) appendPack(p *Pack) {
	if p != nil {
		s.Packs = append(s.Packs, p)
		s.Log.dropIntents(p)
	}
}

// check finds the first update that cannot be made, if there is one.
func (p *Push) check(s *State, e *Entry) (Verdict, error) {
	if h, ok := p.hash(); ok && !s.TakesHash(h) {
		return verdict(OtherHash)
	}
	guard, allowed := p.guard(s, e)
	if !allowed {
		return refuseUpdate(0, Mirrored)
	}
	deleted := s.deletions.after(e.Since, p.Updates)
	for i, u := range p.Updates {
		current, _, err := s.Refs.Get(u.Name)
		if err != nil {
			return Verdict{}, err
		}
		if current.ID != u.Old {
			return refuseUpdate(i, Moved)
		}
		if s.latestChange(u.Name, current, deleted) > e.Since {
			return refuseUpdate(i, Stale)
		}
		// The guard asks this again below. The first fault of the first update is the verdict.
		if code := guard.settings.Permit(u, e.Actor); code != Accepted {
			return refuseUpdate(i, code)
		}
		if e.Format >= Format9 && u.IsDropByMirror(p.Options) {
			if code := s.Settings.permitDrop(u); code != Accepted {
				return refuseUpdate(i, code)
			}
		}
		if s.deletesDefaultBranch(u) && p.Rights < MayChangeDefault {
			return refuseUpdate(i, DeletesDefault)
		}
		if u.ForwardOnly && u.needsForce() {
			return refuseUpdate(i, NotForward)
		}
	}
	return p.checkNames(s, e, guard)
}

func refuseUpdate(i int, code Code) (Verdict, error) {
	return Verdict{Code: code, Update: uint32(i)}, nil
}

// checkNames looks at the refs as the push would leave them, so one push can replace x with x/y.
func (p *Push) checkNames(s *State, e *Entry, guard Guard) (Verdict, error) {
	after, cleared := s.Refs, ""
	creates := func(u Update) bool { return u.Old.IsZero() && !u.New.IsZero() }
	if len(p.Updates) > 1 && slices.ContainsFunc(p.Updates, creates) {
		after = s.Refs.Clone()
		for _, u := range p.Updates {
			s.write(after, u, e)
		}
	}
	for i, u := range p.Updates {
		if code, err := guard.Judge(u, s.Refs, after); err != nil {
			return Verdict{}, err
		} else if code != Accepted {
			return refuseUpdate(i, code)
		}
		if !creates(u) {
			continue
		}
		other, err := after.Conflict(u.Name, cleared)
		if err != nil {
			return Verdict{}, err
		}
		if other != "" {
			return refuseUpdate(i, Clash)
		}
		cleared = u.Name
	}
	return verdict(Accepted)
}

func (s *State) write(m *refs.Map, u Update, e *Entry) {
	if u.New.IsZero() {
		m.Delete(u.Name, uint64(s.Position))
		return
	}
	ref := git.Ref{Name: u.Name, ID: u.New, Peeled: u.Peeled}
	m.Set(refs.Ref{Ref: ref, Version: s.Version(s.Position), Written: e.UnixMillis / 1000}, uint64(s.Position))
}

// update makes one update that has been checked.
func (s *State) update(u Update, e *Entry) {
	if u.Old == u.New {
		return
	}
	s.write(s.Refs, u, e)
	if u.Old.IsZero() {
		s.countRef(u.Name, 1)
	}
	if u.New.IsZero() {
		s.countRef(u.Name, -1)
	}
	if strings.HasPrefix(u.Name, "refs/tags/") {
		s.changeTags(e)
	}
}

// changeTags needs the nonce since a restored log repeats positions, and the position
// since a client can repeat a nonce.
func (s *State) changeTags(e *Entry) {
	s.RefStats.TagsVersion = binary.BigEndian.Uint64(e.ID.Nonce[:]) + uint64(s.Position)
}
