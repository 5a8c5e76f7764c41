package pack

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"

	"kedge.dev/kedge/internal/git"
)

const (
	// MaxDepth bounds the length of a chain of deltas when it is written. A chain can
	// grow by as much again for each earlier pack in it that is rewritten afterwards.
	MaxDepth = 50
	// MaxObjects bounds the objects in one stored pack.
	MaxObjects = 1 << 28
	// MaxObjectBytes bounds the body of an object.
	MaxObjectBytes = 1<<32 - 1
	// MaxPackBytes bounds the Git pack within a stored pack.
	MaxPackBytes = 1<<(8*offsetBytes) - 1
)

// The fields of a row. All numbers in the index are little-endian.
const (
	rowOffset = 0 // where the entry starts; the next row says where it ends
	rowCRC    = 5 // of all other fields, and of the next row's offset
	rowID     = 9 // the object's id

	// These count from the end of the id.
	rowForm      = 0 // depth<<2 | type-1
	rowMeasure   = 1 // the level of a commit, the size of anything else
	rowExtent    = 5 // of a tree: its reach in one byte, then its weight in three
	rowEntryCRC  = 9 // of the entry, header included
	afterIDBytes = 13

	offsetBytes = 5
)

func rowBytes(h git.Hash) int { return rowID + h.Size() + afterIDBytes }

// afterID returns a row from the end of its id on.
func afterID(h git.Hash, row []byte) []byte { return row[rowID+h.Size():] }

// A bucket is one cache line: 15 slots, filled from the first, and their CRC.
// A slot holds a row's number plus one, and in its unused high bits a tag taken
// from the id, so that a miss seldom reads a row. A full bucket overflows into
// the next.
const (
	bucketBytes   = 64
	bucketCRC     = 60
	rowsPerBucket = 11 // on average
	// maxScannedRows is the most rows that a pack has with no buckets.
	maxScannedRows = 16
)

// The fields of the footer. Later versions must keep the last two in place.
const (
	footerLengths = 0 // that of the Git pack, and from graphLengthShift on that of the graph, in units
	footerSalt    = 8
	footerCount   = 16
	footerVersion = 20
	footerCRC     = 24
	footerBytes   = 28

	graphLengthShift = 8 * offsetBytes

	version = "KIX5"
	// A pack of SHA-256 has wideVersion. It differs only in the length of its ids and its trailer.
	wideVersion = "KIX6"
	// A row of oldVersion has a tree's depth and path bytes, in two bytes each, and no weight.
	oldVersion = "KIX4"
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// checksum is seeded with the number of a row or bucket, so that neither zeros
// nor good bytes in the wrong place pass.
func checksum(seed uint32, data []byte) uint32 { return crc32.Update(seed, castagnoli, data) }

// rowChecksum takes row n followed by the next offset.
func rowChecksum(h git.Hash, n int, row []byte) uint32 {
	return checksum(checksum(uint32(n), row[:rowCRC]), row[rowID:rowBytes(h)+offsetBytes])
}

func getOffset(b []byte) int64 { return int64(le.Uint32(b)) | int64(b[4])<<32 }

func putOffset(b []byte, offset int64) {
	le.PutUint32(b, uint32(offset))
	b[4] = byte(offset >> 32)
}

// A tree's reach bounds both numbers of its extent: on any path under it, each name and its slash
// count once for each reachBytes. Trees that reach maxReach have to be read to be checked.
const (
	reachBytes = 16
	maxReach   = math.MaxUint8
)

func putTreeMeasures(b []byte, e git.Extent, w git.Weight) {
	reach := 0
	if e.Depth > 0 {
		reach = min(max(int(e.Depth), int(e.PathBytes)/reachBytes+1), maxReach)
	}
	le.PutUint32(b, uint32(w)<<8|uint32(reach))
}

func getTreeMeasures(b []byte, isOld bool) (e git.Extent, _ git.Weight) {
	switch reach := uint16(b[0]); {
	case isOld:
		return git.Extent{Depth: le.Uint16(b), PathBytes: le.Uint16(b[2:])}, 0
	case reach == maxReach:
		e = git.Extent{Depth: math.MaxUint16, PathBytes: math.MaxUint16}
	case reach > 0:
		e = git.Extent{Depth: reach, PathBytes: reach*reachBytes - 1}
	}
	return e, git.Weight(le.Uint32(b) >> 8)
}

// A layout places the parts of an index.
type layout struct {
	hash                                                                              git.Hash
	rowsStart, rowsEnd, bucketsStart, graphStart, filterStart, sumsStart, footerStart int64
}

func layoutOf(h git.Hash, packBytes int64, count int, graphBytes int64) layout {
	end := packBytes + int64(count)*int64(rowBytes(h)) + offsetBytes
	l := layout{hash: h, rowsStart: packBytes, rowsEnd: end, bucketsStart: end, graphStart: end}
	var filterBytes int64
	if count > maxScannedRows {
		l.bucketsStart = (end + bucketBytes - 1) &^ (bucketBytes - 1)
		l.graphStart = l.bucketsStart + int64(count/rowsPerBucket+1)*bucketBytes
		filterBytes = int64(count/rowsPerFilterBlock+1) * bucketBytes
	}
	l.filterStart = l.graphStart + graphBytes
	l.sumsStart = l.filterStart + filterBytes
	l.footerStart = l.sumsStart
	if l.sumsStart+footerBytes > BlockBytes {
		l.footerStart += (l.sumsStart + BlockBytes - 1) / BlockBytes * sumBytes
	}
	return l
}

// A table says where in the buckets of one index an id is.
type table struct {
	buckets int
	// salt comes from the pack's trailer, so that no one can choose objects
	// that all fall in one bucket.
	salt    uint64
	rowMask uint32
	filter  filter
}

func newTable(filterBlocks []byte, l layout, salt uint64, count int) table {
	return table{
		buckets: int((l.graphStart - l.bucketsStart) / bucketBytes),
		salt:    salt | 1, rowMask: 1<<bits.Len(uint(count)) - 1, filter: filter{filterBlocks, salt | 1},
	}
}

// home returns the first bucket in which id may be, and its tag.
func (t *table) home(id *git.ID) (n int, tag uint32) {
	high, _ := bits.Mul64(le.Uint64(id.Head()[:])*t.salt, uint64(t.buckets))
	return int(high), le.Uint32(id.Head()[8:]) &^ t.rowMask
}

func (t *table) insert(buckets []byte, id git.ID, row int) {
	t.filter.insert(id)
	for n, tag := t.home(&id); ; n = (n + 1) % t.buckets {
		b := buckets[n*bucketBytes:]
		for i := 0; i < bucketCRC; i += 4 {
			if le.Uint32(b[i:]) == 0 {
				le.PutUint32(b[i:], tag|uint32(row+1))
				return
			}
		}
	}
}

func (t *table) seal(buckets []byte) {
	for _, blocks := range [][]byte{buckets, t.filter.blocks} {
		for n := range len(blocks) / bucketBytes {
			b := blocks[n*bucketBytes:]
			le.PutUint32(b[bucketCRC:], checksum(uint32(n), b[:bucketCRC]))
		}
	}
}

// isSealed checks the CRC of the n'th bucket, or block of the filter.
func isSealed(n int, b *[bucketBytes]byte) bool {
	return checksum(uint32(n), b[:bucketCRC]) == le.Uint32(b[bucketCRC:])
}
