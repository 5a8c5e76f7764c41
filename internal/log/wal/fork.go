package wal

import (
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

// MaxAncestors bounds a chain of forks of forks.
const MaxAncestors = 32

// Fork begins a repository with the files of another, or of a [DeletedRepo]. Each of them is of
// the entry's generation, or in a [Pin] which the fork has joined in that generation.
//
// Applying it leaves out the refs that are in tables, since those have to be read. Whoever
// finds that Forked is the state's position must call [State.OpenTables].
type Fork struct {
	Ancestors     []Ancestor    `cbor:"1,keyasint"`
	Packs         []*Pack       `cbor:"2,keyasint,omitempty"`
	Tables        []bucket.Link `cbor:"3,keyasint,omitempty"`
	RefCount      int64         `cbor:"4,keyasint,omitempty"`
	DefaultBranch string        `cbor:"5,keyasint,omitempty"`
	// Changes is what the parent had written to its refs since the tables, from [refs.Map.EncodeChanges].
	Changes []byte       `cbor:"140,keyasint,omitempty"`
	Pins    []Membership `cbor:"141,keyasint,omitempty"`
	// LifetimeSeconds, unless zero, is how long after this entry the repository is deleted. If it is undeleted, it has none.
	LifetimeSeconds int64 `cbor:"142,keyasint,omitempty"`
	// BranchesAndTags is as in [RefStats].
	BranchesAndTags int64 `cbor:"60,keyasint,omitempty"`
	// Version is the highest that a ref can have.
	Version  uint64   `cbor:"16,keyasint,omitempty"`
	Settings Settings `cbor:"17,keyasint,omitzero"`
	// Hooks are given the events after the fork, or from the undelete on. Each has a marker of the entry's generation.
	Hooks []Hook `cbor:"18,keyasint,omitempty"`
	// Derived files are pinned too, but nothing checks that they still are.
	Derived []Derived `cbor:"19,keyasint,omitempty"`
	// Dated is only read: format 4 set it.
	Dated bool `cbor:"20,keyasint,omitempty"`
	// Past is empty but in an undelete. Its positions are before the entry's, and its files are pinned as derived ones are.
	Past Past `cbor:"120,keyasint,omitempty"`
	// FormerDefaults is as in [Facts], for the positions of Past.
	FormerDefaults []FormerDefault `cbor:"300,keyasint,omitempty"`
	// Reports is for an undelete, which keeps its checks.
	Reports Reports `cbor:"170,keyasint,omitzero"`
	// DroppedFrom is [Dropped.From], for an undelete.
	DroppedFrom uint64 `cbor:"920,keyasint,omitempty"`
	// Restored and Backup, from format 10 on, are [Restores.Made] and [Restores.Backup], for an undelete.
	Restored Position `cbor:"1310,keyasint,omitempty"`
	Backup   string   `cbor:"1311,keyasint,omitempty"`
	// CopiesLFS says that its catalog names keys in the folder that takes this log's uploads.
	CopiesLFS bool `cbor:"121,keyasint,omitempty"`
	// Banned is what the source had banned. A [DeletedRepo] has only what its name has not.
	Banned []git.ID `cbor:"180,keyasint,omitempty"`
	// Replaces ends the [DeletedRepo] that this log undeletes. That had lost its pins, so only the entry's copies of its files will last.
	Replaces bool `cbor:"240,keyasint,omitempty"`
	// Shortened says that the source had [ListingsShortened].
	Shortened bool `cbor:"410,keyasint,omitempty"`
	// AlwaysSmall, from format 9 on, says that it had [ListingsWhole], or gives only its default branch.
	AlwaysSmall bool `cbor:"960,keyasint,omitempty"`
	// Submodules, from format 9 on, is as in [Facts].
	Submodules Submodules `cbor:"961,keyasint,omitzero"`
	// ObjectHash and OpenHash, from format 9 on, are as in [Facts].
	ObjectHash git.Hash `cbor:"710,keyasint,omitempty"`
	OpenHash   bool     `cbor:"711,keyasint,omitempty"`
	// Leftovers, from format 10 on, is for an undelete.
	Leftovers Leftovers `cbor:"1200,keyasint,omitzero"`
	// WithholdsLast, from format 10 on, is for an undelete. The last of Packs becomes [Facts.Withheld].
	WithholdsLast bool `cbor:"1313,keyasint,omitempty"`
	// Haves, from format 10 on, is for an undelete.
	Haves Haves `cbor:"1470,keyasint,omitzero"`
}

// listed counts the packs that become the list.
func (f *Fork) listed() int {
	if f.WithholdsLast {
		return len(f.Packs) - 1
	}
	return len(f.Packs)
}

func (f *Fork) valid() bool {
	return len(f.Ancestors) > 0 && f.listed() >= 0 && refs.ValidChanges(f.Changes) && !slices.ContainsFunc(f.Packs, func(p *Pack) bool { return !p.valid() }) &&
		!slices.ContainsFunc(slices.Concat(f.Tables, f.Past.Links()), func(l bucket.Link) bool { return !l.Valid() }) &&
		!slices.ContainsFunc(f.Derived, func(d Derived) bool { return !d.valid() || d.Packs > len(f.Packs) })
}

func (f *Fork) apply(s *State, e *Entry) (Verdict, error) {
	switch {
	case s.Life == Alive:
		return verdict(Exists)
	case e.Generation != s.Generation:
		return verdict(Stale)
	}
	inherited := without(Bans{}.With(f.Banned), s.Log.Banned.Objects)
	if added := s.Log.Banned.add(f.Banned, s.Position); !added {
		return verdict(Full)
	}
	source := f.Ancestors[0]
	// A rename takes an administrator of the new name, so its bans are the name's, unless they could then bind another repository.
	isRename := source.Undeleted && source.Repo != s.Repo
	if !e.Format.Legacy().InheritedBansBindName && (!isRename || len(s.Log.Recoverable) > 0) {
		s.Log.Banned.Inherited = inherited
	}
	s.erase()
	if f.Replaces {
		s.forgetOne(source.Through)
	}
	s.inheritLFS(f.Ancestors)
	s.begin(e)
	s.ObjectHash, s.OpenHash = f.ObjectHash, f.OpenHash
	s.RefStats.BranchesAndTags = f.BranchesAndTags
	s.Log.Forked = s.Position
	s.Packs, s.Tables, s.RefStats.Count = slices.Clip(f.Packs[:f.listed()]), f.Tables, f.RefCount
	if f.WithholdsLast {
		s.Withheld = f.Packs[f.listed()]
	}
	s.Refs.SetChanges(f.Changes, uint64(s.Position))
	s.Descent.Pins = f.Pins
	s.Descent.LifetimeSeconds = f.LifetimeSeconds
	s.Descent.Inherited = f.Version
	s.Derived = f.Derived
	s.Past = f.Past
	if len(f.Past) > 0 {
		s.FormerDefaults = f.FormerDefaults
	}
	if f.Shortened {
		s.Listings = ListingsShortened
	}
	if f.CopiesLFS {
		s.LFS.Folder = s.LFSFolder()
	}
	s.changeTags(e)
	s.configure(f.Settings)
	s.setDefaultBranch(f.DefaultBranch)
	s.Gate.Reports = Reports{Forgotten: f.Version, Since: f.Version}
	kind, cursor := EventFork, s.Position
	if source.Undeleted {
		kind = EventUndelete
		if !e.Format.Legacy().SilentUndeletes {
			cursor-- // Its receivers were told of the deletion.
		}
		s.Gate.Reports = f.Reports
		s.Dropped.From = f.DroppedFrom
		s.Recent.restoreHaves(f.Haves)
		s.Restores.Made, s.Restores.Backup = min(f.Restored, s.Position), f.Backup
	}
	event := Event{Kind: kind}
	f.Leftovers.clear(s, e, &event)
	s.record(e, event)
	for _, hook := range f.Hooks {
		hook.Cursor, hook.Quiet, hook.Missed = cursor, 0, false
		s.Hooks = append(s.Hooks, hook)
	}
	return verdict(Accepted)
}

// PacksToFork returns the packs as another repository can begin with them: all of them
// live, and with no position of this log.
func (l *PackList) PacksToFork(format Format) (packs []*Pack) {
	for _, p := range l.Packs {
		kept := *p
		kept.Condemned, kept.Newest = false, 0
		if format < Format10 {
			kept.Verbatim, kept.Reversed = false, false
		}
		packs = append(packs, &kept)
	}
	return packs
}

// OpenTables gives a state that has just been forked its Tables, opened.
func (s *State) OpenTables(tables []*refs.Table) { s.Refs = s.Refs.Rebase(tables, 0) }
