package wal

import (
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/refs"
)

const (
	// MaxAncestors bounds a chain of forks of forks.
	MaxAncestors = 32
	// Holds are in every manifest, so maxHolders bounds the forks that share one
	// repository's files, and maxHeldKeys the keys of all its shares together.
	maxHolders  = 32768
	maxHeldKeys = 65536
)

// Fork begins a repository with the files of another, or of a [DeletedRepo]. Each of them is of
// the entry's generation, or already held, in the log of its owner, by a [Holder] of that generation.
//
// Applying it leaves the refs empty, since their tables have to be read. Whoever
// finds that Forked is the state's position must call [State.OpenTables].
type Fork struct {
	Ancestors     []Ancestor    `cbor:"1,keyasint"`
	Packs         []*Pack       `cbor:"2,keyasint,omitempty"`
	Tables        []bucket.Link `cbor:"3,keyasint,omitempty"`
	RefCount      int64         `cbor:"4,keyasint,omitempty"`
	DefaultBranch string        `cbor:"5,keyasint,omitempty"`
	// BranchesAndTags is as in [Facts].
	BranchesAndTags int64 `cbor:"60,keyasint,omitempty"`
	// Version is the highest that a ref in the tables can have.
	Version  uint64   `cbor:"16,keyasint,omitempty"`
	Settings Settings `cbor:"17,keyasint,omitzero"`
	// Hooks are given the events after the fork. Each has a marker of the entry's generation.
	Hooks []Hook `cbor:"18,keyasint,omitempty"`
	// Derived files are held too, but nothing checks that they still are.
	Derived []Derived `cbor:"19,keyasint,omitempty"`
	// Dated is only read: format 4 set it.
	Dated bool `cbor:"20,keyasint,omitempty"`
	// Past is empty but in an undelete. Its positions are before the entry's, and its files are held as derived ones are.
	Past Past `cbor:"120,keyasint,omitempty"`
	// CopiesLFS says that its catalog names keys in the folder that takes this log's uploads.
	CopiesLFS bool `cbor:"121,keyasint,omitempty"`
}

func (f *Fork) valid() bool {
	return len(f.Ancestors) > 0 && !slices.ContainsFunc(f.Packs, func(p *Pack) bool { return !p.valid() }) &&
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
	s.erase()
	s.inheritLFS(f.Ancestors)
	s.begin()
	s.BranchesAndTags = f.BranchesAndTags
	s.Forked = s.Position
	s.Packs, s.Tables, s.RefCount = slices.Clip(f.Packs), f.Tables, f.RefCount
	s.Inherited = f.Version
	s.Derived = f.Derived
	s.Past = f.Past
	if f.CopiesLFS {
		s.LFS.Folder = s.LFSFolder()
	}
	s.changeTags(e)
	s.configure(f.Settings)
	s.setDefaultBranch(f.DefaultBranch)
	kind := EventFork
	if f.Ancestors[0].Undeleted {
		kind = EventUndelete
	}
	s.record(e, Event{Kind: kind})
	for _, hook := range f.Hooks {
		hook.Cursor, hook.Quiet, hook.Missed = s.Position, 0, false
		s.Hooks = append(s.Hooks, hook)
	}
	return verdict(Accepted)
}

// PacksToFork returns the packs as another repository can begin with them: all of them
// live, and with no position of this log.
func (l *PackList) PacksToFork() (packs []*Pack) {
	for _, p := range l.Packs {
		packs = append(packs, &Pack{Link: p.Link, Repacked: p.Repacked, LargeBlobs: p.LargeBlobs, Tail: p.Tail})
	}
	return packs
}

// OpenTables gives a state that has just been forked its Tables, opened.
func (s *State) OpenTables(tables []*refs.Table) { s.Refs = refs.NewMap(tables...) }

// A Holder is one attempt to make a fork. It can only succeed in the given
// generation of the fork's log.
type Holder struct {
	_          struct{} `cbor:",toarray"`
	Repo       Repo
	Generation Generation
	Nonce      Nonce
}

// A Share is keys, sorted, that the sweep must leave for the sake of forks. The
// forks of a repository that has not changed between them have one share.
type Share struct {
	Keys    []string `cbor:"1,keyasint"`
	Holders []Holder `cbor:"2,keyasint"`
	// Latest is the position of the last hold among them. No holder sees an LFS
	// object with a later stamp.
	Latest Position `cbor:"3,keyasint"`
}

