package client

import (
	"fmt"
	"os"
	"syscall"
)

const (
	// MaxAnswerBytes bounds the data in an answer that is held in memory.
	MaxAnswerBytes = 8 << 30
	// maxSpilledBytes bounds one that is held in a file.
	maxSpilledBytes = 1 << 40
)

// Reserve returns an empty buffer for the largest answer, which uses only the
// pages that are written. They are memory, or if dir is given a nameless file
// there. It lies outside Go's heap: growing a slice of 100 MB cannot be
// interrupted, and stalls the garbage collector and with it every timed request.
func Reserve(dir string) (buffer []byte, release func(), err error) {
	fd, size, flags := -1, int64(MaxAnswerBytes), syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_NORESERVE
	if dir != "" {
		file, err := os.CreateTemp(dir, "answer")
		if err != nil {
			return nil, nil, err
		}
		defer file.Close()
		defer os.Remove(file.Name())
		// Writing to a page that the disk has no room for would kill the process.
		var disk syscall.Statfs_t
		if err := syscall.Statfs(dir, &disk); err != nil {
			return nil, nil, err
		}
		fd, flags = int(file.Fd()), syscall.MAP_SHARED
		size = min(maxSpilledBytes, int64(disk.Bavail*uint64(disk.Bsize)))
		if err := file.Truncate(size); err != nil {
			return nil, nil, err
		}
	}
	mapped, err := syscall.Mmap(fd, 0, int(size), syscall.PROT_READ|syscall.PROT_WRITE, flags)
	if err != nil {
		return nil, nil, fmt.Errorf("reserve room for an answer: %w", err)
	}
	return mapped[:0], func() { _ = syscall.Munmap(mapped) }, nil
}
