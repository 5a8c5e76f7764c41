package wal

import (
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
)

// PurgedPrefix is where a purge leaves a key for each repository that it has swept. That tells a copy of the
// bucket not to keep the deleted files, and tells both where to look again for a write that has landed late.
const PurgedPrefix = "purged/"

// NewPurgeNote returns such a key.
func (r Repo) NewPurgeNote() string { return PurgedPrefix + string(r) + "/" + NewNonce().String() }

// ParsePurgeNote undoes [Repo.NewPurgeNote]. It reports false for any other key.
func ParsePurgeNote(key string) (Repo, bool) {
	rest, ok := strings.CutPrefix(key, PurgedPrefix)
	if !ok {
		return "", false
	}
	repo, err := ParseRepo(rest[:max(0, strings.LastIndexByte(rest, '/'))])
	return repo, err == nil
}

const (
	magicPurgeNote = "KPRN"
	// Before format 9 a note had only the objects.
	magicPurgeNote8 = "KPRG"
)

// A PurgeNote is the content of such a key.
type PurgeNote struct {
	Objects []git.ID `cbor:"1,keyasint"`
	// LFS has the oids that their pointers named.
	LFS []string `cbor:"2,keyasint,omitempty"`
	// Open is the first generation that the purge did not sweep. It is zero before format 9.
	Open Generation `cbor:"3,keyasint"`
}

// Encode returns the bytes to store.
func (n PurgeNote) Encode() []byte { return seal(magicPurgeNote, n) }

// DecodePurgeNote returns no objects for a note that is damaged, or that is empty, as the first ones were.
func DecodePurgeNote(data []byte) (n PurgeNote) {
	if unseal(magicPurgeNote, data, &n) != nil && unseal(magicPurgeNote8, data, &n.Objects) != nil {
		return PurgeNote{}
	}
	return n
}

// Join returns one note that stands for two of the same name.
func (n PurgeNote) Join(other PurgeNote) PurgeNote {
	oids := slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.LFS, other.LFS))))
	return PurgeNote{Objects: Bans{Objects: n.Objects}.With(other.Objects), LFS: oids, Open: max(n.Open, other.Open)}
}

// NamesLFS reports whether a key is that of one of the note's LFS objects.
func (n PurgeNote) NamesLFS(key string) (LFSKey, bool) {
	k, isLFS := OwnerOf(key).ParseLFSKey(key)
	return k, isLFS && !k.Note && !k.Damaged && slices.Contains(n.LFS, k.OID)
}

// HasPointerTo reports whether a stored file is an LFS object that the note names, or whose usual pointer it does.
// A copy of the bucket can have one that the purge never met, from a fork that was erased before.
func (n PurgeNote) HasPointerTo(file bucket.Info) bool {
	k, isLFS := OwnerOf(file.Key).ParseLFSKey(file.Key)
	hasPointer := func(h git.Hash) bool { return slices.Contains(n.Objects, git.LFSPointerID(h, k.OID, file.Size)) }
	return isLFS && file.Size > 0 && (slices.Contains(n.LFS, k.OID) || slices.ContainsFunc(git.Hashes, hasPointer))
}
