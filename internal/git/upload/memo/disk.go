// Package memo remembers the results of pure functions on disk, within a budget of bytes.
// A key always has the same value, so nothing is ever invalidated, and forgetting only costs time.
//
// A Disk has two halves. Results go into the young half, and a result
// found in the old half is copied there. When the young half is full it becomes
// the old one, and the old one is dropped whole. That keeps what is in use, as
// an LRU list would, without writing anything on the common kind of hit.
package memo

import (
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/git/scratch"
)

// maxHalfValues bounds the index of one half of a Disk, which is in the heap.
const maxHalfValues = 1 << 16

// A Key names a value on disk by a hash of what the value was made from.
type Key [20]byte

// A Disk remembers byte strings in two files that have no names, so that
// nothing outlives the process and wiping the folder takes nothing away. Any
// failure to write, read or verify is a miss. It is safe for concurrent use. A
// nil Disk remembers nothing.
type Disk struct {
	dir       string
	folder    *scratch.Folder
	halfBytes int64

	mu         sync.RWMutex
	young, old half

	// turns has a channel for each key whose value is being made, which is closed when that ends.
	turns sync.Map
}

type half struct {
	file    *mapping // nil until the first Put
	size    int64
	extents map[Key]extent
}

type extent struct {
	offset int64
	length uint32
	// sum must not be a CRC. A client's records that end with their own all have the same one.
	sum uint64
}

// NewDisk returns a Disk that uses limitBytes under dir. A half that is dropped
// takes room until the next garbage collection after its last Value is sent.
func NewDisk(dir string, limitBytes int64) *Disk {
	return &Disk{dir: dir, folder: scratch.FolderOf(dir), halfBytes: limitBytes / 2}
}

// Get returns the value remembered for key, having verified it.
func (d *Disk) Get(key Key) (Value, bool) {
	if d == nil {
		return Value{}, false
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
		return Value{}, false
	}
	value := Value{file, at.offset, int(at.length), at.sum}
	if value.Damaged() {
		return Value{}, false
	}
	if !young {
		d.put(key, value.length, at.sum, value)
	}
	return value, true
}

// Turn begins the making of a key's value, or else waits for whoever is making it. End may be called more than once.
func (d *Disk) Turn(ctx context.Context, key Key) (end func(), _ error) {
	if d == nil {
		return func() {}, nil
	}
	own := make(chan struct{})
	other, taken := d.turns.LoadOrStore(key, own)
	if !taken {
		return sync.OnceFunc(func() { d.turns.Delete(key); close(own) }), nil
	}
	cost.Of(ctx).Pause()
	defer phase.Begin(ctx, phase.OnOthers).End()
	select {
	case <-other.(chan struct{}):
		// If the value was not remembered, all who waited make it at once, and not one after another.
		return func() {}, cost.Check(ctx)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Put remembers value, unless it is so large that it would evict much else.
func (d *Disk) Put(key Key, value []byte) {
	if d != nil && int64(len(value)) < min(d.halfBytes/4, 1<<32) {
		d.put(key, len(value), xxhash.Sum64(value), bytes.NewReader(value))
	}
}

func (d *Disk) put(key Key, length int, sum uint64, value io.WriterTo) {
	if d.folder.IsStalled() { // Or it would drop a half for nothing.
		return
	}
	to, offset, err := d.reserve(int64(length))
	if err != nil {
		return
	}
	write := func() error {
		_, err := value.WriteTo(io.NewOffsetWriter(to.file, offset))
		return err
	}
	if d.folder.Do(write, nil) != nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.young.file == to {
		d.young.extents[key] = extent{offset, uint32(length), sum}
	}
}

// reserve finds room in the young half.
func (d *Disk) reserve(length int64) (*mapping, int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.young.size+length > d.halfBytes || len(d.young.extents) >= maxHalfValues {
		d.young, d.old = half{}, d.young
	}
	if d.young.file == nil {
		var file *mapping
		err := d.folder.Do(func() (err error) {
			file, err = newMapping(d.dir, d.halfBytes)
			return err
		}, nil)
		if err != nil {
			return nil, 0, err
		}
		d.young = half{file: file, extents: map[Key]extent{}}
	}
	d.young.size += length
	return d.young.file, d.young.size - length, nil
}

// Close forgets everything.
func (d *Disk) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.young, d.old = half{}, half{}
}
