//go:build linux && !race

package socket

import (
	"syscall"
	"unsafe"
)

func quietRead(socket int, p []byte) (int, error)  { return rawCall(syscall.SYS_READ, socket, p) }
func quietWrite(socket int, p []byte) (int, error) { return rawCall(syscall.SYS_WRITE, socket, p) }

func rawCall(number uintptr, socket int, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(number, uintptr(socket), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
