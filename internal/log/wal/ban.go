package wal

import (
	"slices"

	"kedge.dev/kedge/internal/git"
)

// MaxBanned bounds the objects that one name has banned. They are in every manifest, and in each fork's entry.
const MaxBanned = 4096

// Bans is the objects that an administrator has purged.
//
// No entry that was prepared in the knowledge of them links a pack with one. The stored objects are closed, so
// once the packs lack them, they lack for good whatever reaches one too.
type Bans struct {
	// Objects is sorted.
	Objects []git.ID `cbor:"1,keyasint"`
	// Position is where they were last logged. The events before it keep no old value that reaches one.
	Position Position `cbor:"2,keyasint"`
	// Inherited is those of the objects that the living repository was forked with. Any writer can fork, so they bind it, and not its name.
	Inherited []git.ID `cbor:"240,keyasint,omitempty"`
	// Lenders is the other names in whose files a purge has found its objects. It may be run again, when no pack shows that any more.
	Lenders []Repo `cbor:"241,keyasint,omitempty"`
	// Pointers is those of the objects that are LFS pointers, for the same reason.
	Pointers []LFSPointer `cbor:"940,keyasint,omitempty"`
	// Generation is the first whose files cannot have the objects. A sweep erases the earlier ones, where it would delete them.
	Generation Generation `cbor:"941,keyasint,omitempty"`
}

// OfName returns the bans without the inherited ones.
func (b Bans) OfName() Bans {
	b.Objects, b.Inherited = without(b.Objects, b.Inherited), nil
	return b
}

// without returns some objects but for others, which are sorted.
func without(ids, others []git.ID) (rest []git.ID) {
	for _, id := range ids {
		if _, found := slices.BinarySearchFunc(others, id, git.ID.Compare); !found {
			rest = append(rest, id)
		}
	}
	return rest
}

// With returns the banned objects and some more, sorted.
func (b Bans) With(more []git.ID) []git.ID {
	all := slices.Concat(b.Objects, more)
	slices.SortFunc(all, git.ID.Compare)
	return slices.Compact(all)
}

// add reports false, and changes nothing, if there would be too many.
func (b *Bans) add(more []git.ID, at Position) bool {
	all := b.With(more)
	if len(all) > MaxBanned {
		return false
	}
	if len(more) > 0 {
		b.Objects, b.Position = all, at
	}
	return true
}

// Ban adds to a name's [Bans], whether or not it has a repository. It closes the generation,
// so every push that is accepted after it was checked against them.
type Ban struct {
	Objects []git.ID `cbor:"1,keyasint"`
	// Gone says that no pack has them any more. The entry then gives up the files that nobody can check:
	// unfinished uploads, and the derived files of deleted repositories.
	Gone bool `cbor:"2,keyasint,omitempty"`
	// Only, unless empty, is the deletions whose repositories get the ban in place of the name, which a stranger has taken.
	Only []Position `cbor:"240,keyasint,omitempty"`
	// Lenders is added to [Bans.Lenders].
	Lenders []Repo `cbor:"241,keyasint,omitempty"`
	// Pointers is added to [Bans.Pointers].
	Pointers []LFSPointer `cbor:"940,keyasint,omitempty"`
	// LFS has the catalogs that change. An entry with any has no Objects.
	LFS []LFSBan `cbor:"941,keyasint,omitempty"`
}

// noteLatePack is for an entry that may have been prepared before the last ban. Whatever its verdict, its record has its pack.
func (s *State) noteLatePack(e *Entry) {
	if bans := &s.Log.Banned; bans.Generation > 0 && e.Push != nil && e.Push.Pack != nil && e.ID.Stamp < bans.Position {
		bans.Generation = s.Generation + 1
	}
}

func (b *Ban) apply(s *State, e *Entry) (Verdict, error) {
	deleted := slices.Clone(s.Log.Recoverable)
	for i := range deleted {
		d := &deleted[i]
		isNamed := slices.Contains(b.Only, d.Position)
		if isNamed {
			d.Fork.Banned = Bans{Objects: d.Fork.Banned}.With(b.Objects)
		}
		if len(d.Fork.Banned) > MaxBanned {
			return verdict(Full)
		}
		if b.Gone && (isNamed || len(b.Only) == 0) {
			d.Fork.Derived = nil
		}
	}
	if bans := &s.Log.Banned; len(b.Only) == 0 {
		if added := bans.add(b.Objects, s.Position); !added {
			return verdict(Full)
		}
		bans.Inherited = without(bans.Inherited, Bans{}.With(b.Objects))
		bans.Lenders = slices.Compact(slices.Sorted(slices.Values(slices.Concat(bans.Lenders, b.Lenders))))
		for _, p := range b.Pointers {
			if !slices.Contains(bans.Pointers, p) {
				bans.Pointers = append(slices.Clip(bans.Pointers), p)
			}
		}
		if e.Format >= Format9 && len(b.Objects) > 0 {
			bans.Generation = s.Generation + 1
		}
		if b.Gone {
			s.Log.Intents = nil
		}
	}
	s.Log.Recoverable = deleted
	for _, ban := range b.LFS {
		s.banLFS(ban)
	}
	return verdict(Accepted)
}

// MayHoldObjects reports whether a key is of a file that can have the content of Git objects.
func MayHoldObjects(key string) bool {
	return IsDataKey(key) && slices.Contains([]Kind{KindRecord, KindPack, KindRollup, KindSnapshot, KindTrunk, KindGraph}, KindOf(key))
}

// BannedInDeleted returns the bans that the repository took with it, if it is deleted.
func (f *Facts) BannedInDeleted() []git.ID {
	if d, found := f.Log.FindDeleted(f.Log.Deleted); found && f.Life == Deleted {
		return d.Fork.Banned
	}
	return nil
}
