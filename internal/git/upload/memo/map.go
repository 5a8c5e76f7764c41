// Package memo remembers the results of pure functions, in the heap or on
// disk, within a budget of bytes. A key always has the same value, so nothing
// is ever invalidated, and forgetting only costs time.
//
// Both stores keep two halves. Results go into the young half, and a result
// found in the old half is copied there. When the young half is full it becomes
// the old one, and the old one is dropped whole. That keeps what is in use, as
// an LRU list would, without writing anything on the common kind of hit.
package memo

import "sync"

// entryOverheadBytes is charged for each entry's share of a hash table.
const entryOverheadBytes = 96

// A Map remembers values in the heap. It is safe for concurrent use. A nil Map
// remembers nothing.
type Map[K comparable, V any] struct {
	halfBytes int
	size      func(V) int

	mu         sync.RWMutex
	young, old map[K]V
	youngBytes int
}

// NewMap returns a Map that holds about limitBytes, given the size of a value.
func NewMap[K comparable, V any](limitBytes int, size func(V) int) *Map[K, V] {
	return &Map[K, V]{halfBytes: limitBytes / 2, size: size, young: map[K]V{}}
}

// Get returns the value remembered for key. The caller must not change it.
func (m *Map[K, V]) Get(key K) (value V, ok bool) {
	if m == nil {
		return value, false
	}
	m.mu.RLock()
	value, young := m.young[key]
	if !young {
		value, ok = m.old[key]
	}
	m.mu.RUnlock()
	if ok {
		m.Put(key, value)
	}
	return value, young || ok
}

// Put remembers value, unless it is so large that it would evict much else.
func (m *Map[K, V]) Put(key K, value V) {
	if m == nil {
		return
	}
	size := m.size(value) + entryOverheadBytes
	if size > m.halfBytes/4 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.youngBytes+size > m.halfBytes {
		m.young, m.old, m.youngBytes = map[K]V{}, m.young, 0
	}
	m.young[key] = value
	m.youngBytes += size
}
