package wal

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"time"
)

// StopLife is for how long a stop counts, by the bucket's clock.
const StopLife = 5 * time.Minute

func (r Repo) stopPrefix() string { return r.DataPrefix() + "stopped/" }

// NewStopKey names an empty object, which says that the repository was deleted during that token's LFS uploads.
// No stop is written over, since a sweep may be about to delete the one that it found lapsed.
func (r Repo) NewStopKey(token string) string { return r.StopKey(token) + NewNonce().String() }

// StopKey is how the keys of a token's stops begin. An earlier build wrote that key itself.
func (r Repo) StopKey(token string) string {
	sum := sha256.Sum256([]byte(token))
	return r.stopPrefix() + hex.EncodeToString(sum[:len(Nonce{})])
}

// IsStopKey reports false for any key but those of [Repo.NewStopKey] and [Repo.StopKey].
func (r Repo) IsStopKey(key string) bool {
	name, ours := strings.CutPrefix(key, r.stopPrefix())
	return ours && (len(name) == 2*len(Nonce{}) || len(name) == 4*len(Nonce{})) && strings.Trim(name, "0123456789abcdef") == ""
}
