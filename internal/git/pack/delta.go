package pack

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
)

// MaxDeltaBytes bounds the base and the result of a stored delta. Anything
// larger is stored whole, so that it can be streamed.
const MaxDeltaBytes = 32 << 20

// MaxShrinkage bounds how many times larger than its result a stored delta's base may be, as in
// Git's own packs. Otherwise thousands of tiny objects could each cost a huge one to read.
const MaxShrinkage = 32

// A delta is two sizes, then instructions that each copy a range of the base
// or insert the bytes that follow.
const (
	opCopy         = 0x80
	maxInsertBytes = 0x7f
	maxCopyBytes   = 0x10000
	// minDeltaBytes is the shortest delta that Git applies.
	minDeltaBytes = 4
	// maxSizeBytes keeps the two sizes from overflowing.
	maxSizeBytes = 8
)

// ErrDelta means that a delta does not make a result from its base.
var ErrDelta = errors.New("malformed delta")

// DeltaSizes returns the lengths that a delta declares for its base and result.
func DeltaSizes(delta []byte) (base, result int64, err error) {
	base, result, _, err = splitDelta(delta)
	return base, result, err
}

func splitDelta(delta []byte) (base, result int64, ops []byte, err error) {
	var sizes [2]int64
	ops = delta
	for i := range sizes {
		size, n := binary.Uvarint(ops)
		if n <= 0 || n > maxSizeBytes || len(delta) < minDeltaBytes {
			return 0, 0, nil, ErrDelta
		}
		sizes[i], ops = int64(size), ops[n:]
	}
	return sizes[0], sizes[1], ops, nil
}

// ApplyDelta fills dst, which must have the length that the delta declares.
func ApplyDelta(dst, base, delta []byte) error {
	baseSize, size, ops, err := splitDelta(delta)
	if err != nil || baseSize != int64(len(base)) || size != int64(len(dst)) {
		return ErrDelta
	}
	for len(ops) > 0 {
		var op instruction
		op, ops = nextInstruction(ops)
		piece := op.inserted
		if piece == nil && op.offset+op.length <= int64(len(base)) {
			piece = base[op.offset : op.offset+op.length]
		}
		if len(piece) == 0 || len(piece) > len(dst) {
			return ErrDelta
		}
		dst = dst[copy(dst, piece):]
	}
	if len(dst) > 0 {
		return ErrDelta
	}
	return nil
}

// An instruction yields length bytes: those that it inserts, or else those of the base at an offset.
type instruction struct {
	inserted       []byte
	offset, length int64
}

// nextInstruction returns the first, which is zero if it is bad.
func nextInstruction(ops []byte) (_ instruction, rest []byte) {
	op, ops := ops[0], ops[1:]
	if op < opCopy {
		if int(op) > len(ops) {
			return instruction{}, nil
		}
		return instruction{inserted: ops[:op], length: int64(op)}, ops[op:]
	}
	// Seven flags say which bytes of a 32-bit offset and 24-bit length follow.
	var fields uint64
	for flags := op &^ opCopy; flags != 0; flags &= flags - 1 {
		if len(ops) == 0 {
			return instruction{}, nil
		}
		fields |= uint64(ops[0]) << (8 * bits.TrailingZeros8(flags))
		ops = ops[1:]
	}
	offset, length := fields&(1<<32-1), fields>>32
	if length == 0 {
		length = maxCopyBytes
	}
	return instruction{offset: int64(offset), length: int64(length)}, ops
}

// blockBytes is the unit in which an Encoder indexes a base.
const blockBytes = 16

// Delta returns a delta that turns base into target, in time linear in both.
// It is the caller's to judge whether the delta is worth using. Git applies no
// delta whose target is empty.
func Delta(base, target []byte) []byte { return new(Encoder).Delta(base, target, math.MaxInt) }

// An Encoder makes many deltas with the same memory.
type Encoder struct {
	delta  []byte
	blocks []uint32
}

