package git

import (
	"bytes"
	"crypto/sha1"
	"strconv"
)

// Hash returns the id of an object. It does not look for SHA-1 collisions, so
// it is for objects that Kedge made or has already accepted.
func Hash(t Type, body []byte) ID {
	var header [32]byte
	var id ID
	h := sha1.New()
	h.Write(AppendHeader(header[:0], t, int64(len(body))))
	h.Write(body)
	h.Sum(id[:0])
	return id
}

// AppendHeader appends the bytes that are hashed ahead of an object's body.
func AppendHeader(dst []byte, t Type, size int64) []byte {
	dst = append(append(dst, t.String()...), ' ')
	return append(strconv.AppendInt(dst, size, 10), 0)
}

// parseType is the inverse of Type.String.
func parseType(name string) (Type, bool) {
	for t := TypeCommit; t <= TypeTag; t++ {
		if name == t.String() {
			return t, true
		}
	}
	return 0, false
}

// IsBinary guesses as Git does: by a NUL near the start.
func IsBinary(content []byte) bool {
	return bytes.IndexByte(content[:min(len(content), 8000)], 0) >= 0
}
