package revocation

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// An entry is two refs, which are created and deleted together. Checks look for the
// first, and pruning reads the second in order of expiry:
//
//	refs/revoked/KEY-UNTIL
//	refs/expires/UNTIL-KEY
const (
	byKey    = "refs/revoked/"
	byExpiry = "refs/expires/"
)

// A key stands for "this token, if it descends from that one". It is a hash of both ids,
// so no client can write under the key of a token that it may not revoke.
type key [16]byte

// keyOf returns the key of a token under an ancestor. The empty ancestor is every token's.
func keyOf(ancestor, token string) key {
	a, t := sha256.Sum256([]byte(ancestor)), sha256.Sum256([]byte(token))
	sum := sha256.Sum256(append(a[:], t[:]...))
	return key(sum[:])
}

// keysOf yields every key that would revoke a grant.
func keysOf(g *auth.Grant) iter.Seq[key] {
	return func(yield func(key) bool) {
		lineage := append([]string{""}, g.Lineage()...)
		for i, token := range lineage {
			for _, ancestor := range lineage[:i] {
				if !yield(keyOf(ancestor, token)) {
					return
				}
			}
		}
	}
}

func (k key) String() string { return hex.EncodeToString(k[:]) }

// An entry holds the two parts of its names.
type entry struct{ key, until string }

// sortable writes Unix seconds so that later times sort later.
func sortable(unix int64) string { return fmt.Sprintf("%019d", max(unix, 0)) }

// entryOf is the inverse of expiryName.
func entryOf(expiryName string) (e entry) {
	e.until, e.key, _ = strings.Cut(strings.TrimPrefix(expiryName, byExpiry), "-")
	return e
}

func (e entry) keyName() string    { return byKey + e.key + "-" + e.until }
func (e entry) expiryName() string { return byExpiry + e.until + "-" + e.key }

func (e entry) creation() []wal.Update {
	return []wal.Update{{Name: e.keyName(), New: refValue}, {Name: e.expiryName(), New: refValue}}
}

// isListed reports whether the list has an entry that revokes a grant.
func isListed(list *refs.Map, g *auth.Grant) (bool, error) {
	for k := range keysOf(g) {
		for _, err := range list.Scan(byKey+k.String(), "") {
			return err == nil, err
		}
	}
	return false, nil
}
