package refs

import "encoding/binary"

// An entry is a name and its encoded value, in buffers that will be reused.
type entry struct{ name, value []byte }

// A block is a checked copy of one of a table's blocks, and a place within it.
// Its methods return false both at its end and on damage, which sets corrupt.
type block struct {
	entry
	at      extent
	body    []byte
	unread  int // where the next entry starts in body
	corrupt bool
}

// load reads a block and stands before its first entry.
func (b *block) load(t *Table, at extent) (ok bool) {
	b.body, ok = t.read(b.body, at)
	if !ok && t.Repair != nil && t.Repair() {
		b.body, ok = t.read(b.body, at)
	}
	b.at, b.unread, b.name, b.corrupt = at, 0, b.name[:0], !ok
	return ok
}

func (b *block) err(t *Table) error {
	if b.corrupt {
		return &CorruptError{Table: t, Offset: b.at.offset}
	}
	return nil
}

// next moves to the next entry.
func (b *block) next() bool {
	shared, suffix, ok := b.decode(len(b.name))
	if ok {
		b.name = append(b.name[:shared], suffix...)
	}
	return ok
}

// seek moves a freshly loaded block to its first entry at or after target.
//
// It builds no names on the way. The last name passed sorts before target and
// agrees with it on matched bytes, so an entry that shares more than that with
// its predecessor sorts before target too.
func (b *block) seek(target string) bool {
	for matched, nameBytes := 0, 0; ; {
		shared, suffix, ok := b.decode(nameBytes)
		if !ok {
			return false
		}
		nameBytes = shared + len(suffix)
		if shared > matched {
			continue
		}
		n := sharedBytes(suffix, target[shared:])
		matched = shared + n
		if matched == len(target) || (n < len(suffix) && suffix[n] > target[matched]) {
			b.name = append(append(b.name[:0], target[:shared]...), suffix...)
			return true
		}
	}
}

// decode consumes one entry and sets value. The name is the caller's to build.
func (b *block) decode(previousNameBytes int) (shared int, suffix []byte, ok bool) {
	rest := b.body[b.unread:]
	if len(rest) == 0 {
		return 0, nil, false
	}
	var suffixBytes, valueBytes int
	if len(rest) >= 3 && rest[0]|rest[1]|rest[2] < 0x80 {
		shared, suffixBytes, valueBytes, rest = int(rest[0]), int(rest[1]), int(rest[2]), rest[3:]
	} else {
		shared, rest = cutUvarint(rest, maxNameBytes)
		suffixBytes, rest = cutUvarint(rest, maxNameBytes)
		valueBytes, rest = cutUvarint(rest, maxBlockBytes)
	}
	if valueBytes < 0 || shared > previousNameBytes || suffixBytes+valueBytes > len(rest) {
		b.corrupt = true
		return 0, nil, false
	}
	b.value = rest[suffixBytes : suffixBytes+valueBytes]
	b.unread = len(b.body) - len(rest) + suffixBytes + valueBytes
	return shared, rest[:suffixBytes], true
}

// child returns the block that an inner block's entry points at, which must
// lie before it.
func (b *block) child() extent {
	offset, rest := cutUvarint(b.value, b.at.offset)
	size, _ := cutUvarint(rest, b.at.offset-offset)
	b.corrupt = size < 0
	return extent{offset, size}
}

// cutUvarint reads a number no greater than limit. Otherwise it returns -1 and
// no bytes, so that in a run of calls only the last needs checking.
func cutUvarint(data []byte, limit int) (int, []byte) {
	v, n := binary.Uvarint(data)
	if n <= 0 || v > uint64(limit) {
		return -1, nil
	}
	return int(v), data[n:]
}

// sharedBytes returns the length of the prefix that a and b have in common.
func sharedBytes[T string | []byte](a []byte, b T) int {
	n := 0
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
