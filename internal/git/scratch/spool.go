package scratch

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
)

// blockBytes is the unit in which a Spool writes, checks and reads its file.
const blockBytes = 32 << 10

var (
	// sumSeed is for the checksums, which must not be CRCs. Bytes that end with their own CRC, as a bucket
	// of a pack's index does and a client's file may, all have the same CRC of that kind, whatever they say.
	sumSeed = maphash.MakeSeed()
	blocks  = sync.Pool{New: func() any { return new([blockBytes]byte) }}
)

// A Spool collects bytes whose total is not known beforehand, and gives back only
// those bytes or [ErrDamaged]. Once the last Write has returned, its reads may be
// concurrent, and may even outlast the Space: they then fail.
type Spool struct {
	space *Space
	// file, if there is one, holds a whole block for each of sums. The bytes that
	// follow those are in tail.
	file *os.File
	sums []uint64
	tail []byte
	// borrowed says that tail has LentBytes of the budget.
	borrowed bool
	// mapped is set by Finish, if there is a file.
	mapped []byte
	// takenBytes is what the file has been charged to the account.
	takenBytes int64
	// err is the first failure to store. The disk may have room later, but bytes have been lost.
	err error
}

// Spool returns an empty Spool that spills into s.
func (s *Space) Spool() *Spool { return &Spool{space: s} }

// SpoolOnDisk returns a Spool of data that keeps only its last blocks on the heap, however small it is.
func (s *Space) SpoolOnDisk(data []byte) (*Spool, error) {
	spool := s.Spool()
	if err := spool.spill(); err != nil {
		return nil, err
	}
	_, err := spool.Write(data)
	return spool, err
}

// SpoolOf returns a finished Spool of bytes that are in memory.
func SpoolOf(data []byte) *Spool { return &Spool{tail: data} }

// Len returns the number of bytes written.
func (s *Spool) Len() int64 { return s.fileBytes() + int64(len(s.tail)) }

func (s *Spool) fileBytes() int64 { return int64(len(s.sums)) * blockBytes }

// Grow prepares for about n more bytes.
func (s *Spool) Grow(n int) {
	n = min(len(s.tail)+n, HeapBytes)
	if n > cap(s.tail) {
		s.tail = append(make([]byte, 0, n), s.tail...)
	}
}

// Write appends p. After an error the Spool has only its first bytes, and takes no more.
func (s *Spool) Write(p []byte) (int, error) {
	if s.err != nil {
		return 0, s.err
	}
	if s.file == nil && len(s.tail)+len(p) <= HeapBytes {
		if len(s.tail) >= blockBytes && len(s.tail)+len(p) > cap(s.tail) {
			s.Grow(3 * len(s.tail)) // Append would copy it many times on the way to HeapBytes.
		}
		s.tail = append(s.tail, p...)
		return len(p), nil
	}
	if s.file == nil && s.borrow(len(s.tail)+len(p)) {
		s.tail = append(s.tail, p...)
		return len(p), nil
	}
	if s.file == nil {
		if err := s.spill(); err != nil {
			return 0, err
		}
	}
	for rest := p; len(rest) > 0; {
		n := min(len(rest), cap(s.tail)-len(s.tail))
		s.tail, rest = append(s.tail, rest[:n]...), rest[n:]
		if len(s.tail) < cap(s.tail) {
			break
		}
		if s.err = s.store(s.tail); s.err != nil {
			return 0, s.err
		}
		s.tail = s.tail[:0]
	}
	return len(p), nil
}

// spill moves the Spool from the heap to a file, but for a buffer of a few blocks.
func (s *Spool) spill() (err error) {
	if s.file, err = s.space.create(); err != nil {
		return err
	}
	s.space.mu.Lock()
	s.space.spools = append(s.space.spools, s)
	s.space.mu.Unlock()
	defer s.repay()
	buffered := s.tail
	s.tail = make([]byte, 0, 4*blockBytes)
	_, err = s.Write(buffered)
	return err
}

// store appends whole blocks to the file.
func (s *Spool) store(data []byte) error {
	if err := s.space.charge(int64(len(data))); err != nil {
		return err
	}
	if err := s.space.write(s.file, data, &s.takenBytes); err != nil {
		return err
	}
	for block := range slices.Chunk(data, blockBytes) {
		s.sums = append(s.sums, maphash.Bytes(sumSeed, block))
	}
	return nil
}

