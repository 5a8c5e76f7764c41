package refs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime/debug"
	"slices"
	"sync/atomic"
)

// A table is a B-tree of blocks, written bottom up, and then a footer:
//
//	table  = block... footer
//	block  = entry... crc
//	entry  = uvarint(bytes shared with the previous name in the block)
//	         uvarint(len(suffix)) uvarint(len(value)) suffix value
//	footer = u32(root's size) u64(entries in leaves) u8(height) u8(version) "KREF" crc
//
// A leaf's values are refs or tombstones. An inner block has the last name of
// each child, and the child's extent as two uvarints. The root comes last.
// Integers are little-endian. A crc is the CRC-32C of the rest of its block,
// seeded with the block's offset so that a misplaced block fails too.
const (
	magic       = "KREF"
	version     = 2
	crcBytes    = 4
	footerBytes = 4 + 8 + 1 + 1 + 4 + crcBytes

	// A block ends once it has targetBlockBytes and two entries. Blocks are
	// searched linearly and checked on every read, so they are small.
	targetBlockBytes = 512
	maxNameBytes     = 4 << 10
	maxBlockBytes    = 3 * maxNameBytes
	maxHeightBlocks  = 64
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrCorrupt matches every CorruptError.
var ErrCorrupt = errors.New("corrupt ref table")

// A CorruptError means that a table's bytes are not those that were written.
type CorruptError struct {
	// Table is nil if the error comes from OpenTable.
	Table *Table
	// Offset is where the damaged block starts.
	Offset int
}

func (e *CorruptError) Error() string { return fmt.Sprintf("%v at byte %d", ErrCorrupt, e.Offset) }
func (e *CorruptError) Unwrap() error { return ErrCorrupt }

// A Table is an immutable, sorted set of refs and tombstones.
type Table struct {
	// Repair, if set before the Table is used, is called when a block is damaged. It
	// reports whether it has put the bytes right where they lie, and the read then
	// goes on as if nothing had happened.
	Repair func() bool

	// copyAt may fault.
	copyAt  func(dst []byte, offset int) bool
	size    int
	root    extent
	height  int // blocks from the root to a leaf, both included
	entries int
	// serial tells the table from every other that this process has opened.
	serial uint64
}

var serials atomic.Uint64

// An extent locates a block, its crc included.
type extent struct{ offset, size int }

func (e extent) end() int { return e.offset + e.size }

// ErrVersion means that a table is sound, and of a later format.
var ErrVersion = errors.New("unknown ref table version")

// OpenTable returns the table that data holds. Data must stay mapped for as
// long as the table is read.
func OpenTable(data []byte) (*Table, error) { return OpenCheckedTable(data, nil) }

// OpenCheckedTable is for data on a disk, which may give a block of another table from the same offset. That has a
// good crc. So check, unless nil, is also asked whether each copy of a block is of this table.
func OpenCheckedTable(data []byte, check func(block []byte, offset int) bool) (*Table, error) {
	return OpenTableAt(len(data), func(dst []byte, offset int) bool {
		return copy(dst, data[offset:]) == len(dst) && (check == nil || check(dst, offset))
	})
}

// OpenTableAt is for a table that is read on demand. CopyAt reports whether it has filled dst with the table's own bytes.
func OpenTableAt(size int, copyAt func(dst []byte, offset int) bool) (*Table, error) {
	t := &Table{copyAt: copyAt, size: size, serial: serials.Add(1)}
	at := size - footerBytes
	corrupt := &CorruptError{Offset: max(at, 0)}
	if at < 0 {
		return nil, corrupt
	}
	footer, ok := t.read(nil, extent{at, footerBytes})
	if !ok || string(footer[14:]) != magic {
		return nil, corrupt
	}
	if footer[13] != version {
		return nil, fmt.Errorf("%w %d", ErrVersion, footer[13])
	}
	rootBytes, entries := binary.LittleEndian.Uint32(footer), binary.LittleEndian.Uint64(footer[4:])
	t.height = int(footer[12])
	if uint64(rootBytes) > uint64(at) || entries > uint64(at) || t.height < 1 || t.height > maxHeightBlocks {
		return nil, corrupt
	}
	t.root, t.entries = extent{at - int(rootBytes), int(rootBytes)}, int(entries)
	return t, nil
}

// Len returns the number of refs and tombstones in t.
func (t *Table) Len() int { return t.entries }

// read copies a block into buf, checks the copy, and returns it less its crc.
// Nothing else calls copyAt, so this is where a mapped file that was cut
// short, or whose disk fails, is kept from ending the process.
func (t *Table) read(buf []byte, at extent) (body []byte, ok bool) {
	if at.size < crcBytes || at.size > maxBlockBytes || at.offset < 0 || at.offset > t.size-at.size {
		return nil, false
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	buf = slices.Grow(buf[:0], max(at.size, 2*targetBlockBytes))[:at.size]
	body, crc := buf[:at.size-crcBytes], buf[at.size-crcBytes:]
	return body, t.copyAt(buf, at.offset) && checksum(body, at.offset) == binary.LittleEndian.Uint32(crc)
}

func checksum(body []byte, offset int) uint32 {
	return crc32.Update(uint32(offset), castagnoli, body)
}

// get returns t's entry for name, if it has one.
func (t *Table) get(name string) (c change, found bool, err error) {
	cursor := t.newCursor()
	defer cursor.close()
	e, err := cursor.seek(name)
	if e == nil || string(e.name) != name {
		return change{}, false, err
	}
	c.Name, c.deleted = name, len(e.value) == 0
	if !c.deleted && !isRow(name) && !parseValue(&c.Ref, e.value) {
		return change{}, false, cursor.reject()
	}
	return c, true, nil
}
