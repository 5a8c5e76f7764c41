package scratch

import (
	"hash/maphash"
	"math/bits"

	"kedge.dev/kedge/internal/git"
)

// IDs numbers distinct object ids from 0, in the order in which they are added.
// It takes 28 bytes for each id that it has room for.
type IDs struct {
	ids []git.ID
	// slots is an open-addressed table, at most half full, of numbers plus one.
	slots []uint32
}

// seed keeps a client from choosing ids that share a slot.
var seed = maphash.MakeSeed()

// NewIDs returns an empty table with room for limit ids, and no more.
func NewIDs(s *Space, limit int) (*IDs, error) {
	ids, err := Make[git.ID](s, limit)
	if err != nil {
		return nil, err
	}
	slots, err := Make[uint32](s, 2*limit+1)
	return &IDs{ids: ids[:0], slots: slots}, err
}

// Len returns the number of ids.
func (t *IDs) Len() int { return len(t.ids) }

// At returns the id numbered n.
func (t *IDs) At(n int) git.ID { return t.ids[n] }

// Find returns the number of id.
func (t *IDs) Find(id git.ID) (n int, ok bool) {
	slot := *t.slot(id)
	return int(slot) - 1, slot != 0
}

// Add returns the number of id, and whether id is new.
func (t *IDs) Add(id git.ID) (n int, added bool) {
	slot := t.slot(id)
	if *slot != 0 {
		return int(*slot) - 1, false
	}
	n = len(t.ids)
	t.ids = t.ids[:n+1]
	t.ids[n], *slot = id, uint32(n+1)
	return n, true
}

func (t *IDs) slot(id git.ID) *uint32 {
	i, _ := bits.Mul64(maphash.Bytes(seed, id.Head()[:]), uint64(len(t.slots)))
	for t.slots[i] != 0 && t.ids[t.slots[i]-1] != id {
		i++
		if i == uint64(len(t.slots)) {
			i = 0
		}
	}
	return &t.slots[i]
}
