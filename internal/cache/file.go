package cache

import (
	"errors"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"kedge.dev/kedge/internal/git/scratch"
)

// checksum must not be a CRC. Bytes that end with their own CRC, as a bucket of a pack's index
// does and a client's file may, all have the same CRC of that kind, whatever they say.
func checksum(data []byte) uint64 { return xxhash.Sum64(data) }

// The states of a block.
const (
	absent    uint32 = iota
	unchecked        // an earlier run left it
	reserved         // an earlier run left it, and it is pinned once it has been checked
	cached           // it may be evicted, so it is only copied out
	pinned           // it stays until the file is released, so it can be read in place
)

// A File is the blocks that are here of some linked bytes. They were right when they were put
// here, but the disk may have changed them since. So a reader checks what it uses, by
// checksums of its own or with [File.Intact].
type File struct {
	cache *Cache
	name  name
	key   string
	layout
	inherited bool

	// These belong to the cache's lock. Lingers, unless zero, is the tick at which one reference ends.
	refs    int
	lingers uint32

	// mu is held to change a block, and for reading while one that is not pinned is copied.
	mu     sync.RWMutex
	blocks []block
	// leftover is an earlier run's file, until it is opened.
	leftover leftover
	// These are set before any block is on the disk, and then never change.
	disk   *os.File
	mapped []byte
	// trailerBytes is the size of the [Trailer] on the disk. Its first sharedBytes are also the blocks' last.
	trailerBytes, sharedBytes int64
	// trailer is the one that was last offered.
	trailer atomic.Pointer[Trailer]
}

type block struct {
	state atomic.Uint32
	// memory is the bytes, if the disk refused them.
	memory   atomic.Pointer[[]byte]
	checksum uint64
	// pieces is nil until [File.Checker] or [File.IsAsPut] needs it.
	pieces atomic.Pointer[[]uint32]
	slot   *slot
	// holds counts the readers who need it to stay. If its turn to leave comes, it waits outside the queues.
	holds int
	// missedUntil is the tick until which it counts as just evicted from the disk.
	missedUntil uint32
	// ticksRead counts the ticks in which the block was read, of which lastRead was the last, plus one.
	ticksRead, lastRead atomic.Uint32
	// lastPut is the tick at which it came, plus one.
	lastPut atomic.Uint32
}

// A layout divides a file into blocks.
type layout struct{ size, blockBytes int64 }

func (l layout) start(i int) int64  { return int64(i) * l.blockBytes }
func (l layout) length(i int) int64 { return min(l.blockBytes, l.size-l.start(i)) }

func (b *block) tierIn(c *Cache) *tier {
	if b.memory.Load() != nil {
		return &c.memory
	}
	return &c.disk
}

func (f *File) bytesOf(i int) []byte {
	if data := f.blocks[i].memory.Load(); data != nil {
		return *data
	}
	return f.mapped[f.start(i):][:f.length(i)]
}

// Has reports whether block i is here.
func (f *File) Has(i int) bool { return f.blocks[i].state.Load() >= cached }

// IsFresh reports whether block i is here, and has come or been copied in this tick or the last.
func (f *File) IsFresh(i int) bool {
	b := &f.blocks[i]
	return f.Has(i) && max(b.lastRead.Load(), b.lastPut.Load()) >= f.cache.now.Load()
}

// IsPinned reports whether block i is here to stay.
func (f *File) IsPinned(i int) bool { return f.blocks[i].state.Load() == pinned }

// IsInUse reports whether block i is held or kept, or has been read in more than one tick.
func (f *File) IsInUse(i int) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.blocks[i].holds > 0 || f.blocks[i].ticksRead.Load() > 1 || f.isKept(i)
}

// Copy fills dst from an offset within block i. It fails if that is not here, or the disk fails.
func (f *File) Copy(dst []byte, i int, offset int64) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	b := &f.blocks[i]
	if now := f.cache.now.Load() + 1; b.lastRead.Load() != now {
		b.lastRead.Store(now)
		b.ticksRead.Add(1)
	}
	return f.Has(i) && readable(func() { copy(dst, f.bytesOf(i)[offset:]) })
}

// Intact reports whether block i is here, and as it was put.
func (f *File) Intact(i int) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.intactLocked(i)
}

func (f *File) intactLocked(i int) (intact bool) {
	return f.Has(i) && readable(func() { intact = checksum(f.bytesOf(i)) == f.blocks[i].checksum }) && intact
}

