// Package git holds the vocabulary of Git: object ids, object types and the
// rules that objects and ref names obey. It and the packages beneath it know
// nothing of the log.
//
// Start with ID and Check. Beneath this package, pack stores objects, ingest checks
// a pushed pack, upload answers fetches, and prune drops unreachable objects.
package git

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// An ID names an object by its content, in either [Hash]. The zero ID means "no object" in both.
//
// A SHA-1 id is padded with zeros, and that alone tells it from one of SHA-256. To find content whose
// SHA-256 ends so takes 2^96 tries. [ParseID] and [Check] refuse such an id if it is made up.
type ID struct{ bytes [MaxIDBytes]byte }

// ParseID reads an id written as 40 or 64 hexadecimal digits.
func ParseID[T string | []byte](text T) (ID, error) {
	var id ID
	if h, ok := HashOfSize(len(text) / 2); ok {
		if _, err := hex.Decode(id.bytes[:], []byte(text)); err == nil && id.Fits(h) {
			return id, nil
		}
	}
	return ID{}, fmt.Errorf("%.64q is not an object id", string(text))
}

// IsZero reports whether id names no object.
func (id ID) IsZero() bool { return binary.LittleEndian.Uint64(id.bytes[:]) == 0 && id == ID{} }

// Hash returns the hash that gave id. For the zero ID that is SHA1.
func (id ID) Hash() Hash {
	if [MaxIDBytes - sha1.Size]byte(id.bytes[sha1.Size:]) == [MaxIDBytes - sha1.Size]byte{} {
		return SHA1
	}
	return SHA256
}

// Fits reports whether id is zero, or of the given hash.
func (id ID) Fits(h Hash) bool { return id.Hash() == h || id.IsZero() }

// Bytes returns a copy of the id's 20 or 32 bytes. Where it may be zero, see [Hash.Append].
func (id ID) Bytes() []byte { return id.bytes[:id.Hash().Size()] }

// Head returns the bytes that an id of either hash has, for tables and filters to draw on.
func (id *ID) Head() *[sha1.Size]byte { return (*[sha1.Size]byte)(id.bytes[:]) }

// Compare orders ids by their bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id.bytes[:], other.bytes[:]) }

// AppendHex appends the id's digits to dst. Where it may be zero, see [Hash.AppendHex].
func (id ID) AppendHex(dst []byte) []byte { return hex.AppendEncode(dst, id.Bytes()) }

func (id ID) String() string { return hex.EncodeToString(id.Bytes()) }

// MarshalBinary returns the id's Bytes.
func (id ID) MarshalBinary() ([]byte, error) { return id.Bytes(), nil }

// UnmarshalBinary is the inverse of MarshalBinary.
func (id *ID) UnmarshalBinary(raw []byte) error {
	h, ok := HashOfSize(len(raw))
	if !ok || !h.ID(raw).Fits(h) {
		return fmt.Errorf("%.32x is not an object id", raw)
	}
	*id = h.ID(raw)
	return nil
}

// MarshalText writes the id as Git prints it.
func (id ID) MarshalText() ([]byte, error) { return id.AppendHex(nil), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(text)
	return err
}

// A Type is a kind of object, numbered as in a pack.
type Type uint8

// The four kinds of object.
const (
	TypeCommit Type = 1
	TypeTree   Type = 2
	TypeBlob   Type = 3
	TypeTag    Type = 4
)

func (t Type) String() string {
	switch t {
	case TypeCommit:
		return "commit"
	case TypeTree:
		return "tree"
	case TypeBlob:
		return "blob"
	case TypeTag:
		return "tag"
	}
	return fmt.Sprintf("type %d", uint8(t))
}

// A Ref is a name and the object it points at.
type Ref struct {
	Name string
	ID   ID
	// Peeled is what an annotated tag finally points at, and otherwise zero.
	Peeled ID
}
