package flow

import (
	"cmp"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

func (c *Conn) progress() (p progress, known bool) {
	_ = c.raw.Control(func(socket uintptr) { // Nothing is known of a closed socket.
		if info, err := unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			p = progress{
				acknowledged: int64(info.Bytes_acked), segmentBytes: int(info.Snd_mss),
				trip: time.Duration(info.Rtt) * time.Microsecond, shortestTrip: time.Duration(info.Min_rtt) * time.Microsecond,
			}
			known = true
		}
	})
	return p, known
}

// setWindow sizes the send buffer, which holds each byte until it is acknowledged. With zero, or with
// more than a program may ask for, the kernel sizes it again. A failure leaves that to the kernel too.
func (c *Conn) setWindow(bytes int) {
	bytes = min(cmp.Or(bytes, math.MaxInt32), math.MaxInt32)
	_ = c.raw.Control(func(socket uintptr) {
		unlock := func() error { return unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0) }
		if unlock() != nil { // Before Linux 5.14, a size is for good.
			return
		}
		_ = unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_SNDBUF, bytes/2) // The kernel doubles it.
		if given, _ := unix.GetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_SNDBUF); given/2 < bytes/2 {
			_ = unlock()
		}
	})
}