// readable runs a read of mapped bytes. Past the end of a file that has been cut short,
// or on a failing disk, that would otherwise end the process.
func readable(read func()) bool {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	read()
	return true
}

// View returns a range in place, or nil unless all its blocks are pinned. It is valid until Release.
func (f *File) View(start, end int64) []byte {
	first, last, inMemory := int(start/f.blockBytes), int((end-1)/f.blockBytes), false
	for i := first; i <= last; i++ {
		if !f.IsPinned(i) {
			return nil
		}
		inMemory = inMemory || f.blocks[i].memory.Load() != nil
	}
	if !inMemory {
		return f.mapped[start:end:end]
	}
	if first == last {
		return f.bytesOf(first)[start-f.start(first):][:end-start]
	}
	data := make([]byte, end-start)
	for i := first; i <= last; i++ {
		from := max(start, f.start(i))
		readable(func() { copy(data[from-start:], f.bytesOf(i)[from-f.start(i):]) }) // Else the reader finds damage.
	}
	return data
}

// Pin keeps block i here until the file is released. It fails if the block is not here, or
// with onDisk, not there.
func (f *File) Pin(i int, onDisk bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	b := &f.blocks[i]
	if !f.Has(i) || (onDisk && b.memory.Load() != nil) || (b.slot != nil && b.slot.overflowed) {
		return false
	}
	f.pinLocked(i)
	return true
}

func (f *File) pinLocked(i int) {
	if b := &f.blocks[i]; b.state.Swap(pinned) != pinned {
		b.tierIn(f.cache).withdraw(b.slot, 0, f.length(i))
		b.slot = nil
	}
}

// Hold keeps a range of blocks from eviction, once they are on the disk, until release is called. Readers of
// one block share its room. Holds may take half of the disk, and beyond that release is nil.
func (f *File) Hold(first, stop int) (release func()) {
	f.hold(first, stop, 1)
	if f.cache.heldBytes.Load() > f.cache.disk.roomBytes()/2 {
		f.hold(first, stop, -1)
		return nil
	}
	return func() { f.hold(first, stop, -1) }
}

// AllOnDisk reports whether a range of blocks is there.
func (f *File) AllOnDisk(first, stop int) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for i := first; i < stop; i++ {
		if !f.Has(i) || f.blocks[i].memory.Load() != nil {
			return false
		}
	}
	return true
}

func (f *File) hold(first, stop, change int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := first; i < stop; i++ {
		b := &f.blocks[i]
		if b.holds == 0 || b.holds+change == 0 {
			f.cache.heldBytes.Add(int64(change) * f.length(i))
		}
		b.holds += change
		if b.holds == 0 && b.slot != nil {
			b.tierIn(f.cache).enter(b.slot)
		}
	}
}

// PutOnDisk stores block i, or writes it again where it is.
func (f *File) PutOnDisk(i int, data []byte, pin bool) error {
	c := f.cache
	if c.temp.IsStalled() { // Or it would evict others for nothing.
		return scratch.ErrStalled
	}
	if again, err := f.rewrite(i, data, pin); again {
		return err
	}
	if !c.reserveDisk(f.length(i)) {
		return ErrFull
	}
	err := f.put(i, data, pin, &c.disk)
	if IsDiskFull(err) {
		c.fit()
		c.Prune()
		c.disk.evictOne()
		err = errors.Join(ErrFull, err)
	}
	return err
}

// PutInMemory is PutOnDisk for when that has failed.
func (f *File) PutInMemory(i int, data []byte, pin bool) error {
	if !f.cache.memory.reserve(f.length(i)) {
		return ErrFull
	}
	return f.put(i, data, pin, &f.cache.memory)
}

// rewrite reports whether block i has its room on the disk already.
func (f *File) rewrite(i int, data []byte, pin bool) (bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.Has(i) || f.blocks[i].memory.Load() != nil {
		return false, nil
	}
	err := f.writeBlockLocked(i, data)
	if err == nil && pin {
		f.pinLocked(i)
	}
	return true, err
}

