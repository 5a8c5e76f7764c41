package blocks

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
)

// maxAheadBytes bounds one step of reading ahead. Up to two are on their way at once.
const maxAheadBytes = maxStripes * stripeBytes

// While the store throttles, each read of a scan is up to longReadGrowth times as long as the last, and one part in longReadShare of the cache.
const longReadGrowth, longReadShare = 4, 32

// ErrNoDisk means that a file cannot be mapped, since the disk does not take it.
var ErrNoDisk = errors.New("no room on the disk")

// A need says how a reader wants blocks to be kept.
type need int

const (
	toCopy need = iota // anywhere, or nowhere
	toKeep             // pinned, and if an earlier run left them, checked only when they are viewed
	toView             // pinned
	toMap              // pinned on the disk
)

// A File reads some linked bytes a block at a time. It is safe for concurrent use. The disk may damage
// what it returns, so a reader needs checksums of its own, and calls Repair if one fails.
type File struct {
	store *Store
	local *cache.File
	link  bucket.Link
	// The link may be to a part of the local file, whose other fields are those of whole.
	whole      bucket.Link
	blockBytes int64
	base       int
	// trailer may be nil.
	trailer *cache.Trailer
	shared  func() bool

	// marks has, for the first block of each step of reading ahead, the number of blocks in that step.
	// It is negative while they are on their way.
	marks []atomic.Int32
	// These belong to [File.bring].
	wasMissed, isDamaged atomic.Bool
}

// Open returns a File, which the caller must Release. It does no I/O. Shared tells what
// [Route.Shared] is to be, and trailer is as for [cache.File.PutTrailer].
func (s *Store) Open(link bucket.Link, trailer *cache.Trailer, shared func() bool) (*File, error) {
	if !link.Valid() {
		return nil, errors.New("malformed link to " + link.Key)
	}
	f, err := s.openPart(link, link.ChunkBytes(), link)
	if err == nil {
		f.trailer = trailer
		f.shared = shared
	}
	return f, err
}

func (s *Store) openPart(whole bucket.Link, blockBytes int64, part bucket.Link) (*File, error) {
	local, err := s.config.Cache.File(whole, blockBytes)
	if err != nil {
		return nil, err
	}
	whole.Sums = nil
	return &File{
		store: s, local: local, link: part, whole: whole, blockBytes: blockBytes, base: int((part.Offset - whole.Offset) / blockBytes),
		shared: func() bool { return true }, marks: make([]atomic.Int32, len(part.Sums)),
	}, nil
}

// Size returns that of the linked bytes.
func (f *File) Size() int64 { return f.link.Size }

// Release ends the use of the file, and of all that was viewed or mapped.
func (f *File) Release() { f.local.Release() }

// Discard is for a file that could not be repaired. The next Open starts afresh.
func (f *File) Discard() { f.local.Discard() }

// Fill stores bytes that this server has just made. They are not hashed, so content must give only right ones.
func (f *File) Fill(content io.ReaderAt) {
	buffer := make([]byte, min(f.blockBytes, f.link.Size))
	for i := range f.link.Sums {
		start, end := f.link.Chunk(i)
		data := buffer[:end-start]
		if n, _ := content.ReadAt(data, start); n < len(data) || f.local.PutOnDisk(i, data, false) != nil {
			break // That costs only a read.
		}
		f.local.Vouch(i, f.link.Sums[i])
	}
	f.local.PutTrailer(f.trailer)
}

// Linger keeps the blocks for a while even if the file is released.
func (f *File) Linger() { f.local.Linger(int(keepTime / time.Second)) }

// blocksOf returns the blocks that hold a range, which is not empty.
func (f *File) blocksOf(start, end int64) (first, stop int) {
	return int(start / f.blockBytes), int((end-1)/f.blockBytes) + 1
}

// Has reports whether the block that holds an offset is here, or was left by an earlier run.
func (f *File) Has(offset int64) bool { return f.local.MayHave(int(offset / f.blockBytes)) }

// ReadAt fills dst from an offset.
func (f *File) ReadAt(ctx context.Context, dst []byte, offset int64) error {
	return f.read(ctx, dst, offset, f.local.Copy)
}

