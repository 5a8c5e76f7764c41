package wal

import (
	"cmp"
	"slices"
)

// An Incarnation is one repository among all that have had a name.
type Incarnation struct {
	Repo Repo     `cbor:"1,keyasint"`
	Born Position `cbor:"2,keyasint"`
}

// Incarnation returns the repository that the state is of.
func (s *State) Incarnation() Incarnation { return Incarnation{Repo: s.Repo, Born: s.Born} }

// An Ancestor is a repository as it was when it was forked.
type Ancestor struct {
	Incarnation `cbor:"1,keyasint"`
	// Through is a position of its log that was confirmed after the fork was asked for.
	// The fork has the LFS objects that it had there. [Shorten] adds to that of an earlier self which had none.
	Through Position `cbor:"2,keyasint"`
	// Undeleted says that this is the repository's earlier self, and Through its deletion.
	Undeleted bool `cbor:"3,keyasint,omitempty"`
	// Unfinished is what [Uploads4.Unfinished] was at Through.
	Unfinished []Position `cbor:"4,keyasint,omitempty"`
	// Uploads is what [Uploads4.Finished] was then.
	Uploads int64  `cbor:"5,keyasint,omitempty"`
	Tally   tally4 `cbor:"6,keyasint,omitzero"`
	// LFS is what [Facts.LFS] was then. A fork takes its parent's over, so only the first of a lineage has more than its Folder.
	LFS Catalog `cbor:"110,keyasint,omitzero"`
	// Copied says that the ancestor's folders need no pin: it had no LFS objects, or they have all been copied.
	Copied bool `cbor:"120,keyasint,omitempty"`
	// Dropped, from format 10 on, says whether a mirror had dropped any of its values. It is set only if it had LFS objects.
	Dropped HadDropped `cbor:"1400,keyasint,omitempty"`
}

// Lineage returns the repository itself, and then its ancestors. They are where its LFS objects are stored, and are
// the ancestors of a fork that is made now.
func (s *State) Lineage() []Ancestor {
	return append([]Ancestor{{Incarnation: s.Incarnation(), Through: s.Position, Unfinished: s.Uploads4.Unfinished, Uploads: s.Uploads4.Finished, LFS: s.LFS}}, s.Descent.Ancestors...)
}

// LineageToPush is the lineage of the repository that a push would land in. If the name is free, that has the pending objects.
func (s *State) LineageToPush() []Ancestor {
	if s.Life == Alive {
		return s.Lineage()
	}
	return []Ancestor{{Incarnation: Incarnation{Repo: s.Repo, Born: s.LFSFolder()}, Through: s.Position, LFS: s.Log.PendingLFS}}
}

// LFSPrefixes returns what a fork pins to keep the LFS objects that were uploaded to the ancestor.
func (a Ancestor) LFSPrefixes() []string {
	if a.Copied {
		return nil
	}
	return slices.Compact([]string{a.LFSPrefix(), Incarnation{Repo: a.Repo, Born: cmp.Or(a.LFS.Folder, a.Born)}.LFSPrefix()})
}

// MaxRecentLFS bounds [Catalog.Recent].
const MaxRecentLFS = 1024

// A Catalog names the LFS objects of a repository, those that it was forked with included. An object exists
// only once it is named. Of several keys with one oid the latest counts, and the recent ones are later than any table.
//
// No verdict depends on what is in a table. So replicas do not load them, and a lost one stops only LFS.
type Catalog struct {
	// Tables and Recent are oldest first.
	Tables []LFSTable `cbor:"1,keyasint,omitempty"`
	Recent []LFSKey   `cbor:"2,keyasint,omitempty"`
	// Folder is the [Facts.LFSFolder] of the repository's own uploads, once it has had one.
	Folder Position `cbor:"3,keyasint,omitempty"`
	// Partial says that format 4 may have stored more, which only a listing finds: see [Ancestor.HasUnnamed].
	Partial bool `cbor:"4,keyasint,omitempty"`
	// Unclaimed says which keys are only their uploaders'. See lfsclaim.go.
	Unclaimed []Unclaimed `cbor:"200,keyasint,omitempty"`
	// HasPrivate says that it has named a private key. See lfsprivate.go.
	HasPrivate bool `cbor:"971,keyasint,omitempty"`
	// Purged has the oids of the objects that a purge has taken, sorted. See lfsban.go.
	Purged []string `cbor:"940,keyasint,omitempty"`
}

// TableKeys returns the keys of the tables.
func (c Catalog) TableKeys() (keys []string) {
	for _, t := range c.Tables {
		keys = append(keys, t.Link.Key)
	}
	return keys
}

// KeptCatalog joins the catalogs of the repository, of the recoverable ones of its name, and of the pending objects.
func (f *Facts) KeptCatalog() (all Catalog) {
	catalogs := []Catalog{f.LFS, f.Log.PendingLFS}
	for _, d := range f.Log.Recoverable {
		catalogs = append(catalogs, d.Fork.Ancestors[0].LFS)
	}
	for _, c := range catalogs {
		all.Tables = append(all.Tables, c.Tables...)
		all.Recent = append(all.Recent, c.Recent...)
	}
	return all
}

// KeptLFSTables returns the keys of that catalog's tables.
func (f *Facts) KeptLFSTables() []string { return f.KeptCatalog().TableKeys() }

// openCatalog returns the catalog that takes uploads.
func (f *Facts) openCatalog() *Catalog {
	if f.Life == Alive {
		return &f.LFS
	}
	return &f.Log.PendingLFS
}

