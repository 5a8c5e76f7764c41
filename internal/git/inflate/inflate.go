// Package inflate expands a zlib stream whose input and output are both in memory.
//
// The libraries read a byte at a time, and copy their output through a window, since they must be able to
// stop anywhere. Without that, Git's small objects inflate over twice as fast: see BenchmarkInflate.
// It accepts the streams that zlib does. The formats are in RFC 1950 and RFC 1951.
package inflate

import (
	"encoding/binary"
	"errors"
	"sync"
)

var (
	errMalformed = errors.New("malformed zlib stream")
	errSize      = errors.New("data does not inflate to its declared size")
	errShort     = errors.New("zlib stream is cut short")
)

var le = binary.LittleEndian

type decoder struct {
	src, dst []byte
	// Bits has the next count bits of the input, which end at in. Past the end of src they are zeros.
	bits    uint64
	count   uint
	in, out int

	codes               tables
	literals, distances alphabet
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Zlib expands the stream at the start of src, which must fill dst exactly, and returns the length of the stream.
func Zlib(dst, src []byte) (int, error) {
	const headerBytes, sumBytes, presetDictionary = 2, 4, 0x20
	if len(src) < headerBytes {
		return 0, errShort
	}
	if src[0]&0x8f != 8 || src[1]&presetDictionary != 0 || binary.BigEndian.Uint16(src)%31 != 0 {
		return 0, errMalformed
	}
	d := decoders.Get().(*decoder)
	d.src, d.dst = src, dst
	d.out = 0
	d.seek(headerBytes)
	err := d.blocks()
	end, out := d.position(), d.out
	d.src, d.dst = nil, nil
	decoders.Put(d)
	switch {
	case end+sumBytes > len(src):
		return 0, errShort
	case err != nil:
		return 0, err
	case out != len(dst):
		return 0, errSize
	case binary.BigEndian.Uint32(src[end:]) != adler32(dst):
		return 0, errMalformed
	}
	return end + sumBytes, nil
}

// position returns the first byte of which no bit has been used.
func (d *decoder) position() int { return d.in - int(d.count/8) }

func (d *decoder) seek(in int) { d.in, d.bits, d.count = in, 0, 0 }

// wordAt returns the 64 bits from an offset on.
func wordAt(src []byte, in int) (word uint64) {
	if in+8 <= len(src) {
		return le.Uint64(src[in:])
	}
	for i := len(src) - 1; i >= in; i-- {
		word = word<<8 | uint64(src[i])
	}
	return word
}

// refill makes sure of 56 bits. Any above count are the input's too, so it does no harm to add them again.
func (d *decoder) refill() {
	d.bits |= wordAt(d.src, d.in) << (d.count & 63)
	d.in += int(63-d.count) >> 3
	d.count |= 56
}

// take returns so many bits, of which there must be enough.
func (d *decoder) take(count uint) int {
	value := d.bits & (1<<(count&63) - 1)
	d.bits >>= count & 63
	d.count -= count
	return int(value)
}

func (d *decoder) blocks() (err error) {
	const stored, fixed, dynamic = 0, 1, 2
	for isLast := false; !isLast && err == nil; {
		d.refill()
		isLast = d.take(1) == 1
		switch d.take(2) {
		case stored:
			err = d.copyStored()
		case fixed:
			err = d.expand(fixedTables())
		case dynamic:
			if err = d.readCodes(); err == nil {
				err = d.expand(&d.codes)
			}
		default:
			err = errMalformed
		}
	}
	return err
}

func (d *decoder) copyStored() error {
	start := d.position() + 4
	lengths := wordAt(d.src, d.position())
	length := int(uint16(lengths))
	if uint16(lengths>>16) != ^uint16(lengths) {
		return errMalformed
	}
	d.seek(start + length)
	if d.in > len(d.src) {
		return errShort
	}
	if length > len(d.dst)-d.out {
		return errSize
	}
	d.out += copy(d.dst[d.out:], d.src[start:d.in])
	return nil
}

// expand decodes one block. Its state is in local variables, so that it stays in registers.
//
//nolint:gocognit // A call for each symbol would spill them.
func (d *decoder) expand(t *tables) error {
	dst, out := d.dst, d.out
	bits, count := d.bits, d.count
	for {
		// A length and a distance take at most 48 bits together.
		bits |= wordAt(d.src, d.in) << (count & 63)
		d.in += int(63-count) >> 3
		count |= 56
		c := t.literals[bits&(1<<literalBits-1)]
		if c&isLiteral != 0 {
			for ; c&isLiteral != 0 && count >= 2*literalBits; c = t.literals[bits&(1<<literalBits-1)] {
				if uint(out) >= uint(len(dst)) {
					return errSize
				}
				dst[out] = byte(c.value())
				out++
				bits >>= c.length()
				count -= c.length()
			}
			continue
		}
		if c&isLink != 0 {
			c = t.literals[c.plusExtra(bits)%tableSlots]
		}
		length := c.plusExtra(bits)
		bits >>= c.length()
		count -= c.length()
		if c&isMatch == 0 {
			if c&isEnd != 0 {
				d.bits, d.count, d.out = bits, count, out
				return nil
			}
			if c&isLiteral == 0 || out >= len(dst) {
				return errMalformed
			}
			dst[out] = byte(length)
			out++
			continue
		}
		if c = t.distances[bits&(1<<distanceBits-1)]; c&isLink != 0 {
			c = t.distances[c.plusExtra(bits)%tableSlots]
		}
		from, end := out-int(c.plusExtra(bits)), out+int(length)
		bits >>= c.length()
		count -= c.length()
		switch {
		case c&isMatch == 0 || from < 0:
			return errMalformed
		case out-from >= stepBytes && end+stepBytes <= len(dst): // What this writes past the end is written again.
			for ; out < end; from, out = from+stepBytes, out+stepBytes {
				*(*[stepBytes]byte)(dst[out : out+stepBytes]) = [stepBytes]byte(dst[from : from+stepBytes])
			}
		case end > len(dst):
			return errSize
		default:
			for ; out < end; from, out = from+1, out+1 {
				dst[out] = dst[from]
			}
		}
		out = end
	}
}

const stepBytes = 16

// adler32 takes eight bytes at a time, in lanes of 16 bits. A product's top lane is a weighted sum of the lanes.
func adler32(data []byte) uint32 {
	const modulus, lanes, maxRunBytes = 65521, 0x00ff00ff00ff00ff, 1 << 20
	low, high := uint64(1), uint64(0)
	for len(data) > 0 {
		run := data[:min(len(data), maxRunBytes)]
		data = data[len(run):]
		for ; len(run) >= 8; run = run[8:] {
			word := le.Uint64(run)
			even, odd := word&lanes, word>>8&lanes
			high += 8*low + (even*0x0008000600040002+odd*0x0007000500030001)>>48
			low += (even + odd) * 0x0001000100010001 >> 48
		}
		for _, b := range run {
			low += uint64(b)
			high += low
		}
		low, high = low%modulus, high%modulus
	}
	return uint32(high<<16 | low)
}
