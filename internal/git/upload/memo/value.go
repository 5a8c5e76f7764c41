package memo

import (
	"errors"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

var errFault = errors.New("a remembered value can no longer be read")

// A mapping is a file with no name, and a memory mapping of all that it may grow to hold.
// The garbage collector frees both, so a Value needs no release, and outlasts
// its place in a Disk.
type mapping struct {
	file *os.File
	data []byte
}

func newMapping(dir string, limitBytes int64) (*mapping, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "memo-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // If this fails, the file goes with its folder.
	data, err := syscall.Mmap(int(file.Fd()), 0, int(limitBytes), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	m := &mapping{file, data}
	// Freeing the blocks is slow, and must not hold up other cleanups.
	runtime.AddCleanup(m, func(m mapping) { go m.free() }, *m)
	return m, nil
}

// free ignores errors, since nothing in the file will be read again.
func (m mapping) free() {
	_ = syscall.Munmap(m.data)
	_ = m.file.Close()
}

// A Value is bytes that a Disk has just verified, left where they lie so that
// the kernel can send them without a copy.
type Value struct {
	in     *mapping
	offset int64
	length int
	sum    uint64
}

// Damaged reports whether the bytes differ from what was put. v must not have been cut.
func (v Value) Damaged() bool {
	sum := xxhash.New()
	_, err := v.WriteTo(sum)
	return err != nil || sum.Sum64() != v.sum
}

// Len returns the number of bytes.
func (v Value) Len() int { return v.length }

// Place returns where the bytes are. The file is open while v is reachable.
func (v Value) Place() (file *os.File, offset int64) { return v.in.file, v.offset }

// Cut returns the first n bytes, or all if there are fewer, and the rest.
func (v Value) Cut(n int) (head, tail Value) {
	n = min(n, v.length)
	return Value{in: v.in, offset: v.offset, length: n}, Value{in: v.in, offset: v.offset + int64(n), length: v.length - n}
}

// WriteTo passes the bytes to w in one call. If the file was cut short or its
// disk fails, touching them raises a signal, which becomes an error here.
func (v Value) WriteTo(w io.Writer) (written int64, err error) {
	defer recoverFault(debug.SetPanicOnFault(true), &err)
	defer runtime.KeepAlive(v.in)
	n, err := w.Write(v.in.data[v.offset:][:v.length])
	return int64(n), err
}

func recoverFault(wasSet bool, err *error) {
	debug.SetPanicOnFault(wasSet)
	switch cause := recover().(type) {
	case nil:
	case interface{ Addr() uintptr }:
		*err = errFault
	default:
		panic(cause)
	}
}
