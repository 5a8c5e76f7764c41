package hangup

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// isClosed sees a close even behind bytes that have not been read.
func isClosed(socket int) bool {
	for {
		asked := []unix.PollFd{{Fd: int32(socket), Events: unix.POLLRDHUP}}
		if _, err := unix.Poll(asked, 0); !errors.Is(err, unix.EINTR) {
			return asked[0].Revents != 0
		}
	}
}

func silenceOf(socket int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
