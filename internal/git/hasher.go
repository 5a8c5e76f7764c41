package git

import (
	"hash"

	"github.com/pjbgf/sha1cd"
)

// A Hasher finds the ids of objects that come from outside, one after another. Unlike [Hash.Sum], it
// detects both halves of any known kind of SHA-1 collision, so that equal ids mean equal content.
type Hasher struct {
	hash Hash
	sum  hash.Hash
	room [MaxIDBytes]byte
}

// NewHasher returns a Hasher that awaits Start.
func NewHasher(h Hash) *Hasher {
	if h == SHA1 {
		return &Hasher{hash: h, sum: sha1cd.New()}
	}
	return &Hasher{hash: h, sum: h.New()}
}

// Start begins an object, whose body is then to be written.
func (h *Hasher) Start(t Type, size int64) {
	h.sum.Reset()
	h.sum.Write(AppendHeader(h.room[:0], t, size))
}

func (h *Hasher) Write(body []byte) (int, error) { return h.sum.Write(body) }

// Finish returns the object's id, and whether the object is part of a collision.
func (h *Hasher) Finish() (_ ID, collides bool) {
	if detector, ok := h.sum.(sha1cd.CollisionResistantHash); ok {
		sum, collides := detector.CollisionResistantSum(h.room[:0])
		return h.hash.ID(sum), collides
	}
	return h.hash.ID(h.sum.Sum(h.room[:0])), false
}
