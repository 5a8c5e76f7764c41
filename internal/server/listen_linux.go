package server

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds what waits in a socket for its client's window.
const maxUnsentBytes = 256 << 10

// limitUnsent makes a write end soon after the client has read as much. Otherwise
// the kernel takes megabytes at once and then nothing for over a minute, and a slow
// client looks like a stalled one. Connections inherit it from their listener.
func limitUnsent(socket uintptr) {
	_ = syscall.SetsockoptInt(int(socket), syscall.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
}

// stopPacing chooses Reno, which every kernel has, in case the default is BBR. A
// connection must inherit that from its listener: once BBR has begun, it is paced
// for good. A failure only costs time.
func stopPacing(socket uintptr) {
	_ = syscall.SetsockoptString(int(socket), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno")
}
