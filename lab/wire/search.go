package wire

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
)

// SearchDelta appends a delta that turns base into target. Like Git, and unlike
// AppendDelta, it finds blocks of base wherever they have moved to.
func SearchDelta(dst, base, target []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(base)))
	dst = binary.AppendUvarint(dst, uint64(len(target)))
	var blocks blockTable
	// Shift is how far the last match had moved. The next has often moved as
	// far, or as far as the end has.
	done, shift := 0, 0
	for at := 0; at+minCopyBytes <= len(target); {
		from, length := 0, 0
		try := func(candidate int) {
			if candidate >= 0 && candidate < len(base) {
				if n := commonPrefix(base[candidate:], target[at:]); n > length {
					from, length = candidate, n
				}
			}
		}
		try(at + shift)
		try(at + len(base) - len(target))
		if length < minCopyBytes {
			try(blocks.find(base, target[at:]))
		}
		if length < minCopyBytes {
			at++
			continue
		}
		for at > done && from > 0 && base[from-1] == target[at-1] {
			at, from, length = at-1, from-1, length+1
		}
		dst = appendCopy(appendInsert(dst, target[done:at]), from, length)
		shift, at = from-at, at+length
		done = at
	}
	return appendInsert(dst, target[done:])
}

// A blockTable finds the aligned blocks of a base by their hash.
type blockTable []int32

// find returns where in base the first block of data may be.
func (t *blockTable) find(base, data []byte) int {
	if *t == nil {
		*t = make(blockTable, 2<<bits.Len(uint(len(base)/minCopyBytes)))
		for block := len(base)/minCopyBytes - 1; block >= 0; block-- {
			*t.slot(base[block*minCopyBytes:]) = int32(block)
		}
	}
	return int(*t.slot(data)) * minCopyBytes
}

func (t *blockTable) slot(data []byte) *int32 {
	const odd = 0x9e3779b97f4a7c15
	hash := (bits.RotateLeft64(binary.LittleEndian.Uint64(data)*odd, 32) ^ binary.LittleEndian.Uint64(data[8:])) * odd
	return &(*t)[int(hash>>33)&(len(*t)-1)]
}

func commonPrefix(a, b []byte) int {
	n, limit := 0, min(len(a), len(b))
	const stride = 256
	for n+stride <= limit && a[n] == b[n] && bytes.Equal(a[n:n+stride], b[n:n+stride]) {
		n += stride
	}
	for n+8 <= limit && binary.LittleEndian.Uint64(a[n:]) == binary.LittleEndian.Uint64(b[n:]) {
		n += 8
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// Inserts yields the bytes that a sound delta against base does not copy.
func Inserts(base, delta []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		_, n := binary.Uvarint(delta)
		_, m := binary.Uvarint(delta[n:])
		for rest := delta[n+m:]; len(rest) > 0; {
			inserts := rest[0]&0x80 == 0
			var part []byte
			part, rest = nextPart(base, rest)
			if inserts && !yield(part) {
				return
			}
		}
	}
}
