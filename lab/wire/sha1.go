//go:build !sha256

package wire

import (
	"crypto/sha1"
	"hash"
)

// ObjectFormat is Git's name for the hash of all the lab's repositories. The build tag sha256 chooses the other.
const ObjectFormat = "sha1"

const idBytes = sha1.Size

func newSum() hash.Hash { return sha1.New() }
