package revocation

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
)

// An entry is the ref refs/revoked/ROOT/…/PARENT/TOKEN.UNTIL, with rangeSuffix if it
// is a range. The tokens are named by [keyOf], and UNTIL is in Unix seconds.
const (
	refPrefix   = "refs/revoked/"
	rangeSuffix = ".range"
)

// An entry revokes the last token in its lineage, if that descends from the one before
// it. The rest of the lineage only says whose quota the entry counts against.
type entry struct {
	lineage []string
	// isRange makes it revoke every such descendant with a lesser key too.
	isRange bool
	until   int64
}

// keyOf names a token in a ref. Keys sort as the starts of their ids do, which for
// narrowed tokens is by age.
func keyOf(id string) string {
	var key [20]byte
	sum := sha256.Sum256([]byte(id))
	copy(key[:auth.IDTimeBytes], id)
	copy(key[auth.IDTimeBytes:], sum[:])
	return hex.EncodeToString(key[:])
}

func keysOf(ids []string) []string {
	keys := make([]string, len(ids))
	for i, id := range ids {
		keys[i] = keyOf(id)
	}
	return keys
}

func (e entry) name() string {
	name := refPrefix + strings.Join(e.lineage, "/") + "." + strconv.FormatInt(e.until, 10)
	if e.isRange {
		name += rangeSuffix
	}
	return name
}

// entriesOf returns all entries, in order of name.
func entriesOf(s *wal.State) (entries []entry, _ error) {
	for ref, err := range s.Refs.Scan(refPrefix, "") {
		if err != nil {
			return nil, err
		}
		rest, isRange := strings.CutSuffix(strings.TrimPrefix(ref.Name, refPrefix), rangeSuffix)
		lineage, seconds, _ := strings.Cut(rest, ".")
		until, err := strconv.ParseInt(seconds, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%w: revocation %q", wal.ErrFormat, ref.Name)
		}
		entries = append(entries, entry{strings.Split(lineage, "/"), isRange, until})
	}
	return entries, nil
}

// A descent is the keys of a token and of one of its ancestors. The empty ancestor
// is every token's.
type descent struct{ ancestor, token string }

func (e entry) descent() descent {
	d := descent{token: e.lineage[len(e.lineage)-1]}
	if len(e.lineage) > 1 {
		d.ancestor = e.lineage[len(e.lineage)-2]
	}
	return d
}

// anyDescent reports whether some descent within a grant's lineage is revoked.
func anyDescent(g *auth.Grant, revoked func(descent) bool) bool {
	lineage := slices.Insert(keysOf(g.Lineage()), 0, "")
	for i, token := range lineage {
		for _, ancestor := range lineage[:i] {
			if revoked(descent{ancestor, token}) {
				return true
			}
		}
	}
	return false
}

// A set is entries in a form that is quick to check.
type set struct {
	exact map[descent]bool
	// through gives the greatest key that is revoked by a range under an ancestor.
	through map[string]string
}

func setOf(entries []entry) set {
	s := set{make(map[descent]bool, len(entries)), map[string]string{}}
	for _, e := range entries {
		d := e.descent()
		s.exact[d] = true
		if e.isRange {
			s.through[d.ancestor] = max(s.through[d.ancestor], d.token)
		}
	}
	return s
}

func (s set) revokes(g *auth.Grant) bool {
	return len(s.exact) > 0 && anyDescent(g, func(d descent) bool { return s.exact[d] || d.token <= s.through[d.ancestor] })
}
