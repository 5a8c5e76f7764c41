package wire

import (
	"encoding/binary"
	"errors"
	"slices"
)

const (
	maxInsertBytes = 127
	maxCopyBytes   = 0xffff
	// minCopyBytes is the shortest match that Git's own delta search finds.
	minCopyBytes = 16
)

var errBadDelta = errors.New("malformed delta")

// AppendDelta appends a delta that turns base into target. It finds what is
// common to both ends, and runs that stayed in place. That is all there is to
// find when one stretch of a file, or some ids in a tree, were replaced.
func AppendDelta(dst, base, target []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(base)))
	dst = binary.AppendUvarint(dst, uint64(len(target)))
	shorter, suffix := min(len(base), len(target)), 0
	for suffix < shorter && base[len(base)-1-suffix] == target[len(target)-1-suffix] {
		suffix++
	}
	end, done := len(target)-suffix, 0
	for at, limit := 0, shorter-suffix; at < limit; at++ {
		start := at
		for at < limit && base[at] == target[at] {
			at++
		}
		if at-start >= minCopyBytes {
			dst = appendCopy(appendInsert(dst, target[done:start]), start, at-start)
			done = at
		}
	}
	return appendCopy(appendInsert(dst, target[done:end]), len(base)-suffix, suffix)
}

func appendInsert(dst, data []byte) []byte {
	for len(data) > 0 {
		n := min(len(data), maxInsertBytes)
		dst = append(append(dst, byte(n)), data[:n]...)
		data = data[n:]
	}
	return dst
}

func appendCopy(dst []byte, offset, length int) []byte {
	for length > 0 {
		n := min(length, maxCopyBytes)
		op := len(dst)
		dst = append(dst, 0x80)
		for i, operands := 0, uint64(offset)|uint64(n)<<32; operands != 0; i, operands = i+1, operands>>8 {
			if byte(operands) != 0 {
				dst[op] |= 1 << i
				dst = append(dst, byte(operands))
			}
		}
		offset, length = offset+n, length-n
	}
	return dst
}

// ApplyDelta returns what delta makes of base.
func ApplyDelta(base, delta []byte) ([]byte, error) { return applyDelta(nil, base, delta) }

// applyDelta reuses the memory of scratch, if that is large enough.
func applyDelta(scratch, base, delta []byte) ([]byte, error) {
	baseSize, n := binary.Uvarint(delta)
	if n <= 0 || baseSize != uint64(len(base)) {
		return nil, errBadDelta
	}
	size, m := binary.Uvarint(delta[n:])
	if m <= 0 || size > maxObjectBytes {
		return nil, errBadDelta
	}
	out := slices.Grow(scratch[:0], int(size))
	for delta = delta[n+m:]; len(delta) > 0; {
		var part []byte
		if part, delta = nextPart(base, delta); part == nil || len(out)+len(part) > int(size) {
			return nil, errBadDelta
		}
		out = append(out, part...)
	}
	if len(out) != int(size) {
		return nil, errBadDelta
	}
	return out, nil
}

// nextPart decodes one instruction. The part is nil if it is malformed.
func nextPart(base, delta []byte) (part, rest []byte) {
	op, rest := delta[0], delta[1:]
	if op&0x80 == 0 {
		if op == 0 || int(op) > len(rest) {
			return nil, nil
		}
		return rest[:op], rest[op:]
	}
	var operands uint64
	for i := range 7 {
		if op&(1<<i) == 0 {
			continue
		}
		if len(rest) == 0 {
			return nil, nil
		}
		operands |= uint64(rest[0]) << (8 * i)
		rest = rest[1:]
	}
	offset, length := operands&0xffffffff, operands>>32
	if length == 0 {
		length = 0x10000
	}
	if offset+length > uint64(len(base)) {
		return nil, nil
	}
	return base[offset : offset+length], rest
}