// ReadAt copies bytes that it has checked. So a damaged byte never leaves the
// server, and a write to the bucket that would have carried one is not completed.
func (s *Spool) ReadAt(p []byte, offset int64) (n int, err error) {
	block := blocks.Get().(*[blockBytes]byte)
	defer blocks.Put(block)
	for n < len(p) && offset < s.fileBytes() {
		i := offset / blockBytes
		if _, err := s.file.ReadAt(block[:], i*blockBytes); err != nil {
			// The cause is not wrapped, or a file that was cut short would just end.
			return n, fmt.Errorf("%w: %s", ErrDamaged, err.Error())
		}
		if maphash.Bytes(sumSeed, block[:]) != s.sums[i] {
			return n, ErrDamaged
		}
		copied := copy(p[n:], block[offset%blockBytes:])
		n, offset = n+copied, offset+int64(copied)
	}
	if n == len(p) {
		return n, nil
	}
	copied, err := bytes.NewReader(s.tail).ReadAt(p[n:], offset-s.fileBytes())
	return n + copied, err
}

// Reader reads the Spool from its start, through ReadAt.
func (s *Spool) Reader() *io.SectionReader { return io.NewSectionReader(s, 0, s.Len()) }

// A Cursor reads ranges of one Spool at a time, as ReadAt does. It remembers the last block, so
// that short ranges in a row cost one read. It is not safe for concurrent use.
type Cursor struct {
	spool *Spool
	start int64
	block []byte
}

// Copy writes a range of s, which has been checked in memory and so cannot change on the way.
func (c *Cursor) Copy(w io.Writer, s *Spool, start, end int64) error {
	if s.file == nil {
		_, err := w.Write(s.tail[start:end])
		return err
	}
	for start < end {
		if first := start - start%blockBytes; c.spool != s || c.start != first {
			c.spool = nil
			c.block = slices.Grow(c.block[:0], blockBytes)[:min(blockBytes, s.Len()-first)]
			if _, err := s.ReadAt(c.block, first); err != nil {
				return err
			}
			c.spool, c.start = s, first
		}
		part := c.block[start-c.start : min(end-c.start, blockBytes)]
		if _, err := w.Write(part); err != nil {
			return err
		}
		start += int64(len(part))
	}
	return nil
}

// Checker returns a function that reports whether part, which was copied from an offset of Bytes, is what was
// written there. It is for a format whose own checksums another file's bytes would pass. It is safe for concurrent use.
func (s *Spool) Checker() func(part []byte, offset int) bool {
	var (
		mu      sync.Mutex
		cursor  Cursor
		written bytes.Buffer
	)
	return func(part []byte, offset int) bool {
		mu.Lock()
		defer mu.Unlock()
		written.Reset()
		return cursor.Copy(&written, s, int64(offset), int64(offset+len(part))) == nil && bytes.Equal(written.Bytes(), part)
	}
}

// Finish ends the Spool, checks it and returns its Bytes.
func (s *Spool) Finish() (_ []byte, err error) {
	if s.err != nil {
		return nil, s.err
	}
	if s.file == nil {
		return s.tail, nil
	}
	if err := s.space.charge(int64(len(s.tail))); err != nil {
		return nil, err
	}
	if err := s.space.write(s.file, s.tail, &s.takenBytes); err != nil {
		return nil, err
	}
	if s.mapped, err = mmap(s.file, s.Len()); err != nil {
		return nil, err
	}
	return s.mapped, s.Check()
}

// Bytes returns the content of a finished Spool, which lasts until the Space is
// closed. Up to HeapBytes are ordinary memory, and outlast it. More may be mapped from
// the disk, so call Check before trusting what was worked out from them.
func (s *Spool) Bytes() []byte {
	if s.file == nil {
		return s.tail
	}
	return s.mapped
}

// Check returns [ErrDamaged] unless the file still holds what was written.
func (s *Spool) Check() error {
	if s.file == nil {
		return nil
	}
	block := blocks.Get().(*[blockBytes]byte) // On the stack, it would grow that of every push.
	defer blocks.Put(block)
	for offset := int64(0); offset < s.fileBytes(); offset += blockBytes {
		if _, err := s.ReadAt(block[:], offset); err != nil {
			return err
		}
	}
	if s.mapped == nil {
		return nil
	}
	tail := make([]byte, len(s.tail))
	if _, err := s.file.ReadAt(tail, s.fileBytes()); err != nil || !bytes.Equal(tail, s.tail) {
		return ErrDamaged
	}
	return nil
}

func newHash() *maphash.Hash {
	hash := new(maphash.Hash)
	hash.SetSeed(sumSeed)
	return hash
}

// matches returns [ErrDamaged] unless the whole content has the given checksum.
func (s *Spool) matches(sum uint64) error {
	hash := newHash()
	if _, err := io.Copy(hash, s.Reader()); err != nil {
		return err
	}
	if hash.Sum64() != sum {
		return fmt.Errorf("%w: a job gave two different results", ErrDamaged)
	}
	return nil
}

// close ignores errors, since the content is no longer wanted.
func (s *Spool) close() {
	if s.mapped != nil {
		_ = syscall.Munmap(s.mapped)
	}
	s.space.release(s.file)
	s.space.giveBack(s.takenBytes)
}
