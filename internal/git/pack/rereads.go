package pack

import (
	"encoding/binary"

	"kedge.dev/kedge/internal/git"
)

// Rereads allows readsPerTree readings of each tree that has been read at all, and freeReadBytes more.
const (
	readsPerTree  = 32
	freeReadBytes = 128 << 20
	maxSeenWords  = 1 << 17
	// Work that reads under fewReadBytes keeps no track of its trees, and so allocates nothing.
	fewReadBytes = 1 << 20
)

// Rereads bounds work that compares the trees of many commits. A real history has each tree
// read a few times. But commits of a hundred bytes can take turns between two trees of megabytes.
// The same reads always give the same verdict. A nil Rereads allows anything.
type Rereads struct {
	// seen has a bit for each tree that has been read. Trees that share one earn less.
	seen      []uint64
	seenWords int
	leftBytes int64
}

// NewRereads returns the allowance for one piece of work on objects.
func NewRereads(objects *Set) *Rereads {
	return &Rereads{seenWords: min(objects.Len()/32+64, maxSeenWords), leftBytes: freeReadBytes}
}

// Note counts one reading of a tree or commit.
func (r *Rereads) Note(id git.ID, size int) {
	if r == nil {
		return
	}
	r.leftBytes -= int64(size)
	if r.seen == nil {
		if r.leftBytes > freeReadBytes-fewReadBytes {
			return
		}
		r.seen = make([]uint64, r.seenWords)
	}
	hash := binary.LittleEndian.Uint64(id.Head()[:])
	if word, bit := &r.seen[hash/64%uint64(len(r.seen))], uint64(1)<<(hash%64); *word&bit == 0 {
		*word |= bit
		r.leftBytes += readsPerTree * int64(size)
	}
}

// Spent reports whether the work should compare no more commits.
func (r *Rereads) Spent() bool { return r != nil && r.leftBytes < 0 }