// Held reports whether some fork holds a key.
func (f *LogFacts) Held(key string) bool {
	return slices.ContainsFunc(f.Holds, func(share Share) bool {
		_, found := slices.BinarySearch(share.Keys, key)
		return found
	})
}

// Hold protects keys from every sweep that is planned after it. A sweep that was planned
// before may still delete them, so the proposer must then check that the repository still
// uses them. A hold outlasts the deletion and purge of the repository.
type Hold struct {
	Holder Holder   `cbor:"1,keyasint"`
	Keys   []string `cbor:"2,keyasint"`
	// Through is the latest stamp of the LFS objects here that the fork sees. It is
	// beyond the hold's own position only if this log has been restored.
	Through Position `cbor:"3,keyasint,omitempty"`
	Reserve Reserve  `cbor:"4,keyasint,omitempty"`
}

// A Reserve is how many eighths beyond the limits on holds one may go. Anyone who can
// read a repository can fill those with forks, which must not make a deletion final.
type Reserve uint8

// The reserves are stored, so their values are fixed.
const (
	// ReserveForForks is for undeleting a fork of the repository.
	ReserveForForks Reserve = iota + 1
	// ReserveForItself is for undeleting the repository. Its forks' administrators cannot use that up.
	ReserveForItself
)

func (h *Hold) apply(s *State, _ *Entry) (Verdict, error) {
	holds := withHolder(s.Holds, h.Holder, slices.Compact(slices.Sorted(slices.Values(h.Keys))), max(s.Position, h.Through+1))
	holders, keys := 0, 0
	for _, share := range holds {
		holders, keys = holders+len(share.Holders), keys+len(share.Keys)
	}
	if eighths := 8 + int(h.Reserve); holders > maxHolders/8*eighths || keys > maxHeldKeys/8*eighths {
		return verdict(Full)
	}
	s.Holds = holds
	return verdict(Accepted)
}

// HoldPrefix is where a copy of each [Hold] is kept outside the log. Restoring the
// repository's index must not let go of what a fork, which is another repository, needs.
func (r Repo) HoldPrefix() string { return r.DataPrefix() + "holds/" }

// HoldKey is where the copy of a holder's hold is.
func (r Repo) HoldKey(h Holder) string { return r.HoldPrefix() + h.Nonce.String() }

// Encode returns the hold as its copy is stored.
func (h *Hold) Encode() []byte { return seal(magicHold, h) }

// DecodeHold is the inverse of [Hold.Encode].
func DecodeHold(data []byte) (h Hold, err error) {
	err = unseal(magicHold, data, &h)
	return h, err
}

// Release ends a holder's hold on all its keys except Keep. It never adds a key, so it is
// safe however late it lands.
type Release struct {
	Holder Holder   `cbor:"1,keyasint"`
	Keep   []string `cbor:"2,keyasint,omitempty"`
}

func (r *Release) apply(s *State, _ *Entry) (Verdict, error) {
	for i, share := range s.Holds {
		k := slices.Index(share.Holders, r.Holder)
		if k < 0 {
			continue
		}
		holds := slices.Clone(s.Holds)
		holds[i].Holders = slices.Concat(share.Holders[:k], share.Holders[k+1:])
		if len(holds[i].Holders) == 0 {
			holds = slices.Delete(holds, i, i+1)
		}
		kept := slices.DeleteFunc(slices.Clone(share.Keys), func(key string) bool { return !slices.Contains(r.Keep, key) })
		s.Holds = withHolder(holds, r.Holder, kept, share.Latest)
		break
	}
	return verdict(Accepted)
}

func withHolder(holds []Share, holder Holder, keys []string, at Position) []Share {
	if len(keys) == 0 {
		return holds
	}
	holds = slices.Clone(holds)
	i := slices.IndexFunc(holds, func(share Share) bool { return slices.Equal(share.Keys, keys) })
	if i < 0 {
		return append(holds, Share{Keys: keys, Holders: []Holder{holder}, Latest: at})
	}
	holds[i].Holders = append(slices.Clip(holds[i].Holders), holder)
	holds[i].Latest = max(holds[i].Latest, at)
	return holds
}
