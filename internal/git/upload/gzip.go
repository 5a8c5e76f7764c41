package upload

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
)

// A GzipWriter makes one gzip stream, and compresses nothing while a client waits. It splices in the
// sections of a listing that were deflated earlier, and stores all other bytes as they are. Joining
// whole gzip files would be simpler, but Git's HTTP library reads only the first.
type GzipWriter struct {
	to io.Writer
	// preamble is the first content. Like the header, it is held back until there is more.
	preamble    []byte
	begun       bool
	crc, length uint32
}

// NewGzipWriter returns a GzipWriter that writes nothing until it is written to.
func NewGzipWriter(to io.Writer, preamble []byte) *GzipWriter {
	return &GzipWriter{to: to, preamble: preamble}
}

func (g *GzipWriter) begin() error {
	if g.begun {
		return nil
	}
	g.begun = true
	if _, err := io.WriteString(g.to, "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"); err != nil {
		return err
	}
	_, err := g.Write(g.preamble)
	return err
}

func (g *GzipWriter) Write(data []byte) (int, error) {
	if err := g.begin(); err != nil {
		return 0, err
	}
	for block := range slices.Chunk(data, math.MaxUint16) {
		if _, err := g.to.Write(storedBlockHeader(0, len(block))); err != nil {
			return 0, err
		}
		if _, err := g.to.Write(block); err != nil {
			return 0, err
		}
	}
	g.crc = crc32.Update(g.crc, crc32.IEEETable, data)
	g.length += uint32(len(data))
	return len(data), nil
}

// Close ends the stream.
func (g *GzipWriter) Close() error {
	if err := g.begin(); err != nil {
		return err
	}
	_, err := g.to.Write(le.AppendUint32(le.AppendUint32(storedBlockHeader(1, 0), g.crc), g.length))
	return err
}

var le = binary.LittleEndian

func storedBlockHeader(final byte, length int) []byte {
	return le.AppendUint16(le.AppendUint16([]byte{final}, uint16(length)), ^uint16(length))
}

// A deflated is the CRC and the length of some bytes, and then those as deflate's blocks. They
// refer to nothing before them, end at a whole byte, and leave the stream open.
type deflated []byte

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.DefaultCompression) // The level is valid.
	return w
}}

func deflate(data []byte) deflated {
	out := bytes.NewBuffer(le.AppendUint32(le.AppendUint32(make([]byte, 0, len(data)/2), crc32.ChecksumIEEE(data)), uint32(len(data))))
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(out)
	_, _ = w.Write(data) // Writing to memory cannot fail.
	_ = w.Flush()
	return out.Bytes()
}

func (g *GzipWriter) splice(d deflated) error {
	if err := g.begin(); err != nil {
		return err
	}
	crc, length := le.Uint32(d), le.Uint32(d[4:])
	g.crc = shiftCRC(g.crc, length) ^ crc
	g.length += length
	_, err := g.to.Write(d[8:])
	return err
}

// shiftCRC returns what some bytes' CRC adds to that of the next so many, in the CRC of both. That is
// the CRC times x^8 for each byte, modulo the polynomial. The highest bit stands for 1.
func shiftCRC(crc, length uint32) uint32 {
	for power := uint32(1) << (31 - 8); length > 0; length /= 2 {
		if length%2 == 1 {
			crc = multiplyCRC(crc, power)
		}
		power = multiplyCRC(power, power)
	}
	return crc
}

func multiplyCRC(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ crc32.IEEE*(b&1)
	}
	return product
}
