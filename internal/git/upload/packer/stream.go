package packer

import (
	"bufio"
	"context"
	"io"
	"sync"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/bufpool"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// hashBytes is how much is gathered for the trailer's hash, which is slow on small pieces.
	hashBytes = 2 << 10
	// Stored pieces of besideBytes are hashed while they are sent. Only a fast client gets such long ones.
	besideBytes = 512 << 10
)

var hashBuffers = bufpool.Pool[bufio.Writer]{New: func() *bufio.Writer { return bufio.NewWriterSize(nil, hashBytes) }}

// writePack frames the count entries that write produces as a pack.
func writePack(hash git.Hash, w io.Writer, count int, write func(*stream) error) error {
	sum, h := hash.New(), hashBuffers.Get()
	h.Reset(io.MultiWriter(sum, w))
	defer hashBuffers.Put(h)
	defer h.Reset(nil)

	out := &stream{w: h, sum: sum, client: w}
	_, err := out.Write(pack.AppendPackHeader(out.header[:0], count))
	if err == nil {
		err = write(out)
	}
	if err == nil {
		err = h.Flush()
	}
	if err == nil {
		_, err = w.Write(sum.Sum(out.header[:0]))
	}
	return err
}

// A stream takes the entries of a pack, and knows how far it has come.
type stream struct {
	// w gathers for both sum and client.
	w           *bufio.Writer
	sum, client io.Writer
	offset      int64
	header      [48]byte
}

func (s *stream) Write(data []byte) (int, error) {
	s.offset += int64(len(data))
	return s.w.Write(data)
}

// join writes entries as they are stored.
func (s *stream) join(ctx context.Context, prefixes []pack.Prefix) error {
	both, client := cost.Writer(ctx, io.MultiWriter(s.sum, s.client)), cost.Writer(ctx, s.client)
	return pack.Join(ctx, prefixes, func(piece []byte) error {
		// Not before a piece has come: an answer that has sent nothing can begin again if its packs are gone.
		if err := s.w.Flush(); err != nil {
			return err
		}
		s.offset += int64(len(piece))
		to := both
		if len(piece) >= besideBytes {
			var hashing sync.WaitGroup
			defer hashing.Wait()
			hashing.Go(func() { _, _ = s.sum.Write(piece) }) // A hash takes anything.
			to = client
		}
		_, err := to.Write(piece)
		return err
	})
}

// A base is how a delta may refer to an object. The zero base is "not at all".
type base struct {
	id     git.ID
	offset int64 // where the object is in this pack, or 0 to refer to it by id
}

func (b base) usable() bool { return !b.id.IsZero() }

// writeHeader begins an entry whose zlib stream inflates to size bytes. Only a whole one, which has no base, needs its type.
func (s *stream) writeHeader(t git.Type, from base, size int64) error {
	h := pack.Header{Kind: pack.Kind(t), Size: size}
	if from.offset != 0 {
		h.Kind, h.BaseDistance = pack.KindOffsetDelta, s.offset-from.offset
	} else if from.usable() {
		h.Kind, h.BaseID = pack.KindRefDelta, from.id
	}
	_, err := s.Write(h.Append(s.header[:0]))
	return err
}

func (s *stream) writeEntry(t git.Type, from base, size int64, data []byte) error {
	if err := s.writeHeader(t, from, size); err != nil {
		return err
	}
	_, err := s.Write(data)
	return err
}
