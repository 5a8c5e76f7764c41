//go:build !linux

package hangup

import (
	"errors"
	"syscall"
	"time"
)

// isClosed sees a close only once all before it has been read. The socket does not block.
func isClosed(socket int) bool {
	for {
		n, _, err := syscall.Recvfrom(socket, make([]byte, 1), syscall.MSG_PEEK)
		if !errors.Is(err, syscall.EINTR) {
			return (n == 0 && err == nil) || errors.Is(err, syscall.ECONNRESET)
		}
	}
}

func silenceOf(int) time.Duration { return 0 }