// LFSFolder returns what stands for Born in the key of an object that is uploaded now. It is the first position at which the
// name was free, since Git uploads before it pushes, and so before it is known where the repository will begin.
func (f *Facts) LFSFolder() Position {
	return cmp.Or(f.openCatalog().Folder, max(f.Log.Deleted, f.Log.Purged)+1)
}

// OldestLFSFolder returns the first folder that is not an earlier repository's. It never falls.
func (f *Facts) OldestLFSFolder() Position {
	return min(f.Born, cmp.Or(f.LFS.Folder, f.Born), f.LFSFolder())
}

// adoptPendingLFS gives a repository that has just begun the objects that were uploaded while its name was free.
// They stay first among the recent ones, where a [RewriteLFS] that is on its way expects them.
func (s *State) adoptPendingLFS() {
	s.LFS.Tables = slices.Concat(s.LFS.Tables, s.Log.PendingLFS.Tables)
	s.LFS.Recent = slices.Concat(s.Log.PendingLFS.Recent, s.LFS.Recent)
	s.LFS.Unclaimed = slices.Concat(s.LFS.Unclaimed, s.Log.PendingLFS.Unclaimed)
	s.LFS.HasPrivate = s.LFS.HasPrivate || s.Log.PendingLFS.HasPrivate
	s.LFS.Purged = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.LFS.Purged, s.Log.PendingLFS.Purged))))
	s.LFS.Folder = s.Log.PendingLFS.Folder
	s.Log.PendingLFS = Catalog{}
}

// inheritLFS gives a fork its ancestors, and the catalog of the first.
func (s *State) inheritLFS(ancestors []Ancestor) {
	s.LFS = ancestors[0].LFS
	s.Descent.Ancestors = slices.Clone(ancestors)
	s.Descent.Ancestors[0].LFS = Catalog{Folder: s.LFS.Folder}
}

// purgePendingLFS ends a purge. Objects that came after a deletion are younger than it, and wait for a purge of their own.
func (s *State) purgePendingLFS(was Life) {
	if was == Deleted && s.Log.PendingLFS.Folder != 0 {
		s.Changed = s.Position
	} else {
		s.Log.PendingLFS = Catalog{}
	}
}

// AddLFS names an LFS object that is in the bucket. If the name is free, the object is pending, and begins no repository.
type AddLFS struct {
	Key LFSKey `cbor:"1,keyasint"`
	// Folder is the [Facts.LFSFolder] before the object was written. If that has changed, a sweep may take the key.
	Folder Position `cbor:"2,keyasint"`
}

func (a *AddLFS) apply(s *State, e *Entry) (Verdict, error) {
	c := s.openCatalog()
	by := UploaderOf(e.Actor)
	switch {
	case !a.Suits(s, by) || c.HasPurged(a.Key.OID):
		return verdict(Stale)
	case e.Generation < min(s.Generation, s.Log.Banned.Generation): // The ban may be of its pointer, which only its proposer can tell.
		return verdict(Stale)
	case len(c.Recent) >= MaxRecentLFS:
		return verdict(Outdated) // Its proposer makes room.
	case e.Format.Legacy().SharedUploads || s.Life == Alive || c.Hides(a.Key) || a.Key.IsPrivate():
	case len(c.Unclaimed) >= maxUnclaimed:
		return verdict(Full)
	default:
		c.Unclaimed = append(slices.Clip(c.Unclaimed), Unclaimed{By: by, Folder: a.Key.Incarnation, Stamp: a.Key.Stamp})
	}
	c.Folder = a.Folder
	c.Recent = append(slices.Clip(c.Recent), a.Key)
	c.HasPrivate = c.HasPrivate || a.Key.IsPrivate()
	if s.Life == Unborn {
		s.Changed = s.Position // A log that is in use is not purged.
	}
	return verdict(Accepted)
}

// RewriteLFS replaces the newest tables of a catalog, and its oldest recent keys, with new tables.
type RewriteLFS struct {
	// Old is the keys of all the tables that the catalog must have. The first Keep stay.
	Old  []string `cbor:"1,keyasint,omitempty"`
	Keep uint32   `cbor:"2,keyasint,omitempty"`
	// Absorbed counts the recent keys that go.
	Absorbed uint32     `cbor:"3,keyasint,omitempty"`
	New      []LFSTable `cbor:"4,keyasint,omitempty"`
	// Complete says that the new tables also name what format 4 stored.
	Complete bool `cbor:"5,keyasint,omitempty"`
	// Copies says that they name keys in the repository's own folder, which no upload may have used yet.
	Copies bool `cbor:"6,keyasint,omitempty"`
	// HasPrivate says that they name a private key. It is set from format 10.
	HasPrivate bool `cbor:"7,keyasint,omitempty"`
}

func (r *RewriteLFS) apply(s *State, e *Entry) (Verdict, error) {
	c := s.openCatalog()
	switch {
	case e.Generation != s.Generation:
		return verdict(Stale)
	case !slices.Equal(r.Old, c.TableKeys()) || int(r.Keep) > len(c.Tables) || int(r.Absorbed) > len(c.Recent):
		return verdict(Outdated)
	}
	c.Tables = slices.Concat(c.Tables[:r.Keep], r.New)
	c.Recent = slices.Concat(c.Recent[r.Absorbed:])
	c.Partial = c.Partial && !r.Complete
	c.HasPrivate = c.HasPrivate || r.HasPrivate
	if r.Copies {
		c.Folder = s.LFSFolder()
	}
	return verdict(Accepted)
}
