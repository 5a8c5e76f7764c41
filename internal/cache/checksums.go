package cache

import (
	"encoding/binary"
	"os"
	"sync"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
)

const (
	checksumsFile = "checksums"
	// The table has a slot for each bytesPerSlot of the cache's limit, up to maxSlots.
	bytesPerSlot = 64 << 10
	maxSlots     = 1 << 20
	slotBytes    = 8
	// New facts are written together, after so many ticks or at Close. A crash before that costs their hashes.
	checksumTicks = 60
)

// checksums is a table on the disk that says "the bytes with this SHA-256 have this checksum". With it, the next
// run checks a block several times as fast. That is true of any file and any bucket, so nothing is removed
// until the cache is empty. A slot that is lost, damaged or taken by another block matches nothing, and costs a hash.
type checksums struct {
	path  string
	slots uint64
	disk  *scratch.Folder

	mu sync.Mutex
	// unwritten has new facts by their offset, and ticks is the age of the oldest.
	unwritten map[int64][slotBytes]byte
	ticks     int
}

// slot returns where a fact belongs, and how it is written.
func (c *checksums) slot(sum bucket.Sum, checksum uint64) (offset int64, fact [slotBytes]byte) {
	le := binary.LittleEndian
	le.PutUint64(fact[:], le.Uint64(sum[8:])^checksum)
	return int64(le.Uint64(sum[:]) % c.slots * slotBytes), fact
}

func (c *checksums) add(sum bucket.Sum, checksum uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unwritten == nil {
		c.unwritten = map[int64][slotBytes]byte{}
		c.ticks = 0
	}
	offset, fact := c.slot(sum, checksum)
	c.unwritten[offset] = fact
}

func (c *checksums) has(sum bucket.Sum, checksum uint64) bool {
	file, err := os.Open(c.path)
	if err != nil {
		return false
	}
	defer file.Close()
	var stored [slotBytes]byte
	offset, fact := c.slot(sum, checksum)
	_, err = file.ReadAt(stored[:], offset)
	return err == nil && stored == fact
}

// tick writes the new facts if they are due.
func (c *checksums) tick(ticks int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ticks += ticks
	if c.unwritten == nil || c.ticks < checksumTicks {
		return
	}
	facts := c.unwritten
	c.unwritten = nil
	_ = c.disk.Do(func() error {
		file, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		for offset, fact := range facts {
			_, _ = file.WriteAt(fact[:], offset)
		}
		return file.Close()
	}, nil)
}

// tidy keeps an empty cache from leaving any file.
func (c *Cache) tidy() {
	if c.disk.used() > 0 || c.closed.Load() {
		return
	}
	c.checksums.mu.Lock()
	defer c.checksums.mu.Unlock()
	c.checksums.unwritten = nil
	c.temp.Clean(func() { _ = os.Remove(c.checksums.path) })
}
