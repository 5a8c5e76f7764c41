package wal

import (
	"slices"

	"kedge.dev/kedge/internal/git"
)

// A purge takes the LFS object of a purged pointer from each repository that has no other pointer to it. The catalog goes
// on naming its keys, since forks share tables, but shows them to nobody, and takes no upload of it.

// An LFSPointer is a blob, and the object that it names.
type LFSPointer struct {
	_    struct{} `cbor:",toarray"`
	OID  string
	Blob git.ID
}

// An LFSBan replaces the [Catalog.Purged] of one of a name's repositories.
type LFSBan struct {
	// Born is that repository's, or zero for the objects that wait under a free name.
	Born   Position `cbor:"1,keyasint"`
	Purged []string `cbor:"2,keyasint,omitempty"`
}

// HasPurged reports whether an object is one of [Catalog.Purged].
func (c Catalog) HasPurged(oid string) bool {
	_, found := slices.BinarySearch(c.Purged, oid)
	return found
}

// banLFS may change the elements of [LogFacts.Recoverable].
func (s *State) banLFS(ban LFSBan) {
	purged := slices.Compact(slices.Sorted(slices.Values(ban.Purged)))
	if ban.Born == 0 && s.Life != Alive {
		s.Log.PendingLFS.Purged = purged
	} else if ban.Born == s.Born && s.Life != Unborn {
		s.LFS.Purged = purged
	}
	for i := range s.Log.Recoverable {
		if f := &s.Log.Recoverable[i].Fork; f.Ancestors[0].Born == ban.Born {
			f.Ancestors = slices.Clone(f.Ancestors)
			f.Ancestors[0].LFS.Purged = purged
		}
	}
}

// RefusesLFS reports whether an object may not be uploaded, since it or its pointer has been purged.
func (s *State) RefusesLFS(oid string, size int64) bool {
	if s.openCatalog().HasPurged(oid) || len(s.Log.Banned.Objects) == 0 {
		return s.openCatalog().HasPurged(oid)
	}
	// The repository that was purged has its own list, and may have kept the object for another pointer.
	isLater := s.Life != Alive || s.Born > s.Log.Banned.Position
	return (isLater && s.Log.Banned.HaveLFS(oid, size)) || s.Log.Banned.haveAny(git.LFSPointerIDs(oid, size))
}

// HaveLFS reports whether one of the objects is known to be a pointer to an LFS object.
func (b Bans) HaveLFS(oid string, size int64) bool {
	return slices.ContainsFunc(b.Pointers, func(p LFSPointer) bool { return p.OID == oid }) || b.haveAny(git.LFSPointerIDs(oid, size))
}

func (b Bans) haveAny(ids []git.ID) bool {
	return slices.ContainsFunc(ids, func(id git.ID) bool {
		_, found := slices.BinarySearchFunc(b.Objects, id, git.ID.Compare)
		return found
	})
}

// MayServeLFS reports whether one of the name's repositories may give out a key, now or after an upload or an undelete.
func (s *State) MayServeLFS(key LFSKey) bool {
	if key.Repo == s.Repo && key.Born >= s.LFSFolder() && !s.openCatalog().HasPurged(key.OID) {
		return true
	}
	serves := func(lineage []Ancestor) bool { return !lineage[0].LFS.HasPurged(key.OID) && MayHaveLFS(lineage, key) }
	return (s.Life != Unborn && serves(s.Lineage())) ||
		slices.ContainsFunc(s.Log.Recoverable, func(d DeletedRepo) bool { return serves(d.Fork.Ancestors) })
}

// MayHaveLFS reports whether a key is in one of a lineage's own folders, or was in an ancestor's when that was forked.
func MayHaveLFS(lineage []Ancestor, key LFSKey) bool {
	for i, a := range lineage {
		if slices.Contains(a.LFSPrefixes(), key.LFSPrefix()) && (i == 0 || a.MayHave(key)) {
			return true
		}
	}
	return false
}

// HasPurgedLFS reports whether any of the name's repositories has purged an object.
func (s *State) HasPurgedLFS() bool {
	return len(s.LFS.Purged)+len(s.Log.PendingLFS.Purged) > 0 ||
		slices.ContainsFunc(s.Log.Recoverable, func(d DeletedRepo) bool { return len(d.Fork.Ancestors[0].LFS.Purged) > 0 })
}

// IsRidOfLFS reports whether a purge has taken a key from all of the name's repositories, though their catalogs may name it.
func (s *State) IsRidOfLFS(key LFSKey) bool {
	isPurged := s.LFS.HasPurged(key.OID) || s.Log.PendingLFS.HasPurged(key.OID) ||
		slices.ContainsFunc(s.Log.Recoverable, func(d DeletedRepo) bool { return d.Fork.Ancestors[0].LFS.HasPurged(key.OID) })
	return isPurged && !s.MayServeLFS(key)
}
