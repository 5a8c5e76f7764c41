package memo

import (
	"hash/crc32"
	"os"
	"slices"
	"sync"
)

// maxHalfValues bounds the index of one half of a Disk, which is in the heap.
const maxHalfValues = 1 << 16

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Key names a value on disk by a hash of what the value was made from.
type Key [20]byte

// A Disk remembers byte strings in two files that have no names, so that
// nothing outlives the process and wiping the folder takes nothing away. Any
// failure to write, read or verify is a miss. It is safe for concurrent use. A
// nil Disk remembers nothing.
type Disk struct {
	dir       string
	halfBytes int64

	mu         sync.RWMutex
	young, old half
}

type half struct {
	file    *os.File // nil until the first Put
	size    int64
	extents map[Key]extent
}

type extent struct {
	offset      int64
	length, crc uint32
}

// NewDisk returns a Disk that uses at most limitBytes under dir.
func NewDisk(dir string, limitBytes int64) *Disk {
	return &Disk{dir: dir, halfBytes: limitBytes / 2}
}

// Get reads the value remembered for key into buffer, growing it if need be.
func (d *Disk) Get(key Key, buffer []byte) ([]byte, bool) {
	if d == nil {
		return buffer, false
	}
	d.mu.RLock()
	file := d.young.file
	at, young := d.young.extents[key]
	found := young
	if !young {
		file = d.old.file
		at, found = d.old.extents[key]
	}
	d.mu.RUnlock()
	if !found {
		return buffer, false
	}
	buffer = slices.Grow(buffer[:0], int(at.length))[:at.length]
	if _, err := file.ReadAt(buffer, at.offset); err != nil || crc32.Checksum(buffer, castagnoli) != at.crc {
		return buffer, false
	}
	if !young {
		d.Put(key, buffer)
	}
	return buffer, true
}

// Put remembers value, unless it would crowd out much else.
func (d *Disk) Put(key Key, value []byte) {
	if d == nil || int64(len(value)) >= min(d.halfBytes/4, 1<<32) {
		return
	}
	file, offset := d.reserve(int64(len(value)))
	if file == nil {
		return
	}
	if _, err := file.WriteAt(value, offset); err != nil {
		return
	}
	at := extent{offset, uint32(len(value)), crc32.Checksum(value, castagnoli)}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.young.file == file {
		d.young.extents[key] = at
	}
}

// reserve finds room in the young half. The file is nil if there is none.
func (d *Disk) reserve(length int64) (*os.File, int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.young.size+length > d.halfBytes || len(d.young.extents) >= maxHalfValues {
		// Closing waits for reads in flight, and freeing the blocks is slow.
		go d.old.close()
		d.young, d.old = half{}, d.young
	}
	if d.young.file == nil {
		if os.MkdirAll(d.dir, 0o700) != nil {
			return nil, 0
		}
		file, err := os.CreateTemp(d.dir, "memo-")
		if err != nil {
			return nil, 0
		}
		_ = os.Remove(file.Name()) // If this fails, the file goes with its folder.
		d.young = half{file: file, extents: map[Key]extent{}}
	}
	d.young.size += length
	return d.young.file, d.young.size - length
}

// Close forgets everything and frees the space.
func (d *Disk) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.young.close()
	d.old.close()
	d.young, d.old = half{}, half{}
}

func (h half) close() {
	if h.file != nil {
		_ = h.file.Close() // Nothing in it will be read again.
	}
}
