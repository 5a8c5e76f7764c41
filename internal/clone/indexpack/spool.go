package indexpack

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// A spool is the file to which a download is written, and from which it is read meanwhile.
type spool struct {
	file *os.File
	// mappings reach beyond the file's end. The last is the longest; readers may still use the others.
	mappings [][]byte
	// changed has a token whenever the fields below may have changed.
	changed chan struct{}
	// synced gets the result of the sync that follows a whole download.
	synced chan error

	mu   sync.Mutex
	size int
	err  error // io.EOF once all has come
}

func newSpool(dir string) (*spool, error) {
	file, err := createTemporary(dir)
	return &spool{file: file, changed: make(chan struct{}, 1), synced: make(chan error, 1)}, err
}

// createTemporary gives a file the mode that Git does, and a name that git gc would tidy away.
func createTemporary(dir string) (*os.File, error) {
	return os.OpenFile(filepath.Join(dir, "tmp_pack_"+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o444)
}

func (s *spool) fill(r io.Reader) {
	if _, err := io.Copy(s, r); err != nil {
		s.update(0, fmt.Errorf("the download failed: %w", err))
		return
	}
	s.update(0, io.EOF)
	s.synced <- s.file.Sync()
}

func (s *spool) Write(data []byte) (int, error) {
	n, err := s.file.Write(data)
	s.update(n, nil)
	return n, err
}

func (s *spool) update(added int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.size += added
	s.err = err
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// wait returns all that has come, once that is so many bytes or the download has ended.
func (s *spool) wait(ctx context.Context, bytes int) (data []byte, ended bool, err error) {
	for ctx.Err() == nil {
		s.mu.Lock()
		size, err := s.size, s.err
		s.mu.Unlock()
		ended = errors.Is(err, io.EOF)
		if err != nil && !ended {
			return nil, false, err
		}
		if ended || size >= bytes {
			data, err = s.view(size)
			return data, ended, err
		}
		select {
		case <-s.changed:
		case <-ctx.Done():
		}
	}
	return nil, false, ctx.Err()
}

func (s *spool) view(size int) ([]byte, error) {
	if len(s.mappings) == 0 || len(s.mappings[len(s.mappings)-1]) < size {
		mapping, err := unix.Mmap(int(s.file.Fd()), 0, max(4*size, maxRoundBytes), unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return nil, os.NewSyscallError("mmap", err)
		}
		s.mappings = append(s.mappings, mapping)
	}
	return s.mappings[len(s.mappings)-1][:size:size], nil
}

// unload keeps the pages that have been read from counting as the process's memory.
func (s *spool) unload() {
	for _, mapping := range s.mappings {
		_ = unix.Madvise(mapping, unix.MADV_DONTNEED) // It is only advice.
	}
}

func (s *spool) close() {
	for _, mapping := range s.mappings {
		_ = unix.Munmap(mapping) // It was mapped.
	}
	_ = s.file.Close() // Install has seen whether it was written.
}
