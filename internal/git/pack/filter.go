package pack

import (
	"math/bits"

	"kedge.dev/kedge/internal/git"
)

// A filter is a Bloom filter of a pack's ids. It answers all but one in 250 misses from
// a thirtieth of the index's bytes, which lie together beside the footer. All the bits of
// one id are in one block, which has the size and the CRC of a bucket.
type filter struct {
	blocks []byte
	salt   uint64
}

const (
	rowsPerFilterBlock = 40 // on average
	filterProbes       = 7
)

func (f *filter) len() int { return len(f.blocks) / bucketBytes }

// block returns the block for id, and its number.
func (f *filter) block(id *git.ID) (*[bucketBytes]byte, int) {
	n, _ := bits.Mul64(le.Uint64(id[:])*f.salt, uint64(f.len()))
	return (*[bucketBytes]byte)(f.blocks[n*bucketBytes:]), int(n)
}

// probe returns one of the bits that stand for id in its block.
func probe(id *git.ID, n int) (at int, mask byte) {
	return int(le.Uint16(id[6+2*n:])>>3) * bucketCRC >> 13, 1 << (id[6+2*n] & 7)
}

func (f *filter) insert(id git.ID) {
	block, _ := f.block(&id)
	for n := range filterProbes {
		at, mask := probe(&id, n)
		block[at] |= mask
	}
}

// rulesOut reports whether the pack certainly lacks id. A damaged block rules out nothing.
func (f *filter) rulesOut(id *git.ID) bool {
	block, number := f.block(id)
	for n := range filterProbes {
		if at, mask := probe(id, n); block[at]&mask == 0 {
			return isSealed(number, block)
		}
	}
	return false
}
