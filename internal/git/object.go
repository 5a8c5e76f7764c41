package git

import (
	"bytes"
	"strconv"
)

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
