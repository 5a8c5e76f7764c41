package indexpack

import (
	"fmt"
	"sync"

	"github.com/pjbgf/sha1cd"

	"kedge.dev/kedge/internal/git"
)

// A hasher finds the id of one object, and detects the known attack on SHA-1.
type hasher struct {
	sha1cd.CollisionResistantHash
	scratch [32]byte
}

var hashers = sync.Pool{New: func() any { return &hasher{CollisionResistantHash: sha1cd.New().(sha1cd.CollisionResistantHash)} }}

func newHasher(t git.Type, size int64) *hasher {
	h := hashers.Get().(*hasher)
	h.Reset()
	h.Write(git.AppendHeader(h.scratch[:0], t, size))
	return h
}

// finish ends the use of h.
func (h *hasher) finish() (git.ID, error) {
	defer hashers.Put(h)
	id, collides := h.CollisionResistantSum(h.scratch[:0])
	if collides {
		return git.ID{}, fmt.Errorf("object %x is part of a SHA-1 collision", id)
	}
	return git.ID(id), nil
}
