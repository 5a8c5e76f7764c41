package packer

import (
	"bufio"
	"crypto/sha1"
	"hash"
	"io"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/bufpool"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/memo"
)

// hashBytes is how much is gathered for SHA-1, which is slow on small pieces.
const hashBytes = 32 << 10

var hashBuffers = bufpool.Pool[bufio.Writer]{New: func() *bufio.Writer { return bufio.NewWriterSize(nil, hashBytes) }}

// writePack frames the count entries that write produces as a pack.
func writePack(w io.Writer, count int, write func(*stream) error) error {
	h := &hasher{Writer: hashBuffers.Get(), sum: sha1.New(), next: w}
	h.Reset(io.MultiWriter(h.sum, w))
	defer hashBuffers.Put(h.Writer)
	defer h.Reset(nil)

	out := &stream{w: h}
	_, err := out.Write(pack.AppendPackHeader(out.header[:0], count))
	if err == nil {
		err = write(out)
	}
	if err == nil {
		err = h.Flush()
	}
	if err == nil {
		_, err = w.Write(h.sum.Sum(out.header[:0]))
	}
	return err
}

// A hasher passes what it is given to both sum and next.
type hasher struct {
	*bufio.Writer
	sum  hash.Hash
	next io.Writer
}

func (h *hasher) WriteValue(v memo.Value) error {
	if err := h.Flush(); err != nil {
		return err
	}
	if _, err := v.WriteTo(h.sum); err != nil {
		return err
	}
	return v.Send(h.next)
}

// A stream takes the entries of a pack, and knows how far it has come.
type stream struct {
	w      io.Writer
	offset int64
	header [32]byte
}

func (s *stream) Write(data []byte) (int, error) {
	s.offset += int64(len(data))
	return s.w.Write(data)
}

func (s *stream) WriteValue(v memo.Value) error {
	s.offset += int64(v.Len())
	return v.Send(s.w)
}

// A base is how a delta may refer to an object. The zero base is "not at all".
type base struct {
	id     git.ID
	offset int64 // where the object is in this pack, or 0 to refer to it by id
}

func (b base) usable() bool { return !b.id.IsZero() }

// writeDelta writes a delta whose zlib stream inflates to size bytes.
func (s *stream) writeDelta(from base, size int64, data []byte) error {
	h := pack.Header{Kind: pack.KindRefDelta, Size: size, BaseID: from.id}
	if from.offset != 0 {
		h = pack.Header{Kind: pack.KindOffsetDelta, Size: size, BaseDistance: s.offset - from.offset}
	}
	if _, err := s.Write(h.Append(s.header[:0])); err != nil {
		return err
	}
	_, err := s.Write(data)
	return err
}
