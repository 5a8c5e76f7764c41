package flow

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// [http.Server.Shutdown] answers only the requests whose handlers have begun. It drops those that a busy server has
// yet to accept or read, and their clients cannot tell whether they were applied. So a drain is made here.

const (
	// drainLinger is how long a drain keeps a silent connection, for a request that is on its way, or Git's next.
	drainLinger = 500 * time.Millisecond
	// drainGap is how often a drain looks at the port and the connections.
	drainGap = 20 * time.Millisecond
	// handshakeTime is how long a port that takes no new connections waits for those that are being made.
	handshakeTime = 100 * time.Millisecond
)

// Conns is a server's open connections.
type Conns struct {
	open sync.Map // of *Conn
	// closing makes each answer the last of its connection.
	closing atomic.Bool
}

func (s *Conns) note(conn net.Conn, state http.ConnState) {
	switch c := countedUnder(conn); state {
	case http.StateNew:
		s.open.Store(c, nil)
	case http.StateActive, http.StateIdle:
		c.inRequest.Store(state == http.StateActive)
	default:
		s.open.Delete(c)
	}
}

// Drain returns once every connection has ended, or ctx has. It closes only those that stay silent.
// The server must have stopped accepting.
func (s *Conns) Drain(ctx context.Context) error {
	s.closing.Store(true)
	silence := map[*Conn]time.Duration{}
	return pollUntil(ctx, func() bool {
		ended := true
		for key := range s.open.Range {
			c := key.(*Conn)
			ended = false
			silence[c] += drainGap
			if !c.listening.Load() || c.inRequest.Load() || isReadable(c.raw) {
				silence[c] = 0
			} else if silence[c] >= drainLinger {
				_ = c.Conn.Close() // Package http then closes the rest.
			}
		}
		return ended
	})
}

// ClosePort closes a listener that is being served, once no connection waits in it. The kernel would reset those.
func ClosePort(ctx context.Context, l net.Listener) error {
	defer l.Close()
	raw, err := l.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	ignoreNewConnections(raw)
	time.Sleep(handshakeTime)
	return pollUntil(ctx, func() bool { return !isReadable(raw) })
}

func pollUntil(ctx context.Context, done func() bool) error {
	for !done() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(drainGap):
		}
	}
	return nil
}

// isReadable reports whether the kernel may hold bytes for a connection, or connections for a listener.
func isReadable(raw syscall.RawConn) (readable bool) {
	_ = raw.Control(func(socket uintptr) { // A closed socket holds nothing.
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(socket), Events: unix.POLLIN}}, 0)
		readable = n > 0 || err != nil
	})
	return readable
}
