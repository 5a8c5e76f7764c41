package indexpack

import (
	"fmt"
	"sync"

	"kedge.dev/kedge/internal/git"
)

// A hasher finds the id of one object.
type hasher struct {
	*git.Hasher
	pool *sync.Pool
}

var hashers = [...]sync.Pool{
	git.SHA1:   {New: func() any { return git.NewHasher(git.SHA1) }},
	git.SHA256: {New: func() any { return git.NewHasher(git.SHA256) }},
}

func newHasher(hash git.Hash, t git.Type, size int64) *hasher {
	h := &hasher{hashers[hash].Get().(*git.Hasher), &hashers[hash]}
	h.Start(t, size)
	return h
}

// finish ends the use of h.
func (h *hasher) finish() (git.ID, error) {
	defer h.pool.Put(h.Hasher)
	id, collides := h.Finish()
	if collides {
		return git.ID{}, fmt.Errorf("object %v is part of a SHA-1 collision", id)
	}
	return id, nil
}
