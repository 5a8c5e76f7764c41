package git

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
)

// A Hash is the function that gives all the objects of a repository their ids. Git calls it the object format.
type Hash uint8

// The values are stored, so they are fixed.
const (
	SHA1   Hash = 0
	SHA256 Hash = 1
)

// Hashes is all of them.
var Hashes = []Hash{SHA1, SHA256}

// MaxIDBytes is the length of the longest id, and of any ID in memory.
const MaxIDBytes = sha256.Size

// ParseHash is the inverse of [Hash.String].
func ParseHash(name string) (Hash, error) {
	for _, h := range Hashes {
		if name == h.String() {
			return h, nil
		}
	}
	return SHA1, fmt.Errorf("object format %.16q is neither sha1 nor sha256", name)
}

// HashOfSize returns the hash whose ids have the given number of bytes.
func HashOfSize(idBytes int) (Hash, bool) {
	if idBytes == SHA256.Size() {
		return SHA256, true
	}
	return SHA1, idBytes == SHA1.Size()
}

// String returns Git's name for the hash.
func (h Hash) String() string {
	if h == SHA1 {
		return "sha1"
	}
	return "sha256"
}

// Other returns the hash that h is not.
func (h Hash) Other() Hash { return SHA256 - h }

// Size returns the bytes of an id, and of a pack's trailer.
func (h Hash) Size() int {
	if h == SHA1 {
		return sha1.Size
	}
	return sha256.Size
}

// New starts a sum, such as a pack's trailer.
func (h Hash) New() hash.Hash {
	if h == SHA1 {
		return sha1.New()
	}
	return sha256.New()
}

// Sum returns the id of an object. It does not look for SHA-1 collisions, so
// it is for objects that Kedge made or has already accepted.
func (h Hash) Sum(t Type, body []byte) (id ID) {
	var room [32]byte
	header := AppendHeader(room[:0], t, int64(len(body)))
	if h == SHA1 { // Through an interface, everything here would be allocated.
		sum := sha1.New()
		sum.Write(header)
		sum.Write(body)
		sum.Sum(id.bytes[:0])
		return id
	}
	sum := sha256.New()
	sum.Write(header)
	sum.Write(body)
	sum.Sum(id.bytes[:0])
	return id
}

// ID returns the id at the start of raw, which must have at least Size bytes.
func (h Hash) ID(raw []byte) (id ID) {
	if h == SHA1 {
		*id.Head() = [sha1.Size]byte(raw)
		return id
	}
	return ID{[sha256.Size]byte(raw)}
}

// Append is the inverse of [Hash.ID]. It appends Size bytes, for the zero ID too.
func (h Hash) Append(dst []byte, id ID) []byte { return append(dst, id.bytes[:h.Size()]...) }

// AppendHex appends an id's digits. The zero ID gets as many as any other of the hash.
func (h Hash) AppendHex(dst []byte, id ID) []byte { return hex.AppendEncode(dst, id.bytes[:h.Size()]) }

// Hex is AppendHex for a string.
func (h Hash) Hex(id ID) string { return hex.EncodeToString(id.bytes[:h.Size()]) }

// ParseID reports whether a revision is a whole id of this hash. What has the length of the other's may be a name, or the start of an id.
func (h Hash) ParseID(revision string) (ID, bool) {
	id, err := ParseID(revision)
	return id, err == nil && len(revision) == 2*h.Size()
}

// MarshalText returns Git's name for the hash.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (h *Hash) UnmarshalText(name []byte) (err error) {
	*h, err = ParseHash(string(name))
	return err
}

// Admit returns an error that names both hashes if one of the ids does not fit h.
func (h Hash) Admit(ids ...ID) error {
	for _, id := range ids {
		if !id.Fits(h) {
			return fmt.Errorf("%v is a %v id, and the repository's object format is %v", id, id.Hash(), h)
		}
	}
	return nil
}
