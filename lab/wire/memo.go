package wire

import (
	"sync"

	"github.com/cespare/xxhash/v2"
)

const (
	// memoKeyBytes of a zlib stream, with its inflated size, find it in a Memo.
	memoKeyBytes = 32
	// maxMemoEntries holds two packings of 500,000 commits, in about 2 GB.
	maxMemoEntries = 16 << 20
)

// A Memo remembers pack entries that were inflated and hashed, so that the
// same compressed bytes in a later pack cost one fast hash. Clones of nearby
// commits are nearly the same bytes; without a Memo, checking them would take
// more of the machine than serving them. The zero Memo is ready to use.
type Memo struct {
	mu      sync.RWMutex
	entries map[uint64]memoEntry
}

// memoEntry says that a zlib stream of this length and sum, as an object of
// this type or as a delta against this base, yields the object id.
type memoEntry struct {
	sum    uint64
	length uint32
	kind   Type // refDelta for either kind of delta
	base   ID
	id     ID
}

func memoKey(stream []byte, size int) uint64 {
	return xxhash.Sum64(stream[:min(len(stream), memoKeyBytes)]) + uint64(size)
}

// find returns the entry that matches the start of stream. The caller holds mu.
func (m *Memo) find(stream []byte, kind Type, size int) (memoEntry, bool) {
	known, ok := m.entries[memoKey(stream, size)]
	ok = ok && known.kind == kind && int(known.length) <= len(stream) && xxhash.Sum64(stream[:known.length]) == known.sum
	return known, ok
}

// learn remembers the entries of a pack that had to be inflated, unless they are so few that the other checks should not wait for it.
func (m *Memo) learn(p *packIndexer) {
	const leastShare = 64
	newBytes := 0
	for i := range p.entries {
		if e := &p.entries[i]; !e.remembered {
			newBytes += e.end - e.start
		}
	}
	if newBytes < len(p.data)/leastShare {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries == nil || len(m.entries) > maxMemoEntries {
		m.entries = map[uint64]memoEntry{}
	}
	for i := range p.entries {
		if e := &p.entries[i]; !e.remembered {
			m.entries[memoKey(p.data[e.start:], e.size)] = memoEntry{
				sum: xxhash.Sum64(p.data[e.start:e.end]), length: uint32(e.end - e.start),
				kind: e.kind, base: e.base, id: e.id,
			}
		}
	}
}