// put takes over room that has been reserved in a tier. A pinned block stays pinned, and
// its readers never find it absent.
func (f *File) put(i int, data []byte, pin bool, to *tier) (err error) {
	sum := checksum(data)
	f.mu.Lock()
	defer f.mu.Unlock()
	var memory *[]byte
	if to == &f.cache.memory {
		if f.IsPinned(i) && f.intactLocked(i) { // Someone else has found room, which cannot be given back.
			to.add(-f.length(i))
			return nil
		}
		f.dropLocked(i)
		memory = new(slices.Clone(data))
	} else if err = f.openLocked(); err == nil {
		err = f.writeBlockLocked(i, data)
	}
	if err != nil {
		to.add(-f.length(i))
		return err
	}
	b := &f.blocks[i]
	f.uncountLocked(i)
	b.memory.Store(memory)
	b.checksum = sum
	b.lastPut.Store(f.cache.now.Load() + 1)
	if pin || f.IsPinned(i) || b.state.Load() == reserved {
		to.withdraw(nil, 0, f.length(i))
		b.state.Store(pinned)
	} else {
		f.enterLocked(i, cached)
	}
	return nil
}

func (f *File) enterLocked(i int, state uint32) {
	b := &f.blocks[i]
	b.slot = &slot{file: f, index: i}
	b.state.Store(state)
	b.tierIn(f.cache).enter(b.slot)
}

// uncountLocked gives back the room of a block.
func (f *File) uncountLocked(i int) {
	switch b := &f.blocks[i]; b.state.Load() {
	case absent:
	case pinned, reserved:
		b.tierIn(f.cache).withdraw(nil, -f.length(i), -f.length(i))
	default:
		b.tierIn(f.cache).withdraw(b.slot, -f.length(i), 0)
		b.slot = nil
	}
}

// Drop forgets block i, unless it is pinned.
func (f *File) Drop(i int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dropLocked(i)
}

func (f *File) evict(s *slot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	b := &f.blocks[s.index]
	mayLeave := b.holds == 0 && !f.isKept(s.index)
	if b.slot == s && (mayLeave || b.memory.Load() != nil) {
		if b.memory.Load() == nil {
			b.missedUntil = f.cache.now.Load() + f.cache.missTicks()
		}
		f.dropLocked(s.index)
	}
}

func (f *File) dropLocked(i int) {
	b := &f.blocks[i]
	if b.slot == nil {
		return
	}
	if own := min(f.length(i), f.size-f.sharedBytes-f.start(i)); b.memory.Load() == nil && own > 0 {
		f.punchLocked(f.start(i), own)
	}
	f.uncountLocked(i)
	b.state.Store(absent)
	b.memory.Store(nil)
}

// Linger keeps the file for some ticks, even if it is released.
func (f *File) Linger(ticks int) {
	c := f.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files[f.name] != f || c.closed.Load() {
		return
	}
	if f.lingers == 0 {
		f.refs++
	}
	f.lingers = c.now.Load() + uint32(ticks)
}

// Discard says that the file cannot be repaired, so that the cache will make another
// for its link. Its users keep this one, and must still call Release.
func (f *File) Discard() {
	c := f.cache
	c.mu.Lock()
	lingered := f.lingers != 0
	f.lingers = 0
	if c.files[f.name] == f {
		delete(c.files, f.name)
	}
	c.mu.Unlock()
	if lingered {
		f.Release()
	}
}

// Retain adds a reference. The caller must already have one.
func (f *File) Retain() {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	f.refs++
}

// Release drops a reference. The last one unmaps the file and removes it.
func (f *File) Release() {
	c := f.cache
	c.mu.Lock()
	f.refs--
	refs := f.refs
	if refs == 0 && c.files[f.name] == f {
		delete(c.files, f.name)
	}
	if refs == 0 && f.inherited {
		delete(c.heirs, f)
		if f.leftover.path != "" {
			c.leftovers[f.name] = f.leftover
		}
	}
	c.mu.Unlock()
	if refs < 0 {
		panic("cache: Release of a released file")
	}
	if refs == 0 {
		f.remove()
	}
}

func (f *File) remove() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.disk != nil {
		_ = syscall.Munmap(f.mapped) // It cannot fail in a way that matters to a cache.
		f.cache.openFiles.Add(-1)
		f.cache.discard(f.disk)
	}
	f.cache.disk.add(-f.trailerBytes)
	f.cache.trailerBytes.Add(-f.trailerBytes)
	for i := range f.blocks {
		f.uncountLocked(i)
		f.blocks[i].state.Store(absent)
	}
	if f.disk != nil {
		f.cache.tidy()
	}
}

// IsDiskFull reports whether a write failed for want of room.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
