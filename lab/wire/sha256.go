//go:build sha256

package wire

import (
	"crypto/sha256"
	"hash"
)

// ObjectFormat is Git's name for the hash of all the lab's repositories.
const ObjectFormat = "sha256"

const idBytes = sha256.Size

func newSum() hash.Hash { return sha256.New() }
