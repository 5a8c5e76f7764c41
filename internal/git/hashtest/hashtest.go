// Package hashtest says which hash the repositories of a test have, so that the same tests serve both.
package hashtest

import (
	"cmp"
	"os"

	"kedge.dev/kedge/internal/git"
)

// Variable is the environment variable that chooses [Hash], as sha1 or sha256.
const Variable = "KEDGE_TEST_HASH"

// Hash is that of every repository whose test has no reason to choose.
var Hash = choose()

func choose() git.Hash {
	h, err := git.ParseHash(cmp.Or(os.Getenv(Variable), "sha1"))
	if err != nil {
		panic(Variable + ": " + err.Error())
	}
	return h
}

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
