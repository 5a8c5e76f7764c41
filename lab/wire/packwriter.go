package wire

import (
	"bytes"
	"encoding/binary"
	"hash"
	"io"
	"sync"

	"github.com/klauspost/compress/zlib"
)

const (
	packSignature   = "PACK\x00\x00\x00\x02"
	packHeaderBytes = len(packSignature) + 4
	// spillBytes is how much a PackWriter gathers before it writes.
	spillBytes = 256 << 10
)

var deflaters = sync.Pool{New: func() any { return zlib.NewWriter(nil) }}

// A PackWriter streams a pack. The first error is kept for Close.
type PackWriter struct {
	out     io.Writer
	sum     hash.Hash
	deflate *zlib.Writer
	pending bytes.Buffer
	written int64
	err     error
}

// NewPackWriter starts a pack of count entries.
func NewPackWriter(out io.Writer, count int) *PackWriter {
	w := &PackWriter{out: out, sum: newSum(), deflate: deflaters.Get().(*zlib.Writer)}
	w.pending.Write(binary.BigEndian.AppendUint32([]byte(packSignature), uint32(count)))
	return w
}

// Offset returns where the next entry will start.
func (w *PackWriter) Offset() int64 { return w.written + int64(w.pending.Len()) }

// Err returns the first error, so that a long pack can be abandoned early.
func (w *PackWriter) Err() error { return w.err }

// Whole adds an object.
func (w *PackWriter) Whole(t Type, body []byte) { w.add(t, nil, body) }

// RefDelta adds a delta whose base may be outside the pack.
func (w *PackWriter) RefDelta(base ID, delta []byte) { w.add(refDelta, base[:], delta) }

// OfsDelta adds a delta against the entry at baseOffset.
func (w *PackWriter) OfsDelta(baseOffset int64, delta []byte) {
	var encoded [10]byte
	at, distance := len(encoded)-1, w.Offset()-baseOffset
	encoded[at] = byte(distance & 0x7f)
	for distance >>= 7; distance > 0; distance >>= 7 {
		distance--
		at--
		encoded[at] = 0x80 | byte(distance&0x7f)
	}
	w.add(ofsDelta, encoded[at:], delta)
}

// Entries adds entries that WriteEntry wrote.
func (w *PackWriter) Entries(entries []byte) {
	w.pending.Write(entries)
	w.spillIfFull()
}

// WriteEntry writes one entry for PackWriter.Entries, so that several cores can
// compress one pack. Data is a delta against base, unless that is zero.
func WriteEntry(dst *bytes.Buffer, t Type, base ID, data []byte) {
	deflate := deflaters.Get().(*zlib.Writer)
	defer deflaters.Put(deflate)
	if base == (ID{}) {
		writeEntry(dst, deflate, t, nil, data)
	} else {
		writeEntry(dst, deflate, refDelta, base[:], data)
	}
}

func writeEntry(dst *bytes.Buffer, deflate *zlib.Writer, t Type, base, data []byte) {
	c := byte(t)<<4 | byte(len(data)&0xf)
	for size := len(data) >> 4; size > 0; size >>= 7 {
		dst.WriteByte(c | 0x80)
		c = byte(size & 0x7f)
	}
	dst.WriteByte(c)
	dst.Write(base)
	// Writes to a bytes.Buffer cannot fail.
	deflate.Reset(dst)
	_, _ = deflate.Write(data)
	_ = deflate.Close()
}

func (w *PackWriter) add(t Type, base, data []byte) {
	writeEntry(&w.pending, w.deflate, t, base, data)
	w.spillIfFull()
}

func (w *PackWriter) spillIfFull() {
	if w.pending.Len() >= spillBytes {
		w.sum.Write(w.pending.Bytes())
		w.spill()
	}
}

func (w *PackWriter) spill() {
	if w.err == nil {
		_, w.err = w.out.Write(w.pending.Bytes())
	}
	w.written += int64(w.pending.Len())
	w.pending.Reset()
}

// Close writes the trailer.
func (w *PackWriter) Close() error {
	deflaters.Put(w.deflate)
	w.sum.Write(w.pending.Bytes())
	w.pending.Write(w.sum.Sum(nil))
	w.spill()
	return w.err
}
