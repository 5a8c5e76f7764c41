package wal

import (
	"cmp"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/refs"
)

// maxRecoverableBytes bounds the deletions of one name that can be undone. They are in every
// manifest and every replica's memory, and each can have 100 KB of settings and webhooks.
const maxRecoverableBytes = 8 << 20

// RoomForDeletion reports whether another [Delete] may be proposed. The log leaves that to the
// proposer, because [Index.Alive] skips the entries that make room.
func (f *LogFacts) RoomForDeletion() bool {
	return len(must(encoding.Marshal(f.Recoverable))) < maxRecoverableBytes
}

// A DeletedRepo is a repository as it was when it was deleted. The log keeps it, whatever
// becomes of the name, for seven times the retention window. To undelete it is to fork it.
type DeletedRepo struct {
	// Position, UnixMillis and Actor are those of the [Delete].
	Position   Position `cbor:"1,keyasint"`
	UnixMillis int64    `cbor:"2,keyasint"`
	Actor      string   `cbor:"3,keyasint,omitempty"`
	// Fork brings the repository back, given its tables from [Manifest.TablesOf] and its events from [Manifest.PastOf].
	// Its first ancestor is the deleted repository itself.
	Fork Fork `cbor:"4,keyasint"`
	// FirstEvent is the position from which the log keeps its events. Format 4 kept none, and left it zero.
	FirstEvent Position `cbor:"120,keyasint,omitempty"`
	// FreesName is that of the [Delete].
	FreesName bool `cbor:"950,keyasint,omitempty"`
}

// DeletedRefs is the refs of a [DeletedRepo]. They are no part of [Facts], since
// their form depends on the checkpoint that a state starts from.
type DeletedRefs struct {
	Tables []bucket.Link
	// Changes is what was written after the tables, or nil once a checkpoint has stored it.
	Changes *refs.Map
}

// FindDeleted returns the recoverable repository that was deleted at a position.
func (f *LogFacts) FindDeleted(at Position) (DeletedRepo, bool) {
	if i, found := f.searchDeleted(at); found {
		return f.Recoverable[i], true
	}
	return DeletedRepo{}, false
}

func (f *LogFacts) searchDeleted(at Position) (int, bool) {
	return slices.BinarySearchFunc(f.Recoverable, at, func(d DeletedRepo, at Position) int { return cmp.Compare(d.Position, at) })
}

// TablesOf returns the ref tables of the repository that was deleted at a position.
func (m *Manifest) TablesOf(deleted Position) []bucket.Link {
	if i, found := m.Facts.Log.searchDeleted(deleted); found {
		return m.DeletedTables[i]
	}
	return nil
}

// keepDeleted makes the repository recoverable as it is now.
func (s *State) keepDeleted(e *Entry, withholdsLast bool) {
	lineage := s.Lineage()
	lineage[0].Undeleted = true
	var firstEvent Position
	if !e.Format.Legacy().DeletionKeepsNoEvents {
		firstEvent = max(s.Born, s.Expired+1)
	}
	s.Log.Recoverable = append(slices.Clip(s.Log.Recoverable), DeletedRepo{
		Position: s.Position, UnixMillis: e.UnixMillis, Actor: e.Actor, FirstEvent: firstEvent, FreesName: e.Delete.FreesName,
		Fork: Fork{
			Ancestors: lineage, Pins: s.Descent.Pins, Packs: s.PacksToFork(e.Format),
			RefCount: s.RefStats.Count, BranchesAndTags: s.RefStats.BranchesAndTags, Version: s.Version(s.Position), Reports: s.Gate.Reports,
			DefaultBranch: s.DefaultBranch, Settings: s.Settings, Hooks: s.OwnHooks(), Derived: s.Derived, Past: s.retainedPast(),
			FormerDefaults: s.FormerDefaults,
			DroppedFrom:    s.Dropped.From,
			Restored:       s.Restores.Made,
			Backup:         s.Restores.Backup,
			Banned:         s.Log.Banned.Inherited,
			Shortened:      s.Listings == ListingsShortened,
			AlwaysSmall:    e.Format >= Format9 && !s.MayHaveOutgrown(),
			Submodules:     s.Submodules,
			ObjectHash:     s.ObjectHash,
			OpenHash:       s.OpenHash,
			WithholdsLast:  withholdsLast,
			Haves:          s.Recent.haves(e.Format),
		},
	})
	s.Log.Banned = s.Log.Banned.OfName()
	s.DeletedRefs = append(slices.Clip(s.DeletedRefs), DeletedRefs{Tables: s.Tables, Changes: s.Refs.Rebase(nil, 0)})
}

// rebaseDeleted moves the refs of deleted repositories onto a newer checkpoint, since the
// tables of the older one may now be swept.
func (s *State) rebaseDeleted(m *Manifest) {
	s.DeletedRefs = slices.Clone(s.DeletedRefs)
	for i, d := range s.Log.Recoverable {
		switch kept := &s.DeletedRefs[i]; {
		case m.Position >= d.Position:
			*kept = DeletedRefs{Tables: m.TablesOf(d.Position)}
		case m.Position >= d.Fork.Ancestors[0].Born:
			*kept = DeletedRefs{Tables: m.Tables, Changes: kept.Changes.Rebase(nil, uint64(m.Position))}
		}
	}
}

// Forget gives up the repositories that were deleted up to a position. The collector
// proposes it when they have had their time.
type Forget struct {
	Through Position `cbor:"1,keyasint"`
	// Alone spares those that were deleted earlier.
	Alone bool `cbor:"240,keyasint,omitempty"`
}

func (f *Forget) apply(s *State, _ *Entry) (Verdict, error) {
	if f.Alone {
		s.forgetOne(f.Through)
	} else {
		s.forgetDeleted(f.Through)
	}
	return verdict(Accepted)
}

func (s *State) forgetOne(at Position) {
	if i, found := s.Log.searchDeleted(at); found {
		s.Log.Recoverable = slices.Concat(s.Log.Recoverable[:i], s.Log.Recoverable[i+1:])
		s.DeletedRefs = slices.Concat(s.DeletedRefs[:i], s.DeletedRefs[i+1:])
	}
}

func (s *State) forgetDeleted(through Position) {
	n, _ := s.Log.searchDeleted(through + 1)
	s.Log.Recoverable, s.DeletedRefs = s.Log.Recoverable[n:], s.DeletedRefs[n:]
}

// Parent returns the repository that this one was forked from, if any.
func (f Facts) Parent() (Repo, bool) {
	parent, forked := ParentIn(f.Descent.Ancestors)
	return parent.Repo, forked
}

// ParentIn returns the first of a repository's ancestors that is not an earlier self.
func ParentIn(ancestors []Ancestor) (Ancestor, bool) {
	for _, a := range ancestors {
		if !a.Undeleted {
			return a, true
		}
	}
	return Ancestor{}, false
}
