package wal

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// An LFSKey says where a Git LFS object is. It lasts as long as the repository that it was uploaded to, and that one's forks.
type LFSKey struct {
	// Incarnation has a [Facts.LFSFolder] for its Born.
	Incarnation
	// OID is the object's SHA-256, in hexadecimal.
	OID string
	// Stamp is a position from before the object was named. No fork that was made by then has it.
	Stamp Position
	// Format4 is set for a key of that format. Forks find those by listing, so no other key has their spelling.
	Format4 bool
	// Damaged is set for the empty key that says that the object was found damaged.
	Damaged bool
	// Note is set for the empty key by which format 4 named an object.
	Note bool
	// Private is set for an upload to a reused name. See lfsprivate.go.
	Private PrivateLFS
	// Withheld, unless zero, keeps the object from readers. Only the catalog has it. See withheld.go.
	Withheld LFSMark
}

const lfsDamagedSuffix = ".damaged"

// NewLFSKey returns the key for an object that is uploaded now.
func (s *State) NewLFSKey(oid string) LFSKey {
	return LFSKey{Incarnation: Incarnation{Repo: s.Repo, Born: s.LFSFolder()}, OID: oid, Stamp: s.Position}
}

// String returns the key. That of a damage marker starts with its object's.
func (k LFSKey) String() string {
	prefix, separator, suffix := k.LFSPrefix(), "-", ""
	if k.Format4 {
		separator = "."
	}
	if k.Note {
		prefix = k.NotePrefix()
	} else if k.Damaged {
		suffix = lfsDamagedSuffix
	}
	return fmt.Sprintf("%s%s%s%020d%s%s", prefix, k.OID, separator, k.Stamp, k.Private.suffix(), suffix)
}

// LFSPrefix is what the keys in all the name's folders start with.
func (r Repo) LFSPrefix() string { return r.DataPrefix() + "lfs/" }

// LFSPrefix is what the keys in one folder start with.
func (i Incarnation) LFSPrefix() string {
	return i.Repo.LFSPrefix() + strconv.FormatUint(uint64(i.Born), 10) + "/"
}

// ValidOID reports whether a text has the form of an LFS object's id.
func ValidOID(oid string) bool {
	return len(oid) == 2*sha256.Size && strings.Trim(oid, "0123456789abcdef") == ""
}

// ParseLFSKey undoes [LFSKey.String]. It reports false for any other key, another
// repository's included.
func (r Repo) ParseLFSKey(key string) (LFSKey, bool) {
	rest, note := strings.CutPrefix(strings.TrimPrefix(key, r.LFSPrefix()), r.notePrefix())
	rest, damaged := strings.CutSuffix(rest, lfsDamagedSuffix)
	bornDigits, rest, _ := strings.Cut(rest, "/")
	oid, stampDigits, format4 := strings.Cut(rest, ".")
	if !format4 {
		oid, stampDigits, _ = strings.Cut(rest, "-")
	}
	stampDigits, private := cutPrivateLFS(stampDigits)
	born, errBorn := strconv.ParseUint(bornDigits, 10, 64)
	stamp, errStamp := strconv.ParseUint(stampDigits, 10, 64)
	parsed := LFSKey{Incarnation: Incarnation{Repo: r, Born: Position(born)}, OID: oid, Stamp: Position(stamp), Format4: format4, Damaged: damaged, Note: note}
	parsed.Private = private
	return parsed, errBorn == nil && errStamp == nil && ValidOID(oid) && parsed.String() == key
}

// storedLFSKey is the key of an object as the log stores it.
type storedLFSKey struct {
	_           struct{} `cbor:",toarray"`
	OID         [sha256.Size]byte
	Repo        Repo
	Born, Stamp Position
	Format4     bool
}

// storedPrivateLFSKey is that of a private or withheld object. Its first byte tells it from the other, since it is a map.
type storedPrivateLFSKey struct {
	Key      storedLFSKey `cbor:"1,keyasint"`
	Uploader Uploader     `cbor:"2,keyasint"`
	Size     int64        `cbor:"3,keyasint"`
	// Unconfirmed and Withheld are set from format 10.
	Unconfirmed bool    `cbor:"4,keyasint,omitempty"`
	Withheld    LFSMark `cbor:"6,keyasint,omitzero"`
}

// MarshalCBOR implements [cbor.Marshaler].
func (k LFSKey) MarshalCBOR() ([]byte, error) {
	if !ValidOID(k.OID) {
		return nil, fmt.Errorf("%q is no oid", k.OID)
	}
	oid := [sha256.Size]byte(must(hex.DecodeString(k.OID)))
	key := storedLFSKey{OID: oid, Repo: k.Repo, Born: k.Born, Stamp: k.Stamp, Format4: k.Format4}
	if k.IsPrivate() || k.Withheld.Stage != Shown {
		return encoding.Marshal(storedPrivateLFSKey{key, k.Private.Uploader, k.Private.Size, k.Private.Unconfirmed, k.Withheld})
	}
	return encoding.Marshal(key)
}

// UnmarshalCBOR implements [cbor.Unmarshaler].
func (k *LFSKey) UnmarshalCBOR(data []byte) error {
	const majorTypeMap = 5
	var stored storedPrivateLFSKey
	var into any = &stored.Key
	if len(data) > 0 && data[0]>>5 == majorTypeMap {
		into = &stored
	}
	err := decoding.Unmarshal(data, into)
	s := stored.Key
	*k = LFSKey{Incarnation: Incarnation{Repo: s.Repo, Born: s.Born}, OID: hex.EncodeToString(s.OID[:]), Stamp: s.Stamp, Format4: s.Format4}
	k.Private, k.Withheld = PrivateLFS{stored.Uploader, stored.Size, stored.Unconfirmed}, stored.Withheld
	return err
}
