package wire

import "sync"

// generationBytes is half of what Chains keeps.
const generationBytes = 192 << 20

// A Stored object is whole, or else a delta against the one at Base.
type Stored struct {
	Type Type // zero for a delta
	Base int64
	Data []byte
}

// Chains resolves chains of deltas, and keeps the objects that were used last.
// Objects are known by their offsets in some file. The zero Chains is ready.
type Chains struct {
	// KeepBases also keeps the objects on the way to the one that is asked for.
	// That pays if older versions are deltas against newer ones, and are read first.
	KeepBases bool

	mu sync.Mutex
	// When young is full it becomes old, and what was not used again is dropped.
	young, old map[int64]Stored
	youngBytes int
}

// Resolve returns the whole object at an offset. Its data must not be changed.
func (c *Chains) Resolve(offset int64, read func(offset int64) (Stored, error)) (Stored, error) {
	if s, ok := c.find(offset); ok {
		return s, nil
	}
	var chain []Stored // the deltas, the wanted one first
	s, err := read(offset)
	for err == nil && s.Type == 0 {
		chain = append(chain, s)
		if base, ok := c.find(s.Base); ok {
			s = base
		} else {
			s, err = read(s.Base)
		}
	}
	var scratch [2][]byte
	for i := len(chain) - 1; i >= 0 && err == nil; i-- {
		if c.KeepBases {
			c.Keep(chain[i].Base, s)
			scratch[i%2] = nil
		}
		scratch[i%2], err = applyDelta(scratch[i%2], s.Data, chain[i].Data)
		s.Data = scratch[i%2]
	}
	if err == nil {
		c.Keep(offset, s)
	}
	return s, err
}

func (c *Chains) find(offset int64) (Stored, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, ok := c.young[offset]
	if !ok {
		if s, ok = c.old[offset]; ok {
			c.keepLocked(offset, s)
		}
	}
	return s, ok
}

// Keep remembers a whole object.
func (c *Chains) Keep(offset int64, s Stored) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, ok := c.young[offset]; !ok {
		c.keepLocked(offset, s)
	}
}

func (c *Chains) keepLocked(offset int64, s Stored) {
	if c.young == nil || c.youngBytes > generationBytes {
		c.old, c.young, c.youngBytes = c.young, map[int64]Stored{}, 0
	}
	c.young[offset] = s
	c.youngBytes += cap(s.Data)
}
