package wal

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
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
	// Through is a position of its log that was confirmed after the fork was asked for, and
	// that the fork's hold then moved past. The fork has the LFS objects that it had there.
	Through Position `cbor:"2,keyasint"`
	// Undeleted says that this is the repository's earlier self, and Through its deletion.
	Undeleted bool `cbor:"3,keyasint,omitempty"`
	// Unfinished is what [Facts.Unfinished] was at Through.
	Unfinished []Position `cbor:"4,keyasint,omitempty"`
	// Uploads is what [Facts.Uploads] was then.
	Uploads int64 `cbor:"5,keyasint,omitempty"`
	// Tally is what [Facts.Tally] was then.
	Tally Tally `cbor:"6,keyasint,omitempty"`
}

// Lineage returns where the repository's LFS objects are, in the order in which to
// look: first itself, and then its ancestors. They are also the ancestors of a fork that is made now.
func (s *State) Lineage() []Ancestor {
	return append([]Ancestor{{Incarnation: s.Incarnation(), Through: s.Position, Unfinished: s.Unfinished, Uploads: s.Uploads, Tally: s.Tally}}, s.Ancestors...)
}

// Has reports whether a key that was listed under the ancestor's prefix is an LFS object that it had.
func (a Ancestor) Has(listed string) (LFSKey, bool) {
	key, ok := a.Repo.ParseLFSKey(listed)
	return key, ok && !key.Damaged && !key.Note && a.finished(key.Stamp)
}

// HasNote is Has for a key that was listed under [Incarnation.NotePrefix].
func (a Ancestor) HasNote(listed string) (LFSKey, bool) {
	key, ok := a.Repo.ParseLFSKey(listed)
	return key, ok && key.Note && a.finished(key.Stamp)
}

func (a Ancestor) finished(stamp Position) bool {
	return stamp <= a.Through && !slices.Contains(a.Unfinished, stamp)
}

// The log does not name LFS objects, but it orders each upload against deletions and forks. An
// object is written between two entries, and does not exist until the second has applied.

// maxUnfinished bounds [Facts.Unfinished]. Beyond it the oldest upload counts as finished,
// since to refuse a new one would let one client stop another.
const maxUnfinished = 4096

// BeginUpload comes before an LFS object is written. Its position is the stamp in the object's key.
type BeginUpload struct{}

func (*BeginUpload) apply(s *State, e *Entry) (Verdict, error) {
	if !s.aliveSince(e.Since) {
		return verdict(NoRepository)
	}
	s.Unfinished = append(slices.Clip(s.Unfinished[max(0, len(s.Unfinished)+1-maxUnfinished):]), s.Position)
	return verdict(Accepted)
}

// FinishUpload says that an LFS object is in the bucket.
type FinishUpload struct {
	Stamp Position `cbor:"1,keyasint"`
	// NoKey says that nothing has that stamp: the object had a key already, or was given up.
	NoKey bool `cbor:"2,keyasint,omitempty"`
	// Tag, unless zero, is the object's [TagOf].
	Tag uint64 `cbor:"3,keyasint,omitempty"`
}

func (f *FinishUpload) apply(s *State, _ *Entry) (Verdict, error) {
	if !s.aliveSince(f.Stamp) {
		return verdict(NoRepository)
	}
	if i := slices.Index(s.Unfinished, f.Stamp); i >= 0 {
		s.Unfinished = slices.Concat(s.Unfinished[:i], s.Unfinished[i+1:])
		if !f.NoKey {
			s.Uploads++
			if f.Tag != 0 {
				s.Tally = s.Tally.With(f.Tag)
			}
		}
	}
	return verdict(Accepted)
}

// An LFSKey says where a Git LFS object is. The log does not name such objects:
// they last as long as the incarnation that they belong to.
type LFSKey struct {
	Incarnation
	// OID is the object's SHA-256, in hexadecimal.
	OID string
	// Stamp is the position of its [BeginUpload].
	Stamp Position
	// Damaged is set for the empty key that says that the object was found damaged.
	Damaged bool
	// Note is set for the empty key that says that the object was stored, and so names it if it is lost. It is
	// written after the object and under another prefix, and is swept with it.
	Note bool
}

const lfsDamagedSuffix = ".damaged"

// String returns the key. Those of one object sort by stamp, each before its damage marker.
func (k LFSKey) String() string {
	if k.Note {
		return fmt.Sprintf("%s%s.%020d", k.NotePrefix(), k.OID, k.Stamp)
	}
	key := fmt.Sprintf("%s%s.%020d", k.LFSPrefix(), k.OID, k.Stamp)
	if k.Damaged {
		key += lfsDamagedSuffix
	}
	return key
}

func (r Repo) lfsPrefix() string { return r.DataPrefix() + "lfs/" }

func (r Repo) notePrefix() string { return r.DataPrefix() + "uploaded/" }

// NotePrefix is where the notes of the LFS objects are.
func (i Incarnation) NotePrefix() string {
	return i.Repo.notePrefix() + strconv.FormatUint(uint64(i.Born), 10) + "/"
}

// NoteKey returns the key of the object's note.
func (k LFSKey) NoteKey() string {
	k.Note = true
	return k.String()
}

// LFSPrefix is what a fork holds to keep the LFS objects of an ancestor.
func (i Incarnation) LFSPrefix() string {
	return i.Repo.lfsPrefix() + strconv.FormatUint(uint64(i.Born), 10) + "/"
}

// ParseLFSKey undoes [LFSKey.String]. It reports false for any other key, another
// repository's included.
func (r Repo) ParseLFSKey(key string) (LFSKey, bool) {
	rest, ours := strings.CutPrefix(key, r.lfsPrefix())
	rest, note := strings.CutPrefix(rest, r.notePrefix())
	rest, damaged := strings.CutSuffix(rest, lfsDamagedSuffix)
	bornDigits, rest, _ := strings.Cut(rest, "/")
	oid, stampDigits, _ := strings.Cut(rest, ".")
	born, errBorn := strconv.ParseUint(bornDigits, 10, 64)
	stamp, errStamp := strconv.ParseUint(stampDigits, 10, 64)
	parsed := LFSKey{Incarnation: Incarnation{Repo: r, Born: Position(born)}, OID: oid, Stamp: Position(stamp), Damaged: damaged, Note: note}
	return parsed, (ours || note) && errBorn == nil && errStamp == nil && !strings.Contains(oid, "/") && parsed.String() == key
}
