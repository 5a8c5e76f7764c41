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
	n, _ := bits.Mul64(le.Uint64(id.Head()[:])*f.salt, uint64(f.len()))
	return (*[bucketBytes]byte)(f.blocks[n*bucketBytes:]), int(n)
}

// probe returns one of the bits that stand for id in its block.
func probe(id *git.ID, n int) (at int, mask byte) {
	return int(le.Uint16(id.Head()[6+2*n:])>>3) * bucketCRC >> 13, 1 << (id.Head()[6+2*n] & 7)
}

func (f *filter) insert(id git.ID) {
	block, _ := f.block(&id)
	for n := range filterProbes {
		at, mask := probe(&id, n)
		block[at] |= mask
	}
}

// mayHave is the opposite of rulesOut, for a filter that cannot be damaged. An empty one may have anything.
func (f *filter) mayHave(id *git.ID) bool {
	if len(f.blocks) == 0 {
		return true
	}
	block, _ := f.block(id)
	for n := range filterProbes {
		if at, mask := probe(id, n); block[at]&mask == 0 {
			return false
		}
	}
	return true
}

// sift returns a bit for each of up to 64 such filters that passes the first probes. No
// branch depends on a block, so the processor waits for all of them together.
func sift(filters []filter, id *git.ID) (passed uint64) {
	var at [4]int
	var bit [4]int
	for n := range at {
		var mask byte
		at[n], mask = probe(id, n)
		bit[n] = bits.TrailingZeros8(mask)
	}
	for i := range filters {
		all := byte(1)
		if f := &filters[i]; len(f.blocks) > 0 {
			b, _ := f.block(id)
			all &= (b[at[0]] >> bit[0]) & (b[at[1]] >> bit[1]) & (b[at[2]] >> bit[2]) & (b[at[3]] >> bit[3])
		}
		passed |= uint64(all) << i
	}
	return passed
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