// ReadChecked is ReadAt for a few bytes, and gives only right ones.
func (f *File) ReadChecked(ctx context.Context, dst []byte, offset int64) error {
	return f.read(ctx, dst, offset, f.local.CopyChecked)
}

func (f *File) read(ctx context.Context, dst []byte, offset int64, take func(dst []byte, i int, offset int64) bool) error {
	first, stop := f.blocksOf(offset, offset+int64(len(dst)))
	part := func(i int) (into []byte, from int64) {
		start := int64(i) * f.blockBytes
		from = max(offset-start, 0)
		return dst[start+from-offset : min(int64(len(dst)), start+f.blockBytes-offset)], from
	}
	copyBlock := func(i int) bool {
		into, from := part(i)
		return take(into, i, from)
	}
	for ; first < stop && copyBlock(first); first++ {
		f.reached(first)
	}
	if first == stop {
		return nil
	}
	return f.demand(ctx, first, stop, toCopy, func(i int, data []byte) bool {
		if data == nil {
			return copyBlock(i)
		}
		into, from := part(i)
		copy(into, data[from:])
		return true
	})
}

// Prepare is for a reader who cannot check bytes before it passes them on. It makes sure that the block
// at start is undamaged. The reader goes on towards end, and calls again at the start of each block.
func (f *File) Prepare(ctx context.Context, start, end int64) error {
	first, stop := f.blocksOf(start, min(end, start+maxAheadBytes))
	switch {
	case !f.local.Has(first):
	case f.local.Intact(first):
		return nil
	default:
		if err := f.Repair(ctx); err != nil {
			return err
		}
	}
	if start%f.blockBytes == 0 {
		stop = first + 1 // What was read ahead may have been evicted, and so would more be.
	} else if rest := (end-1)/f.blockBytes + 1 - int64(stop); rest > 0 {
		f.readAhead(stop, int(min(rest, maxAheadBytes/f.blockBytes)))
	}
	return f.demand(ctx, first, stop, toCopy, nil)
}

// Hold brings a range to the disk, and keeps it there until release is called. That is nil if there is no room, or an error.
func (f *File) Hold(ctx context.Context, start, end int64) (release func(), err error) {
	first, stop := f.blocksOf(start, end)
	if release = f.local.Hold(first, stop); release == nil {
		return nil, nil
	}
	if err = f.demand(ctx, first, stop, toCopy, nil); err != nil || !f.local.AllOnDisk(first, stop) {
		release()
		return nil, err
	}
	return release, nil
}

// Pinned is View for a range that has been viewed. It is nil for any other.
func (f *File) Pinned(start, end int64) []byte { return f.local.View(start, end) }

// View returns a range in place. Its blocks are never evicted while the file is open.
func (f *File) View(ctx context.Context, start, end int64) ([]byte, error) {
	if data := f.local.View(start, end); data != nil {
		return data, nil
	}
	first, stop := f.blocksOf(start, end)
	if err := f.demand(ctx, first, stop, toView, nil); err != nil {
		return nil, err
	}
	return f.local.View(start, end), nil
}

// Keep brings a range here for later calls of View.
func (f *File) Keep(ctx context.Context, start, end int64) error {
	first, stop := f.blocksOf(start, end)
	return f.load(ctx, first, stop, forRequest, toKeep, nil)
}

// Map is View for the whole file, which must then fit on the disk.
func (f *File) Map(ctx context.Context) ([]byte, error) {
	if f.link.Size > f.store.config.Cache.Room() {
		return nil, ErrNoDisk
	}
	if err := f.load(ctx, 0, len(f.link.Sums), forRequest, toMap, nil); err != nil {
		return nil, err
	}
	return f.local.View(0, f.link.Size), nil
}

// Checker is [cache.File.Checker], for a file that has been mapped.
func (f *File) Checker() cache.Check { return f.local.Checker() }

// IsAsPut is [cache.File.IsAsPut], for a range that has been viewed.
func (f *File) IsAsPut(part []byte, offset int64) bool { return f.local.IsAsPut(part, offset) }

