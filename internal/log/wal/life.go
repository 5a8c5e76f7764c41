package wal

import (
	"math"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

// Life is whether a log holds a repository.
type Life uint8

const (
	// Unborn means nothing was ever accepted, or all of it has been purged.
	Unborn Life = iota
	// Alive means the repository exists.
	Alive
	// Deleted means clients cannot see the repository, but it can still be exported.
	Deleted
)

// Create begins an empty repository. A push does so too.
type Create struct {
	Settings Settings `cbor:"1,keyasint,omitzero"`
	// Hash, from format 9 on, is the repository's. Nil leaves it open, or before format 9 means SHA-1.
	Hash *git.Hash `cbor:"710,keyasint,omitempty"`
}

func (c *Create) apply(s *State, e *Entry) (Verdict, error) {
	if s.Life == Alive {
		return verdict(Exists)
	}
	if s.Life == Deleted {
		s.erase()
	}
	s.begin(e)
	if c.Hash != nil {
		s.fixHash(*c.Hash)
	}
	s.changeMirror(e, c.Settings.Mirror)
	s.configure(c.Settings)
	s.record(e, Event{Kind: EventCreate})
	return verdict(Accepted)
}

// Delete hides a repository, and keeps it as a [DeletedRepo]. It closes the generation,
// so that no push that was checked against the old objects can land in a successor.
type Delete struct {
	// Exclusive, from format 7 on, makes the entry stale unless it directly follows its Since. Its receiver
	// can then tell whether what came between was a change, which [Index.Alive] could not.
	Exclusive bool `cbor:"200,keyasint,omitempty"`
	// FreesName, from format 9, lets any writer's push begin the name's next repository. Receivers judge that.
	FreesName bool `cbor:"950,keyasint,omitempty"`
}

func (d *Delete) apply(s *State, e *Entry) (Verdict, error) {
	if !s.aliveSince(e.Since) {
		return verdict(NoRepository)
	}
	if d.Exclusive && s.Position != e.Since+1 {
		return verdict(Stale)
	}
	s.keepDeleted(e, s.listWithheld())
	s.changeMirror(e, nil)
	s.Life, s.Log.Deleted = Deleted, s.Position
	s.record(e, Event{Kind: EventDelete})
	return verdict(Accepted)
}

// Purge frees all that a deleted repository stored, but for the events that its hooks have yet to deliver. The collector proposes
// it when the repository can no longer be undeleted. It closes the generation. A purge
// that is accepted forgets its own verdict with all the others.
//
// A log that holds no repository can be purged too, as if deleted at position 0.
type Purge struct {
	// Deleted is the position of the deletion that is meant.
	Deleted Position `cbor:"1,keyasint"`
	// ExpiredKeys is the position up to which receipts have had their [KeyLifetime].
	// Younger ones are left for a later purge.
	ExpiredKeys Position `cbor:"2,keyasint,omitempty"`
	// Alone spares the name's earlier repositories. They wait for a purge of their own.
	Alone bool `cbor:"240,keyasint,omitempty"`
}

func (p *Purge) apply(s *State, e *Entry) (Verdict, error) {
	if s.Life == Alive || s.Changed != p.Deleted {
		return verdict(Outdated)
	}
	if p.Alone {
		s.forgetOne(s.Log.Deleted)
	} else {
		s.forgetDeleted(s.Position)
	}
	if e.Format.Legacy().ErasureEndsHooks {
		s.Hooks, s.Log.Parting = nil, nil
	}
	was := s.Life
	if was == Deleted {
		s.noteErased(e)
	}
	s.erase()
	s.purgePendingLFS(was)
	s.Log.Purged = s.Position
	if len(s.Log.Recoverable) > 0 {
		s.Changed = s.Position
	}
	for _, name := range []shelfName{ofEntries, ofLandings, ofRefusals} {
		s.receipts.forgetBefore(name, math.MaxUint64) // A stamp may lie ahead of the purge.
	}
	s.forgetKeys(p.ExpiredKeys, e)
	if s.receipts.shelves[ofKeys].len() == 0 && len(s.Log.Parting)+len(s.Log.Recoverable) == 0 {
		s.Timeline, s.Dates = Timeline{}, nil // Nothing is left whose age it could tell.
	}
	return verdict(Accepted)
}

// aliveSince reports whether there is a repository, and it is the one that there was
// at a position.
func (s *State) aliveSince(p Position) bool { return s.Life == Alive && s.Born <= p }

func (s *State) begin(e *Entry) {
	s.Life, s.Born = Alive, s.Position
	s.OpenHash = e.Format >= Format9
	s.adoptPendingLFS()
}

// erase forgets the repository. What belongs to the log itself stays.
func (s *State) erase() {
	s.keepPartingHooks()
	if s.Log.Forked > s.Base && s.Log.Forked == s.Born {
		s.restoreTables = append(slices.Clip(s.restoreTables), restoreTables{s.Log.Forked, s.Tables})
	}
	if len(s.Log.Parting) == 0 && !s.Log.keepsDeletedEvents(0, s.Position) {
		s.History, s.events, s.pushed = nil, queue[Event]{}, Pushed{}
	}
	s.Facts = Facts{Generation: s.Generation, Log: s.Log, Born: s.Position}
	s.Refs, s.Tables = refs.NewMap(), nil
	s.deletions, s.setbacks = deletions{}, deletions{}
	s.Recent = newRecent()
}
