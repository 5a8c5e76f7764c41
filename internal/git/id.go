// Package git holds the vocabulary of Git: object ids, object types and the
// rules that objects and ref names obey. It and the packages beneath it know
// nothing of the log.
//
// Start with ID and Check. Beneath this package, pack stores objects, ingest checks
// a pushed pack, upload answers fetches, and prune drops unreachable objects.
package git

import (
	"bytes"
	"encoding/hex"
	"fmt"
)

// IDBytes is the length of a SHA-1 object id.
const IDBytes = 20

// An ID names an object by its content. The zero ID means "no object".
type ID [IDBytes]byte

// ParseID reads an id written as 40 hexadecimal digits.
func ParseID[T string | []byte](text T) (ID, error) {
	var id ID
	if len(text) == 2*IDBytes {
		if _, err := hex.Decode(id[:], []byte(text)); err == nil {
			return id, nil
		}
	}
	return ID{}, fmt.Errorf("%.64q is not an object id", string(text))
}

// IsZero reports whether id names no object.
func (id ID) IsZero() bool { return id == ID{} }

// Compare orders ids by their bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// AppendHex appends the id's 40 digits to dst.
func (id ID) AppendHex(dst []byte) []byte { return hex.AppendEncode(dst, id[:]) }

func (id ID) String() string { return hex.EncodeToString(id[:]) }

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
