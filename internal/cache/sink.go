package cache

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"math/bits"
	"os"
	"sync"

	"kedge.dev/kedge/internal/bucket"
)

const writeBackBytes = 1 << 20

// A Sink takes one chunk of a link, by either method. After a failure it can be
// given the chunk again, from the start.
type Sink interface {
	// Stream reads r to its end, and checks that it held the chunk.
	Stream(r io.Reader) error
	// Fill lends a buffer to fill, which must check what it puts there.
	Fill(fill func(dst []byte) error) error
}

// SinkInto returns a Sink for chunk i of a link that puts it into dst.
func SinkInto(dst []byte, link bucket.Link, i int) Sink { return memorySink{dst, link, i} }

type memorySink struct {
	dst   []byte
	link  bucket.Link
	chunk int
}

func (s memorySink) Stream(r io.Reader) error {
	if _, err := io.ReadFull(r, s.dst); err != nil {
		return err
	}
	_, _ = r.Read(make([]byte, 1)) // Reaching the end keeps a connection.
	return s.link.CheckChunk(s.chunk, s.dst)
}

func (s memorySink) Fill(fill func([]byte) error) error { return fill(s.dst) }

// A fileSink writes a chunk that nobody is reading yet. A stream goes to the disk
// piece by piece, before it is checked, and so needs no buffer.
type fileSink struct {
	file  *File
	disk  *os.File
	chunk int
	// steady has a stream written back as it comes. Left to itself, the kernel lets
	// gigabytes gather, and then fills the disk's queue for seconds.
	steady bool

	// These are of the present stream.
	sum    hash.Hash
	offset int64
}

func (s *fileSink) Stream(r io.Reader) error {
	link := s.file.link
	s.sum = sha256.New()
	s.offset, _ = link.Chunk(s.chunk)
	if _, err := io.Copy(s, r); err != nil {
		return err
	}
	if bucket.Sum(s.sum.Sum(nil)) != link.Sums[s.chunk] {
		return fmt.Errorf("%s, chunk %d: %w", link.Name(), s.chunk, bucket.ErrMismatch)
	}
	return nil
}

func (s *fileSink) Write(piece []byte) (int, error) {
	if _, end := s.file.link.Chunk(s.chunk); int64(len(piece)) > end-s.offset {
		return 0, bucket.ErrMismatch
	}
	if err := s.file.write(s.disk, piece, s.offset); err != nil {
		return 0, err
	}
	begun := s.offset / writeBackBytes * writeBackBytes
	s.offset += int64(len(piece))
	if s.steady && s.offset-begun >= writeBackBytes {
		startWriteBack(s.disk, begun, writeBackBytes)
	}
	return s.sum.Write(piece)
}

func (s *fileSink) Fill(fill func([]byte) error) error {
	start, end := s.file.link.Chunk(s.chunk)
	buf, giveBack := borrow(end - start)
	defer giveBack()
	if err := fill(buf); err != nil {
		return err
	}
	return s.file.write(s.disk, buf, start)
}

// buffers has a pool for each power of two up to a chunk.
var buffers [bits.UintSize]sync.Pool

// borrow returns a buffer, for which the caller must have a claim on the budget.
func borrow(sizeBytes int64) (buf []byte, giveBack func()) {
	class := bits.Len64(uint64(sizeBytes - 1))
	pooled, _ := buffers[class].Get().(*[]byte)
	if pooled == nil {
		pooled = new(make([]byte, 1<<class))
	}
	return (*pooled)[:sizeBytes], func() { buffers[class].Put(pooled) }
}