// Delta is the function Delta, but returns nil unless the delta is shorter than limit.
// The result is valid until the next call.
func (e *Encoder) Delta(base, target []byte, limit int) []byte {
	e.delta = binary.AppendUvarint(e.delta[:0], uint64(len(base)))
	e.delta = binary.AppendUvarint(e.delta, uint64(len(target)))
	// Most edits touch one region, and then only that region is indexed.
	head := commonPrefix(base, target)
	tail := commonSuffix(base[head:], target[head:])
	e.delta = appendCopy(e.delta, 0, head)
	rest := target[head : len(target)-tail]
	if len(base)-head-tail >= blockBytes {
		rest = e.appendMatches(base, head, len(base)-tail, rest, limit)
	}
	if len(e.delta)+len(rest) >= limit {
		return nil
	}
	e.delta = appendCopy(appendInsert(e.delta, rest), len(base)-tail, tail)
	if len(e.delta) >= limit {
		return nil
	}
	return e.delta
}

// appendMatches encodes target by the blocks that it shares with base[start:end], and
// returns what follows the last match. It gives up once the delta would reach limit.
func (e *Encoder) appendMatches(base []byte, start, end int, target []byte, limit int) []byte {
	width := bits.Len(uint((end-start)/blockBytes)) + 1
	hash := func(b []byte) uint64 {
		return (le.Uint64(b)*0x9e3779b97f4a7c15 ^ le.Uint64(b[8:])) * 0xff51afd7ed558ccd >> (64 - width)
	}
	e.blocks = append(e.blocks[:0], make([]uint32, 1<<width)...)
	for at := start + (end-start)&^(blockBytes-1) - blockBytes; at >= start; at -= blockBytes {
		e.blocks[hash(base[at:])] = uint32(at)
	}
	// next is where the last match ended. After a change that kept its length, as of an id
	// in a tree, the base goes on in step from there.
	next := start
	for i := 0; i+blockBytes <= len(target) && i-2*blockBytes < limit-len(e.delta); i++ {
		at, word := int(e.blocks[hash(target[i:])]), le.Uint64(target[i:])
		n := 0
		if le.Uint64(base[at:]) == word {
			n = commonPrefix(base[at:], target[i:])
		}
		if next+i+8 <= len(base) && le.Uint64(base[next+i:]) == word {
			if inStep := commonPrefix(base[next+i:], target[i:]); inStep > n {
				at, n = next+i, inStep
			}
		}
		if n >= blockBytes {
			back := commonSuffix(base[:at], target[:i])
			e.delta = appendCopy(appendInsert(e.delta, target[:i-back]), at-back, back+n)
			next = at + n
			target, i = target[i+n:], -1
		}
	}
	return target
}

func appendInsert(delta, data []byte) []byte {
	for len(data) > 0 {
		n := min(len(data), maxInsertBytes)
		delta, data = append(append(delta, byte(n)), data[:n]...), data[n:]
	}
	return delta
}

func appendCopy(delta []byte, offset, length int) []byte {
	for ; length > 0; offset, length = offset+maxCopyBytes, length-maxCopyBytes {
		op := len(delta)
		delta = append(delta, opCopy)
		fields := uint64(offset) | uint64(min(length, maxCopyBytes)%maxCopyBytes)<<32
		for i := range 7 {
			if c := byte(fields >> (8 * i)); c != 0 {
				delta[op] |= 1 << i
				delta = append(delta, c)
			}
		}
	}
	return delta
}

func commonPrefix(a, b []byte) int {
	n, limit := 0, min(len(a), len(b))
	for n+8 <= limit && le.Uint64(a[n:]) == le.Uint64(b[n:]) {
		n += 8
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

func commonSuffix(a, b []byte) int {
	n, limit := 0, min(len(a), len(b))
	for n+8 <= limit && le.Uint64(a[len(a)-n-8:]) == le.Uint64(b[len(b)-n-8:]) {
		n += 8
	}
	for n < limit && a[len(a)-n-1] == b[len(b)-n-1] {
		n++
	}
	return n
}
