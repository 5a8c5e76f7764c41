package flow

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// queueDelay returns how much longer the connection's round trip is than its shortest, or -1 if that
// says nothing of the link. Loopback has no link. And a client that reads more slowly than the network
// delivers, or is sent a little now and then, delays its acknowledgements.
func (c *Conn) queueDelay() time.Duration {
	delay, sparse := time.Duration(-1), now()-c.lastStep > maxStepGap
	c.lastStep = now()
	if sparse || c.loopback {
		return delay
	}
	_ = c.raw.Control(func(socket uintptr) { // A closed socket has no delay.
		info, err := unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && 2*info.Rwnd_limited <= info.Busy_time && info.Rwnd_limited == c.heldByClient {
			delay = time.Duration(max(info.Rtt, info.Min_rtt)-info.Min_rtt) * time.Microsecond
		}
		if err == nil {
			c.heldByClient = info.Rwnd_limited
		}
	})
	return delay
}

// setCork fails only on a closed socket, which a write will report.
func (c *Conn) setCork(on int) {
	_ = c.raw.Control(func(socket uintptr) { _ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_CORK, on) })
}

// maxStepGap is the longest time between the steps of an answer whose delay counts.
const maxStepGap = 250 * time.Millisecond

// ignoreNewConnections has a listener drop each SYN. Its client sends it again, and by then is refused, which it can tell from a lost request.
func ignoreNewConnections(listener syscall.RawConn) {
	const flagsOffset, syn, wholePacket = 13, 0x02, 1<<32 - 1
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: wholePacket},
	}
	_ = listener.Control(func(socket uintptr) { // A failure only risks the connections of the last moment.
		_ = unix.SetsockoptSockFprog(int(socket), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}
