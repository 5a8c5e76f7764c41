package clone

import (
	"os"

	"golang.org/x/sys/unix"
)

// widen lets the helper run ahead while every core is busy.
func widen(pipe *os.File) {
	const pipeBytes = 1 << 20 // the most that Linux allows by default
	if conn, err := pipe.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, pipeBytes) }) // A narrow one works too.
	}
}
