package pack

import (
	"context"
	"crypto/sha256"
	"hash"
	"io"

	"kedge.dev/kedge/internal/git"
)

// BlockBytes is the unit in which a stored pack is hashed, so that it can be read in parts.
const BlockBytes = 256 << 10

// A Source supplies a stored pack that is read on demand. Its tail is read first, and stays in
// memory. The other methods are for what comes before the block sums. Any may wait, and fail with [ErrGone].
type Source interface {
	// Tail returns the last [File.TailBytes], or the whole pack.
	Tail(context.Context) ([]byte, error)
	// View returns part of the index, which stays as it is for as long as the pack is in use.
	View(ctx context.Context, start, end int64) ([]byte, error)
	// Keep brings part of the index here, for later calls of View, if there is room.
	Keep(ctx context.Context, start, end int64) error
	// ReadAt copies entries.
	ReadAt(ctx context.Context, dst []byte, offset int64) error
	// Prepare makes sure that the block at start is undamaged. The reader means to go on to end.
	Prepare(ctx context.Context, start, end int64) error
	// Hold brings a range here, and keeps it until release is called. That is nil if there is no room, or an error.
	Hold(ctx context.Context, start, end int64) (release func(), err error)
	// Found says that a lookup has found a small object before the tail. It must not wait.
	Found()
	// Repair is called when damage is found, and reports whether the read should be tried again.
	Repair(context.Context) bool
}

// Swept is a [Source] that can tell when its pack has left the bucket, so that no damage can be repaired any more.
type Swept interface{ IsGone() bool }

// Checking is a [Source] that can tell whether a copy of what it has shown with View is what it put there.
type Checking interface {
	IsAsPut(part []byte, offset int64) bool
}

// checker returns what can tell a part of the index from what another pack has at the same place, as its own CRC cannot.
// It is nil if there is no need. It must be given a copy, since another reader may repair the original meanwhile.
func (f *File) checker(at int64) Checking {
	if at >= f.tailStart() {
		return f.tailCheck
	}
	source, _ := f.source.(Checking)
	return source
}

// TailBytes returns how much of the end of the pack is its tail, from which it can be opened. That is at
// least the filter, the block sums and the footer, and the whole index if that is small. If no more than wantBytes
// follow the large blobs at its start, it is all of those. It is zero for a pack of one block, which is read whole.
func (f *File) TailBytes(wantBytes int64) int64 {
	if f.size <= BlockBytes {
		return 0
	}
	start := f.filterStart
	if f.IndexBytes() <= wantBytes/4 {
		start = f.rowsStart
	}
	for o, err := range f.All() {
		if err != nil || !o.IsLargeBlob() {
			break
		}
		if end := o.Offset + o.Length; f.size-end <= wantBytes {
			start = end
		}
	}
	return f.size - start
}

// Buckets returns where the hash table of an open pack is. A lookup that its filter lets through reads from there.
func (f *File) Buckets() (start, end int64) { return f.bucketsStart, f.graphStart }

// BlockSums returns the SHA-256 of each block of the first so many bytes of a stored pack, given
// its size and its tail. That is all but the sums themselves and the footer.
func BlockSums(size int64, tail []byte) (coveredBytes int64, sums []byte, err error) {
	f := File{size: size}
	if err := f.parse(tail); err != nil {
		return 0, nil, err
	}
	return f.sumsStart, f.inTail(f.sumsStart, f.footerStart), nil
}

// IsLargeBlob reports whether o is a large whole blob. Those are most of the bytes
// that are pushed but very few of the objects, and no walk reads them.
func (o Object) IsLargeBlob() bool {
	return o.Type == git.TypeBlob && o.Depth == 0 && o.Length >= MinLargeBlobBytes
}

// MinLargeBlobBytes is the entry length from which a whole blob counts as large.
const MinLargeBlobBytes = BlockBytes

// A blockHasher sums what passes through it, a block at a time.
type blockHasher struct {
	to      io.Writer
	hash    hash.Hash
	inBlock int
	sums    []byte
}

func (h *blockHasher) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if h.inBlock == BlockBytes {
			h.endBlock()
		}
		n := min(len(rest), BlockBytes-h.inBlock)
		h.hash.Write(rest[:n])
		h.inBlock += n
		rest = rest[n:]
	}
	return h.to.Write(p)
}

func (h *blockHasher) endBlock() {
	h.sums = h.hash.Sum(h.sums)
	h.hash.Reset()
	h.inBlock = 0
}

const sumBytes = sha256.Size
