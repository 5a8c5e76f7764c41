package s3

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// takenFrom returns how many bytes the other end has acknowledged, and the time since any
// were sent. Both are zero if the connection cannot tell.
func takenFrom(conn net.Conn) (bytes uint64, quiet time.Duration) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return 0, 0
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				bytes, quiet = info.Bytes_acked, time.Duration(info.Last_data_sent)*time.Millisecond
			}
		})
	}
	return bytes, quiet
}
