package cache

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// pieceBytes is how much of a block has to be read to check any of it. Each piece takes 4 bytes of memory.
const pieceBytes = 1 << 10

// CheckBytes returns the memory that checks of so many bytes of a file come to take.
func CheckBytes(size int) int { return (size + pieceBytes - 1) / pieceBytes * 4 }

// A Check reports whether part, which was copied from an offset of a mapped file, is what was put there.
type Check func(part []byte, offset int) bool

// Checker is for a file whose blocks are all pinned on the disk. Checksums within a file cannot tell its
// bytes from those that another file had at the same place. These are in memory, and all its users share them.
func (f *File) Checker() Check {
	for i := range f.blocks {
		f.piecesOf(i)
	}
	return f.matches
}

// IsAsPut is a [Check] for a file of which only some blocks are pinned. Only the first call for a block reads all of it.
func (f *File) IsAsPut(part []byte, offset int64) bool {
	return f.View(offset, offset+int64(len(part))) != nil && f.matches(part, int(offset))
}

// CopyChecked is [File.Copy] with a [Check]. A block that fails it is dropped, unless it is pinned.
func (f *File) CopyChecked(dst []byte, i int, offset int64) bool {
	if !f.Copy(dst, i, offset) {
		return false
	}
	if f.matches(dst, int(f.start(i)+offset)) {
		return true
	}
	f.Drop(i)
	return false
}

func (f *File) matches(part []byte, offset int) bool {
	for len(part) > 0 {
		i, from := offset/int(f.blockBytes), offset%int(f.blockBytes)
		sums, n := f.piecesOf(i), min(len(part), int(f.length(i))-from)
		if sums == nil || n <= 0 {
			return false
		}
		for rest := part[:n]; len(rest) > 0; {
			piece := rest[:min(len(rest), pieceBytes-from%pieceBytes)]
			if len(piece) == pieceBytes {
				if pieceSum(piece) != sums[from/pieceBytes] {
					return false
				}
			} else if !f.completes(piece, i, from, sums[from/pieceBytes]) {
				return false
			}
			rest, from = rest[len(piece):], from+len(piece)
		}
		part, offset = part[n:], offset+n
	}
	return true
}

// completes checks a part of one piece of block i. The rest of the piece comes from the disk.
func (f *File) completes(part []byte, i, from int, sum uint32) bool {
	var buffer [pieceBytes]byte
	var n int
	if !readable(func() { n = copy(buffer[:], f.bytesOf(i)[from-from%pieceBytes:]) }) {
		return false
	}
	copy(buffer[from%pieceBytes:], part)
	return pieceSum(buffer[:n]) == sum
}

func pieceSum(piece []byte) uint32 { return uint32(checksum(piece)) }

// piecesOf returns half of the checksum of each piece of block i. It is nil if the block has been damaged whenever that was asked.
func (f *File) piecesOf(i int) []uint32 {
	b := &f.blocks[i]
	if known := b.pieces.Load(); known != nil {
		return *known
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	sums, all := make([]uint32, 0, (f.length(i)+pieceBytes-1)/pieceBytes), xxhash.New()
	whole := readable(func() {
		var buffer [pieceBytes]byte
		for stored := range slices.Chunk(f.bytesOf(i), pieceBytes) {
			piece := buffer[:copy(buffer[:], stored)] // Both sums must be of the same bytes.
			_, _ = all.Write(piece)
			sums = append(sums, pieceSum(piece))
		}
	})
	if !whole || all.Sum64() != b.checksum {
		return nil
	}
	b.pieces.Store(new(sums))
	return sums
}
