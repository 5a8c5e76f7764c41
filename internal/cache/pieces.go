package cache

import "hash/crc32"

// pieceBytes is how much of a block has to be read to check any of it. Each piece takes 4 bytes of memory.
const pieceBytes = 1 << 10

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

func (f *File) matches(part []byte, offset int) (ok bool) {
	for ok = true; ok && len(part) > 0; {
		i, from := offset/int(f.blockBytes), offset%int(f.blockBytes)
		block, sums := f.bytesOf(i), f.piecesOf(i)
		to := min(from+len(part), len(block))
		first, stop := from/pieceBytes, (to+pieceBytes-1)/pieceBytes
		var crc uint32
		ok = sums != nil && readable(func() {
			crc = crc32.Update(sums[first], polynomial, block[first*pieceBytes:from])
			crc = crc32.Update(crc, polynomial, part[:to-from])
			crc = crc32.Update(crc, polynomial, block[to:min(stop*pieceBytes, len(block))])
		}) && crc == sums[stop]
		part = part[to-from:]
		offset += to - from
	}
	return ok
}

// piecesOf returns the CRC of block i up to the start of each piece, and then that of all of it.
// It is nil if the block has been damaged whenever that was asked.
func (f *File) piecesOf(i int) []uint32 {
	b := &f.blocks[i]
	if known := b.pieces.Load(); known != nil {
		return *known
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	sums := make([]uint32, 1, f.length(i)/pieceBytes+2)
	whole := readable(func() {
		for rest := f.bytesOf(i); len(rest) > 0; rest = rest[min(pieceBytes, len(rest)):] {
			sums = append(sums, crc32.Update(sums[len(sums)-1], polynomial, rest[:min(pieceBytes, len(rest))]))
		}
	})
	if !whole || sums[len(sums)-1] != b.crc {
		return nil
	}
	b.pieces.Store(new(sums))
	return sums
}
