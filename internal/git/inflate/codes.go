package inflate

import (
	"math/bits"
	"sync"
)

const (
	// A table is indexed by the next so many bits. Longer codes go on in a second level, which lies behind the first.
	literalBits  = 10
	distanceBits = 8
	lengthBits   = 7 // of the code for the other codes' lengths
	tableSlots   = 8192

	maxCodeBits = 15
	endSymbol   = 256
	// Two more of each have fixed codes, and mean nothing.
	literalSymbols, distanceSymbols = 286, 30
)

// A code is a slot of a table. From the low end it has the number of bits with the extra ones (8 bits),
// the number without (4), its kind (4), and the value to which the extra bits are added (16).
type code uint32

// The kinds of code. One that has none must not occur.
const (
	isLiteral code = 1 << (12 + iota)
	isMatch
	isEnd
	isLink // its value is a place in the table
)

func newCode(kind code, value, extraBits int) code { return code(value)<<16 | kind | code(extraBits) }

func (c code) ofLength(length int) code { return c + code(length<<8|length) }
func (c code) length() uint             { return uint(c & 63) }
func (c code) value() uint              { return uint(c >> 16) }

func (c code) plusExtra(input uint64) uint {
	return c.value() + uint(input&(1<<c.length()-1)>>(c>>8&15))
}

type table [tableSlots]code

type tables struct{ literals, distances table }

// An alphabet is the meanings of the symbols that have a code, by its length.
type alphabet struct {
	counts [maxCodeBits + 1]int
	codes  [maxCodeBits + 1][literalSymbols + 2]code
}

func (a *alphabet) add(meaning code, length int) {
	length &= maxCodeBits
	a.codes[length][a.counts[length]] = meaning
	a.counts[length]++
}

var literalMeanings, distanceMeanings = meanings()

func meanings() (literals [literalSymbols + 2]code, distances [distanceSymbols + 2]code) {
	for i := range endSymbol {
		literals[i] = newCode(isLiteral, i, 0)
	}
	literals[endSymbol] = isEnd
	for i, length := 0, 3; endSymbol+1+i < literalSymbols; i++ {
		extra := max(i/4-1, 0)
		literals[endSymbol+1+i] = newCode(isMatch, length, extra)
		length += 1 << extra
	}
	literals[literalSymbols-1] = newCode(isMatch, 258, 0)
	for i, distance := 0, 1; i < distanceSymbols; i++ {
		extra := max(i/2-1, 0)
		distances[i] = newCode(isMatch, distance, extra)
		distance += 1 << extra
	}
	return literals, distances
}

var fixedTables = sync.OnceValue(func() *tables {
	var literals, distances alphabet
	for i, meaning := range literalMeanings {
		switch {
		case i < 144 || i >= 280:
			literals.add(meaning, 8)
		case i < endSymbol:
			literals.add(meaning, 9)
		default:
			literals.add(meaning, 7)
		}
	}
	for _, meaning := range distanceMeanings {
		distances.add(meaning, 5)
	}
	t := new(tables)
	t.literals.fill(&literals, literalBits)
	t.distances.fill(&distances, distanceBits)
	return t
})

// fill reports whether the lengths make a code. It may have gaps only if it has at most one symbol, of one bit.
func (t *table) fill(a *alphabet, indexBits int) bool {
	unused, longest := 1, 0
	for length := 1; length <= maxCodeBits; length++ {
		unused = 2*unused - a.counts[length]
		if a.counts[length] > 0 {
			longest = length
		}
	}
	if unused < 0 || (unused > 0 && longest > 1) {
		return false
	}
	t[0] = 0
	next := uint16(0) // The next code, from the top bit down. The input has it the other way round.
	for length := 1; length <= indexBits; length++ {
		copy(t[1<<(length-1):1<<length], t[:]) // Shorter codes hold whatever the new bit is.
		for _, meaning := range a.codes[length][:a.counts[length]] {
			t[bits.Reverse16(next)%tableSlots] = meaning.ofLength(length)
			next += 1 << (16 - length)
		}
	}
	start, end := 0, 1<<indexBits
	for length := indexBits + 1; length <= longest; length++ {
		for _, meaning := range a.codes[length][:a.counts[length]] {
			input := int(bits.Reverse16(next))
			if input>>indexBits == 0 { // It is the first that begins so.
				start, end = end, end+1<<(longest-indexBits)
				t[input] = newCode(isLink, start, longest-indexBits).ofLength(indexBits)
			}
			for i := start + input>>indexBits; i < end; i += 1 << (length - indexBits) {
				t[i] = meaning.ofLength(length)
			}
			next += 1 << (16 - length)
		}
	}
	return true
}

// readLengthCode reads the code in which a block gives the lengths of its other codes.
func (d *decoder) readLengthCode(t *table, count int) bool {
	order := [...]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
	var lengths [len(order)]int
	for _, symbol := range order[:count] {
		if d.count < 3 {
			d.refill()
		}
		lengths[symbol] = d.take(3)
	}
	clear(d.literals.counts[:])
	for symbol, length := range lengths {
		d.literals.add(newCode(isLiteral, symbol, 0), length)
	}
	return t.fill(&d.literals, lengthBits)
}

// readCodes reads the head of a block that has codes of its own.
func (d *decoder) readCodes() error {
	const repeat, fewZeros, manyZeros = 16, 17, 18
	literals := endSymbol + 1 + d.take(5)
	symbols := literals + 1 + d.take(5)
	lengthCode := &d.codes.distances
	if literals > literalSymbols || symbols-literals > distanceSymbols || !d.readLengthCode(lengthCode, 4+d.take(4)) {
		return errMalformed
	}
	clear(d.literals.counts[:])
	clear(d.distances.counts[:])
	for i, length := 0, 0; i < symbols; {
		if d.count < 2*lengthBits {
			d.refill()
		}
		c, end := lengthCode[d.bits&(1<<lengthBits-1)], i+1
		d.take(c.length())
		switch c.value() {
		case repeat:
			end = i + 3 + d.take(2)
		case fewZeros:
			length, end = 0, i+3+d.take(3)
		case manyZeros:
			length, end = 0, i+11+d.take(7)
		default:
			length = int(c.value())
		}
		if c == 0 || end > symbols || (i == 0 && c.value() == repeat) {
			return errMalformed
		}
		for ; i < end && length > 0; i++ {
			if i < literals {
				d.literals.add(literalMeanings[i], length)
			} else {
				d.distances.add(distanceMeanings[i-literals], length)
			}
		}
		i = end
	}
	if !d.codes.literals.fill(&d.literals, literalBits) || !d.codes.distances.fill(&d.distances, distanceBits) {
		return errMalformed
	}
	return nil
}
