// Package hashtest says which hash the repositories of a test have, so that the same tests serve both.
// It is SHA-1, unless they are built with -tags sha256.
package hashtest

import (
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
)

// Sum returns the id of an object.
func Sum(t git.Type, body []byte) git.ID { return Hash.Sum(t, body) }

// ID makes up an id that starts with the given bytes. If they are all zero, so is the id.
func ID(start ...byte) git.ID {
	var raw [git.MaxIDBytes]byte
	copy(raw[:], start)
	if raw != [git.MaxIDBytes]byte{} {
		raw[len(raw)-1] |= 1 // Or it would be of SHA-1.
	}
	return Hash.ID(raw[:])
}

// Hex repeats a digit for the length of an id.
func Hex(digit string) string { return strings.Repeat(digit, 2*Hash.Size()) }

// None is how Git writes the zero ID.
var None = Hex("0")

// WithTrailer ends a pack.
func WithTrailer(pack []byte) []byte {
	sum := Hash.New()
	sum.Write(pack)
	return sum.Sum(slices.Clip(pack))
}

// NeedSHA1 skips a test of what only SHA-1 can do, such as an old format or a client that lacks SHA-256.
func NeedSHA1(t testing.TB) {
	t.Helper()
	if Hash != git.SHA1 {
		t.Skip("it needs SHA-1")
	}
}
