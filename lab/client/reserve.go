package client

import (
	"fmt"
	"syscall"
)

// MaxAnswerBytes bounds the data in an answer that is kept.
const MaxAnswerBytes = 8 << 30

// Reserve returns an empty buffer for the largest answer, which uses only the
// pages that are written. It lies outside Go's heap: growing a slice of 100 MB cannot be
// interrupted, and stalls the garbage collector and with it every timed request.
func Reserve() (buffer []byte, release func(), err error) {
	mapped, err := syscall.Mmap(-1, 0, MaxAnswerBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_NORESERVE)
	if err != nil {
		return nil, nil, fmt.Errorf("reserve room for an answer: %w", err)
	}
	return mapped[:0], func() { _ = syscall.Munmap(mapped) }, nil
}
