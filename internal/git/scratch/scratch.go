// Package scratch is working memory for jobs whose size someone else chooses.
//
// What is small lives on the heap. What is large lives in temporary files that
// are mapped into memory, so the kernel can page it out and the garbage
// collector never sees it. The files have no names, so a crash leaves nothing.
package scratch

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// HeapBytes is the size up to which a slice or a Spool stays on the heap.
const HeapBytes = 1 << 20

// ErrLimit means that a Space would have grown past its limit.
var ErrLimit = errors.New("scratch space limit reached")

// A Space owns the temporary files of one job. It is safe for concurrent use.
type Space struct {
	dir        string
	limitBytes int64

	mu        sync.Mutex
	usedBytes int64
	files     map[*file]struct{}
}

// NewSpace returns a Space that keeps at most limitBytes at a time in dir, or
// in the system's temporary directory if dir is empty.
func NewSpace(dir string, limitBytes int64) *Space {
	return &Space{dir: dir, limitBytes: limitBytes}
}

// Close frees everything in the Space. No slice from it may be used afterwards.
func (s *Space) Close() {
	s.mu.Lock()
	files := s.files
	s.files = nil
	s.mu.Unlock()
	for f := range files {
		f.close()
	}
}

// Make returns n zero values that last until s is closed. T must hold no
// pointers. A nil Space always uses the heap.
func Make[T any](s *Space, n int) ([]T, error) {
	size := n * int(unsafe.Sizeof(*new(T)))
	if s == nil || size <= HeapBytes {
		return make([]T, n), nil
	}
	data, _, err := s.Map(size)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), n), nil
}

var zeros [1 << 16]byte

// Map returns size zero bytes off the heap, and a function to free them early.
func (s *Space) Map(size int) (data []byte, free func(), err error) {
	f, err := s.create()
	if err != nil {
		return nil, nil, err
	}
	// Writing the zeros makes a full disk an error here. In a sparse file it
	// would be a fatal signal at some later store.
	for left := max(size, 1); left > 0 && err == nil; left -= len(zeros) {
		_, err = f.Write(zeros[:min(left, len(zeros))])
	}
	if err == nil {
		err = f.mmap()
	}
	if err != nil {
		f.close()
		return nil, nil, err
	}
	return f.data[:size], f.close, nil
}

// A file is written once, then mapped.
type file struct {
	space *Space
	os    *os.File
	size  int64
	data  []byte
}

func (s *Space) create() (*file, error) {
	osFile, err := os.CreateTemp(s.dir, "scratch-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(osFile.Name()); err != nil {
		return nil, errors.Join(err, osFile.Close())
	}
	f := &file{space: s, os: osFile}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		s.files = map[*file]struct{}{}
	}
	s.files[f] = struct{}{}
	return f, nil
}

func (f *file) Write(p []byte) (int, error) {
	s := f.space
	s.mu.Lock()
	f.size += int64(len(p))
	s.usedBytes += int64(len(p))
	over := s.usedBytes > s.limitBytes
	s.mu.Unlock()
	if over {
		return 0, ErrLimit
	}
	return f.os.Write(p)
}

// mmap also closes the descriptor, as the mapping alone keeps the file.
func (f *file) mmap() (err error) {
	f.data, err = syscall.Mmap(int(f.os.Fd()), 0, int(f.size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map scratch file: %w", err)
	}
	return f.os.Close()
}

// close ignores errors, since the content is no longer wanted.
func (f *file) close() {
	if f.data != nil {
		_ = syscall.Munmap(f.data)
	}
	_ = f.os.Close()
	s := f.space
	s.mu.Lock()
	defer s.mu.Unlock()
	s.usedBytes -= f.size
	f.size, f.data = 0, nil
	delete(s.files, f)
}
