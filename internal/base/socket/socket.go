// Package socket makes short reads and writes on sockets that never block, without a word to Go's scheduler.
//
// An ordinary system call might block, so it wakes the runtime's monitor thread, which then looks
// at the process every 20 µs until that is idle again. A server that is idle between short messages
// pays more for those wake-ups than for its reads and writes. See journal/decisions/fewer-wake-ups.md.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// maxQuietBytes bounds the buffer of a short call. Long transfers go with long work, which the monitor must be awake to preempt.
const maxQuietBytes = 32 << 10

// Quiet returns a connection that reads and writes in this way, if conn is one of TCP.
func Quiet(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, _ := tcp.SyscallConn() // It fails only for a connection that was never open.
	return &quietConn{conn, raw}
}

type quietConn struct {
	net.Conn
	raw syscall.RawConn
}

func (c *quietConn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	var result struct {
		n   int
		err error
	}
	errWait := c.raw.Read(func(socket uintptr) (done bool) {
		result.n, result.err = Read(socket, p)
		return !errors.Is(result.err, syscall.EAGAIN)
	})
	switch {
	case errWait != nil || result.err != nil:
		return 0, c.explain("read", errWait, result.err)
	case result.n == 0:
		return 0, io.EOF
	}
	return result.n, nil
}

func (c *quietConn) Write(p []byte) (int, error) {
	var result struct {
		sent int
		err  error
	}
	errWait := c.raw.Write(func(socket uintptr) (done bool) {
		for result.err = nil; result.sent < len(p) && result.err == nil; {
			var n int
			n, result.err = Write(socket, p[result.sent:])
			result.sent += n
		}
		return !errors.Is(result.err, syscall.EAGAIN)
	})
	if errWait != nil || result.err != nil {
		return result.sent, c.explain("write", errWait, result.err)
	}
	return result.sent, nil
}

// explain returns what package net would. Package http tells a client that has left from a bad request by that.
func (c *quietConn) explain(op string, errWait, errCall error) error {
	cause := os.NewSyscallError(op, errCall)
	if errWait != nil {
		cause = errors.Unwrap(errWait)
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

// Read is one read of a socket that does not block. The count is never negative.
func Read(socket uintptr, p []byte) (int, error) { return call(socket, p, quietRead, syscall.Read) }

// Write is the same for a write.
func Write(socket uintptr, p []byte) (int, error) { return call(socket, p, quietWrite, syscall.Write) }

func call(socket uintptr, p []byte, quiet, usual func(int, []byte) (int, error)) (int, error) {
	if len(p) > maxQuietBytes {
		quiet = usual
	}
	for {
		if n, err := quiet(int(socket), p); !errors.Is(err, syscall.EINTR) {
			return max(n, 0), err
		}
	}
}
