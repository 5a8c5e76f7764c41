// Package refs holds a repository's refs, which may number millions.
//
// A Map is a few immutable sorted tables, oldest first, beneath a small
// copy-on-write overlay of recent changes. Newer layers hide older ones, and a
// deletion is a tombstone. Tables are read in place, usually from a mapped
// file, so they take no heap and opening one reads only its footer. A
// checkpoint flushes the overlay into one new table, which absorbs the tables
// of about its own size, so there are only logarithmically many.
//
// A table's bytes may be corrupted at any moment. Every read copies the blocks it needs
// and checks the copies, so damage yields a CorruptError, never a wrong answer.
package refs

import (
	"encoding/binary"

	"kedge.dev/kedge/internal/git"
)

// A Ref is a Git ref and when it was last pushed.
type Ref struct {
	git.Ref
	// Version rises with every change in the repository and those it was forked from.
	Version uint64
	// Written is in Unix seconds, by the clock of the server that took the push. It
	// is for showing to people, and can only put off the ref's expiry.
	Written int64
}

// headBytes is the length of an id of SHA-1.
const headBytes = 20

// appendValue appends all of r but its name: the id's first headBytes, the version and the time as varints,
// the rest of the id, and the peeled id if there is one. So the length of what follows the varints
// tells the hash. An empty value is a tombstone.
func appendValue(dst []byte, r *Ref) []byte {
	id := r.ID.Bytes()
	dst = append(dst, id[:headBytes]...)
	dst = binary.AppendVarint(binary.AppendUvarint(dst, r.Version), r.Written)
	dst = append(dst, id[headBytes:]...)
	if !r.Peeled.IsZero() {
		dst = append(dst, r.Peeled.Bytes()...)
	}
	return dst
}

// parseValue is the inverse of appendValue. It leaves the name alone.
func parseValue(r *Ref, value []byte) bool {
	if len(value) <= headBytes {
		return false
	}
	version, n := binary.Uvarint(value[headBytes:])
	if n <= 0 {
		return false
	}
	rest := value[headBytes+n:]
	written, n := binary.Varint(rest)
	if n <= 0 {
		return false
	}
	r.Version, r.Written, r.Peeled = version, written, git.ID{}
	const wideBytes = git.MaxIDBytes - headBytes
	switch rest = rest[n:]; len(rest) {
	case 0, headBytes:
		r.ID = git.SHA1.ID(value)
	case wideBytes, wideBytes + git.MaxIDBytes:
		var id [git.MaxIDBytes]byte
		copy(id[:headBytes], value)
		copy(id[headBytes:], rest)
		r.ID, rest = git.SHA256.ID(id[:]), rest[wideBytes:]
	default:
		return false
	}
	return len(rest) == 0 || r.Peeled.UnmarshalBinary(rest) == nil
}
