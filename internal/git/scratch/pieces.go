package scratch

import (
	"hash/maphash"
	"slices"
)

// pieceBytes is how much has to be hashed to check any byte. Each piece takes 8 bytes of memory.
const pieceBytes = 1 << 10

// Pieces does what [Spool.Checker] does, for many short parts that are far apart. It is safe for concurrent use.
type Pieces struct {
	from int64
	data []byte
	sums []uint64
}

// Pieces reads a finished Spool from an offset to its end.
func (s *Spool) Pieces(from int64) (*Pieces, error) {
	p := &Pieces{from: from, data: s.Bytes()[from:]}
	buffer := make([]byte, min(HeapBytes, len(p.data)))
	for offset := from; offset < s.Len(); offset += HeapBytes {
		part := buffer[:min(HeapBytes, s.Len()-offset)]
		if _, err := s.ReadAt(part, offset); err != nil {
			return nil, err
		}
		for piece := range slices.Chunk(part, pieceBytes) {
			p.sums = append(p.sums, maphash.Bytes(sumSeed, piece))
		}
	}
	return p, nil
}

// IsAsPut reports whether part, which was copied from an offset of the Spool's Bytes, is what was written there.
// It reads their neighbours from the mapping, which may fault.
func (p *Pieces) IsAsPut(part []byte, offset int64) bool {
	var buffer [pieceBytes]byte
	for at := int(offset - p.from); len(part) > 0; {
		piece := buffer[:copy(buffer[:], p.data[at-at%pieceBytes:])]
		n := copy(piece[at%pieceBytes:], part)
		if n == 0 || maphash.Bytes(sumSeed, piece) != p.sums[at/pieceBytes] {
			return false
		}
		part, at = part[n:], at+n
	}
	return true
}
