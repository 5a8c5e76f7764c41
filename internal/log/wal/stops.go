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

// StopKey names an empty object, which says that the repository was deleted during that token's LFS uploads.
func (r Repo) StopKey(token string) string {
	sum := sha256.Sum256([]byte(token))
	return r.stopPrefix() + hex.EncodeToString(sum[:len(Nonce{})])
}

// IsStopKey reports false for any key but those of [Repo.StopKey].
func (r Repo) IsStopKey(key string) bool {
	name, ours := strings.CutPrefix(key, r.stopPrefix())
	return ours && len(name) == 2*len(Nonce{}) && strings.Trim(name, "0123456789abcdef") == ""
}
