package server

import "syscall"

// stopPacing chooses Reno, which every kernel has, in case the default is BBR. A
// connection must inherit that from its listener: once BBR has begun, it is paced
// for good. A failure only costs time.
func stopPacing(socket uintptr) {
	_ = syscall.SetsockoptString(int(socket), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno")
}
