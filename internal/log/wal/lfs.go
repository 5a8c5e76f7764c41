package wal

import (
	"fmt"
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
	// Through is a position of its log that was confirmed after the fork was asked
	// for, and that the fork's hold then moved past. So an LFS object that was stored
	// before the request has a stamp of at most Through, and one whose upload began
	// after the answer has a greater one.
	Through Position `cbor:"2,keyasint"`
}

// Lineage returns where the repository's LFS objects are, in the order in which to
// look: first itself, and then its ancestors. An object whose stamp is beyond the
// state's position is from a log that a restore has abandoned, and no fork would get it.
func (s *State) Lineage() []Ancestor {
	return append([]Ancestor{{Incarnation: s.Incarnation(), Through: s.Position}}, s.Ancestors...)
}

// An LFSKey says where a Git LFS object is. The log does not name such objects:
// they last as long as the incarnation that they belong to.
type LFSKey struct {
	Incarnation
	// OID is the object's SHA-256, in hexadecimal.
	OID string
	// Stamp is a position that was confirmed just before the object was stored.
	Stamp Position
	// Damaged is set for the empty key that says that the object was found damaged.
	Damaged bool
}

const lfsDamagedSuffix = ".damaged"

// String returns the key. Those of one object sort by stamp, each before its damage marker.
func (k LFSKey) String() string {
	key := fmt.Sprintf("%s%s.%020d", k.LFSPrefix(), k.OID, k.Stamp)
	if k.Damaged {
		key += lfsDamagedSuffix
	}
	return key
}

func (r Repo) lfsPrefix() string { return r.DataPrefix() + "lfs/" }

// LFSPrefix is what a fork holds to keep the LFS objects of an ancestor.
func (i Incarnation) LFSPrefix() string {
	return i.Repo.lfsPrefix() + strconv.FormatUint(uint64(i.Born), 10) + "/"
}

// ParseLFSKey undoes [LFSKey.String]. It reports false for any other key, another
// repository's included.
func (r Repo) ParseLFSKey(key string) (LFSKey, bool) {
	rest, ours := strings.CutPrefix(key, r.lfsPrefix())
	rest, damaged := strings.CutSuffix(rest, lfsDamagedSuffix)
	bornDigits, rest, _ := strings.Cut(rest, "/")
	oid, stampDigits, _ := strings.Cut(rest, ".")
	born, errBorn := strconv.ParseUint(bornDigits, 10, 64)
	stamp, errStamp := strconv.ParseUint(stampDigits, 10, 64)
	parsed := LFSKey{Incarnation: Incarnation{Repo: r, Born: Position(born)}, OID: oid, Stamp: Position(stamp), Damaged: damaged}
	return parsed, ours && errBorn == nil && errStamp == nil
}
