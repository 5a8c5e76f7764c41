package wal

import (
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

func (r Repo) lfsPrefix() string { return r.DataPrefix() + "lfs/" }

// LFSKey is where the Git LFS object with the given SHA-256 is. The log does not
// name such objects: they last as long as the incarnation that they belong to.
func (i Incarnation) LFSKey(oid string) string { return i.LFSPrefix() + oid }

// LFSPrefix is what a fork holds to keep all the LFS objects of an ancestor.
func (i Incarnation) LFSPrefix() string {
	return i.Repo.lfsPrefix() + strconv.FormatUint(uint64(i.Born), 10) + "/"
}

// BornOf returns the birth in a key made by [Incarnation.LFSKey]. It reports
// false for any other key, another repository's included.
func (r Repo) BornOf(key string) (Position, bool) {
	rest, ours := strings.CutPrefix(key, r.lfsPrefix())
	digits, _, found := strings.Cut(rest, "/")
	born, err := strconv.ParseUint(digits, 10, 64)
	return Position(born), ours && found && err == nil
}
