// Package graph reads, writes and checks the commit graph that a stored pack has in its index. Start at Open.
//
// A graph has a record for each commit and tag of its pack, so that a walk inflates nothing. It names an object by its
// row in that pack, or else by its id. So it stays true whatever becomes of the other packs.
//
//	records    pages of them, in order of key. Each is its key's distance from the last, its length, and varints
//	outside    pages of the ids that the pack's rows cannot name, each after a byte that says how it is needed
//	strays     varints: the distances between their rows
//	directory  the first key of each page of records, and where the page ends
//	trailer    the counts and lengths of those parts. Zeros before it fill the graph to a multiple of [pack.GraphUnitBytes]
//
// Each page and each later part ends with a CRC-32C that is seeded with its offset.
package graph

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"kedge.dev/kedge/internal/git"
)

// A Ref names an object within one graph. Those below the pack's length are its rows, and the rest number the outside ids.
type Ref uint32

// None names no object.
const None Ref = math.MaxUint32

// ErrNone means that a pack has no graph.
var ErrNone = errors.New("the pack has no graph")

// A Node is a commit or a tag, which names other objects by an N.
type Node[N any] struct {
	Row uint32
	Tag bool
	// Target is a commit's tree, or a tag's object.
	Target N
	Time   int64
	// Parents are distinct, and in the commit's order.
	Parents []N
	// If Listed is set, Changes has only objects of the commit's tree, and at least all of those that no parent's tree has.
	// Otherwise there were too many, and a reader has to go through the tree.
	Listed  bool
	Changes []Replacement[N]
}

// A Replacement is a tree or blob of a commit. Previous is what had its path in a parent, if anything did.
type Replacement[N any] struct{ At, Previous N }

type (
	// A Record is a Node as it is stored.
	Record = Node[Ref]
	// A Change is one of a Record.
	Change = Replacement[Ref]
	// An Entry is a Node by ids, which means the same in any pack.
	Entry = Node[git.ID]
)

// A Delta is another form of an object that is stored whole, on another row of its pack. Stream is zlib's, and inflates to Size bytes.
type Delta struct {
	Base   uint32
	Size   int64
	Stream []byte
}

// A Need is an object that a pack needs from the earlier ones.
type Need struct {
	Ref Ref
	ID  git.ID
	// Named says that it is a parent, a target or a change, and Base that a delta names it by its id. The pack may have a base too.
	Named, Base bool
}

// The first byte of a record. The key of deltas is their row plus the pack's length, and that of the others their row.
const (
	kindUnlisted = iota
	kindListed
	kindTag
	kindDeltas
)

// The bits before an outside id. One that has neither is only a Previous.
const (
	isNamed = 1 << iota
	isBase
)

const (
	// A page of records ends with the one that brings it to pageBytes.
	pageBytes  = 2 << 10
	idsPerPage = 32

	directoryRowBytes = 8
	trailerBytes      = 4*4 + crc32.Size
)

// A trailer places the parts of a graph.
type trailer struct{ Pages, RecordBytes, Outside, StrayBytes uint32 }

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(offset int64, part []byte) uint32 {
	return crc32.Update(uint32(offset)+1, castagnoli, part)
}

// A refCoder turns the refs of one record into small numbers, and back. Each is told by its distance from the last of its sort.
type refCoder struct {
	rows int64
	last [2]int64 // row, and outside id
}

func newRefCoder(rows int, row uint32) refCoder {
	return refCoder{int64(rows), [2]int64{int64(row), int64(rows)}}
}

func (c *refCoder) append(record []byte, ref Ref) []byte {
	if ref == None {
		return append(record, 0)
	}
	var sort int64
	if int64(ref) >= c.rows {
		sort = 1
	}
	distance := int64(ref) - c.last[sort]
	c.last[sort] = int64(ref)
	zigzag := distance<<1 ^ distance>>63
	return binary.AppendUvarint(record, uint64(1+2*zigzag+sort))
}

func (c *refCoder) next(record *varints) Ref {
	code := int64(record.next()) - 1
	if code < 0 {
		return None
	}
	sort, zigzag := code&1, code>>1
	c.last[sort] += zigzag>>1 ^ -(zigzag & 1)
	return Ref(c.last[sort])
}

// varints is the rest of a page or a record.
type varints []byte

func (v *varints) next() uint64 {
	value, n := binary.Uvarint(*v)
	if n <= 0 {
		n = len(*v)
	}
	*v = (*v)[n:]
	return value
}

// cut takes a length, and then so many bytes.
func (v *varints) cut() varints {
	length := v.next()
	length = min(length, uint64(len(*v)))
	part := (*v)[:length:length]
	*v = (*v)[length:]
	return part
}
