package server

import (
	"context"
	"net"
	"net/netip"
	"syscall"
)

// Listen opens a TCP port. On loopback, as behind a proxy on the same machine, it
// turns off TCP pacing: there is no network to congest, and the timers cost more
// than the sending.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, address string, socket syscall.RawConn) error {
		if local, err := netip.ParseAddrPort(address); err == nil && local.Addr().IsLoopback() {
			if err := socket.Control(stopPacing); err != nil {
				return err
			}
		}
		return socket.Control(limitUnsent)
	}}
	return config.Listen(context.Background(), "tcp", address)
}
