package packer

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"kedge.dev/kedge/internal/git"
)

// salt keeps anyone from choosing ids that collide in an idList.
var salt = rand.Uint64() | 1

// An idList is a list of distinct ids that can say where one is. A plan
// adds every id of a tree to one, which a Go map makes several times slower.
type idList struct {
	ids []git.ID
	// slots is an open-addressed table, at most half full, of 1 + the index of
	// each id. Its length is 0 or a power of two.
	slots []int32
}

// slot returns where id is in the table, or where it would go.
func (l *idList) slot(id *git.ID) *int32 {
	for i := firstSlot(id, salt, len(l.slots)); ; i = (i + 1) & (len(l.slots) - 1) {
		if slot := &l.slots[i]; *slot == 0 || l.ids[*slot-1] == *id {
			return slot
		}
	}
}

func firstSlot(id *git.ID, salt uint64, slots int) int {
	return int(binary.LittleEndian.Uint64(id.Head()[:]) * salt >> bits.LeadingZeros64(uint64(slots-1)))
}

// index returns the place of id in the list, or -1.
func (l *idList) index(id git.ID) int {
	if len(l.slots) == 0 {
		return -1
	}
	return int(*l.slot(&id)) - 1
}

func (l *idList) has(id git.ID) bool { return l.index(id) >= 0 }

// add appends id, unless it is there already, and reports whether it did.
func (l *idList) add(id git.ID) bool {
	if len(l.ids) == cap(l.ids) {
		l.reserve(1)
	}
	slot := l.slot(&id)
	if *slot != 0 {
		return false
	}
	l.ids = append(l.ids, id)
	*slot = int32(len(l.ids))
	return true
}

// reserve makes room for more ids.
func (l *idList) reserve(more int) {
	size := len(l.ids) + more
	if size <= cap(l.ids) {
		return
	}
	size = max(size+size/64, 2*cap(l.ids), 32)
	l.ids = append(make([]git.ID, 0, size), l.ids...)
	l.slots = make([]int32, 1<<bits.Len(uint(2*size-1)))
	for i := range l.ids {
		*l.slot(&l.ids[i]) = int32(i + 1)
	}
}