// Repair finds the damaged blocks. It reads the pinned ones again, and forgets the others.
func (f *File) Repair(ctx context.Context) error {
	ctx, done := f.store.config.Bucket.Wait(ctx)
	defer done()
	f.store.repairs.Inc()
	for i := range f.link.Sums {
		if !f.local.Has(i) || f.local.Intact(i) {
			continue
		}
		f.local.Drop(i)
		if !f.local.IsPinned(i) {
			continue
		}
		data, err := f.store.readPiece(ctx, f.link.Slice(i, i+1), forRequest, Route{})
		if err == nil {
			err = f.keep(i, data, toView)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Prefetch starts to read a range for which nobody is waiting yet.
func (f *File) Prefetch(start, end int64) { f.prefetch(start, end, func() {}) }

// PrefetchAll is Prefetch of the whole file, a stripe in each gap, for as long as it is wanted.
func (f *File) PrefetchAll(gap time.Duration, wanted func() bool) {
	if gap == 0 || f.link.Size <= stripeBytes {
		f.Prefetch(0, f.link.Size)
		return
	}
	f.local.Retain()
	begun := f.store.spawn(func() {
		defer f.Release()
		for start := int64(0); start < f.link.Size && clock.Sleep(f.store.ctx, gap) && wanted(); start += stripeBytes {
			f.Prefetch(start, start+stripeBytes)
		}
	})
	if !begun {
		f.Release()
	}
}

func (f *File) prefetch(start, end int64, done func()) {
	first, stop := f.blocksOf(start, min(end, f.link.Size))
	for first < stop && f.local.MayHave(first) {
		first++
	}
	if first >= stop || f.isThrottled() {
		done()
		return
	}
	f.local.Retain()
	begun := f.store.spawn(func() {
		defer f.Release()
		defer done()
		_ = f.load(f.store.ctx, first, stop, forLater, toCopy, nil) // Whoever needs the blocks will meet the error.
	})
	if !begun {
		f.Release()
	}
}

// demand loads blocks for a reader. One who misses just after a block that was used a moment ago may be scanning.
func (f *File) demand(ctx context.Context, first, stop int, n need, use func(int, []byte) bool) error {
	missing := first
	for missing < stop && f.local.MayHave(missing) {
		missing++
	}
	if ctx.Err() == nil && missing > 0 && missing < stop && f.local.IsFresh(missing-1) {
		f.readAhead(stop, int(stripeBytes/f.blockBytes))
	}
	for i := first; i < stop; i++ {
		f.reached(i)
	}
	return f.load(ctx, first, stop, forRequest, n, use)
}

// reached takes the next step of reading ahead, which is twice as long, once a reader has entered the last.
// So a scan never waits, and no reader causes much more to be read than it uses.
func (f *File) reached(i int) {
	if f.marks == nil || f.marks[i].Load() == 0 {
		return
	}
	// A step that came and was evicted unread was no scan's, or was too long for the cache.
	if count := int(f.marks[i].Swap(0)); count < 0 || (count > 0 && f.local.Has(i)) {
		count = max(count, -count)
		f.readAhead(i+count, min(2*count, int(f.store.aheadBytes()/f.blockBytes)))
	}
}

func (f *File) readAhead(first, count int) {
	if first < len(f.marks) && count > 0 {
		mark, n := &f.marks[first], int32(count)
		mark.Store(-n)
		f.prefetch(int64(first)*f.blockBytes, int64(first+count)*f.blockBytes, func() { mark.CompareAndSwap(-n, n) })
	}
}

// load brings blocks here. Use, unless nil, is given each: as data if it has just come, and otherwise as
// nil, to take from the cache and report whether it could. So a reader gets on even if nothing is kept.
func (f *File) load(ctx context.Context, first, stop int, l lane, n need, use func(i int, data []byte) bool) error {
	if use == nil {
		use = func(int, []byte) bool { return true }
	}
	if l == forRequest && int64(stop-first)*f.blockBytes > maxUrgentBytes {
		l = forBulk
	}
	width := maxStripes
	if f.isThrottled() {
		width = 1 // Each read then brings the next stripes too.
	}
	return f.store.eachStripe(ctx, f.link, width, f.base, first, stop, func(ctx context.Context, first, stop int) error {
		var last *flight
		for i := first; i < stop; {
			start, end := f.link.Chunk(i)
			if at := f.link.Offset + start; last != nil && at < last.offset+int64(len(last.data)) {
				data := last.data[at-last.offset:][:end-start]
				if n != toCopy && !f.local.Pin(f.base+i, n == toMap) {
					if err := f.keep(i, data, n); err != nil {
						return err
					}
				}
				use(i, data)
				i++
			} else if wasHere := f.local.Has(f.base + i); f.isHere(i, n) && use(i, nil) {
				i++
			} else {
				var err error
				if last, err = f.bring(ctx, i, stop, l, wasHere); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (f *File) isHere(i int, n need) bool {
	if n == toKeep && f.local.Reserve(f.base+i) {
		return true
	}
	here := f.local.Has(f.base+i) || f.local.Adopt(f.base+i, f.link.Sums[i])
	return here && (n == toCopy || f.local.Pin(f.base+i, n == toMap))
}

// fetchFrom is [Store.fly] for block first, and those after it that are missing too.
// WasHere says that the cache had the first, and yet could not supply it.
func (f *File) fetchFrom(ctx context.Context, turn *bucket.Turn, first, stop int, l lane, wasHere bool) (*flight, error) {
	if l != forGroup && l != forZone && f.isThrottled() {
		stop = max(stop, f.longReadEnd(first))
	}
	var ids []chunkID
	for i := first; i == first || (i < stop && !f.isHere(i, toCopy)); i++ {
		ids = append(ids, chunkID{key: f.link.Key, offset: f.link.Offset + int64(i)*f.blockBytes})
	}
	return f.store.fly(ctx, l, f.link.Slice(first, first+len(ids)).Size, ids, func(ctx context.Context, own *flight, count int) ([]byte, error) {
		if !wasHere && f.local.Has(f.base+first) {
			return nil, nil // It came while this read waited for room.
		}
		for i := 1; i < count; i++ {
			if f.local.Has(f.base + first + i) { // So may a later one.
				count = i
			}
		}
		piece := f.link.Slice(first, first+count)
		data, err := f.store.fetch(ctx, turn, own, call{Piece: piece, File: f.whole, BlockBytes: f.blockBytes}, l, Route{Shared: f.shared()})
		f.store.inBlocks.Add(float64(len(data)))
		for i := 0; err == nil && i < count; i++ {
			start, end := piece.Chunk(i)
			_ = f.keep(first+i, data[start:end], toCopy) // Those who wait for it have the data.
		}
		return data, err
	})
}

func (f *File) isThrottled() bool { return f.store.config.Bucket.IsThrottled(f.link.Key) }

// longReadEnd returns where a read from block first ends while the store throttles. Nothing is read ahead then, and the store counts
// requests, not bytes. So a read takes the rest of its stripe, and that of a scan takes several times what lies behind it.
func (f *File) longReadEnd(first int) int {
	var more int
	if !f.shared() || !f.store.asksOwners() { // An owner has one stripe.
		most := int(min(bucket.ChunkBytes-stripeBytes, f.store.config.Cache.Room()/longReadShare) / f.blockBytes)
		for i := first - 1; i >= 0 && more < most && f.local.Has(f.base+i); i-- {
			more = min(more+longReadGrowth, most)
		}
	}
	step, last := max(1, int(stripeBytes/f.blockBytes)), first+more
	return min(len(f.link.Sums), last+step-(f.base+last)%step)
}

// keep stores a block on the disk, or failing that in memory.
func (f *File) keep(i int, data []byte, n need) error {
	if n == toCopy && f.local.Overflow(f.base+i, data) {
		return nil
	}
	err := f.local.PutOnDisk(f.base+i, data, n != toCopy)
	for n != toCopy && errors.Is(err, cache.ErrFull) && f.store.config.MakeRoom() {
		err = f.local.PutOnDisk(f.base+i, data, true)
	}
	switch {
	case err == nil:
		f.local.Vouch(f.base+i, f.link.Sums[i])
		f.local.PutTrailer(f.trailer)
		return nil
	case n == toMap:
		return errors.Join(ErrNoDisk, err)
	}
	return f.local.PutInMemory(f.base+i, data, n != toCopy)
}
