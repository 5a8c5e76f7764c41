package wal

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"math"
	"slices"

	"kedge.dev/kedge/internal/git"
)

// A base is a commit that a writer has fetched without its history. It is all that the
// writer can have in common with the repository, so its pushes must be shown it.
const (
	maxBases       = 1 << 16
	maxWriterBases = 8
	// hashBytes is a multiple of three, so that each hash is whole characters of base64. If two
	// collide, a push is at worst shown commits that it does not have in place of one that it has.
	hashBytes = 6
)

// A Writer is hashes of who holds a token, of a view, and of the token's id. Those who share some of the three
// are told apart by the rest.
type Writer [3 * hashBytes]byte

// NewWriter hashes its arguments.
func NewWriter(holder, view, token string) (w Writer) {
	for i, text := range []string{holder, view, token} {
		sum := sha256.Sum256([]byte(text))
		copy(w[i*hashBytes:], sum[:hashBytes])
	}
	return w
}

func baseName(w Writer, id git.ID) string {
	return base64.StdEncoding.EncodeToString(append(w[:], id.Head()[:hashBytes]...))
}

// HasBase reports whether a commit is remembered for exactly that writer.
func (r Recent) HasBase(w Writer, id git.ID) bool {
	_, ok := r.bases.Get(baseName(w, id))
	return ok
}

// Bases returns a few commits that a writer may have. They are its holder's, so that a token can be
// renewed after the clone. If those are too many they are the ones of its view, or else of its token too.
func (r Recent) Bases(w Writer) []git.ID { return r.BasesThrough(w, math.MaxInt64) }

// BasesThrough returns those of them that were fetched by a position.
func (r Recent) BasesThrough(w Writer, at Position) (ids []git.ID) {
	for n := hashBytes; n <= len(w); n += hashBytes {
		if group := r.basesUnder(w[:n]); len(group) <= maxWriterBases {
			for _, base := range group {
				if base.Used <= at {
					ids = append(ids, base.ID)
				}
			}
			break
		}
	}
	return ids
}

// basesUnder returns the bases of the writers that start so. It stops at one more than a writer may have.
func (r Recent) basesUnder(start []byte) (group []*RecentRef) {
	for base := range r.bases.From(base64.StdEncoding.EncodeToString(start), "") {
		if group = append(group, base); len(group) > maxWriterBases {
			break
		}
	}
	return group
}

// addBase remembers a base. The writer's own oldest makes room first.
func (r *Recent) addBase(w Writer, id git.ID, at Position) {
	if own := r.basesUnder(w[:]); len(own) == maxWriterBases && !r.HasBase(w, id) {
		oldest := slices.MinFunc(own, func(a, b *RecentRef) int { return cmp.Compare(a.Used, b.Used) })
		r.bases.note(&RecentRef{Name: oldest.Name})
	}
	r.bases.note(&RecentRef{Name: baseName(w, id), ID: id, Used: at})
}
