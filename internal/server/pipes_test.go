package server

import (
	"errors"
	"net"
	"sync"
	"syscall"
)

// pipes is a listener on which nothing waits in the kernel, which would stop a fake clock.
type pipes struct{ *node }

func newPipes() pipes { return pipes{&node{conns: make(chan net.Conn), closed: make(chan struct{})}} }

func (p pipes) Accept() (net.Conn, error) {
	conn, err := p.node.Accept()
	if err != nil {
		return nil, err
	}
	s := &pipeSocket{Conn: conn, pair: must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0))}
	return s, errors.Join(syscall.SetNonblock(s.pair[0], true), syscall.SetNonblock(s.pair[1], true))
}

// A pipeSocket has what flow control asks of a socket. What is written to its descriptor is passed on to the pipe at once.
type pipeSocket struct {
	net.Conn
	pair [2]int
	// mu keeps the descriptors from being closed while they are in use.
	mu     sync.Mutex
	closed bool
}

func (s *pipeSocket) RemoteAddr() net.Addr                  { return &net.TCPAddr{IP: net.IPv6loopback} }
func (s *pipeSocket) SyscallConn() (syscall.RawConn, error) { return rawPipe{s}, nil }
func (s *pipeSocket) SetLinger(int) error                   { return nil }
func (s *pipeSocket) CloseWrite() error                     { return s.Close() }

func (s *pipeSocket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	return errors.Join(s.Conn.Close(), syscall.Close(s.pair[0]), syscall.Close(s.pair[1]))
}

type rawPipe struct{ *pipeSocket }

func (r rawPipe) Read(func(uintptr) bool) error { return errors.ErrUnsupported }

func (r rawPipe) Control(f func(uintptr)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return net.ErrClosed
	}
	f(uintptr(r.pair[0]))
	return nil
}

func (r rawPipe) Write(f func(uintptr) bool) (err error) {
	for done := false; !done && err == nil; {
		var written []byte
		err = r.Control(func(socket uintptr) {
			done = f(socket)
			for buffer := make([]byte, 4<<10); ; {
				n, _ := syscall.Read(r.pair[1], buffer)
				if n <= 0 {
					return
				}
				written = append(written, buffer[:n]...)
			}
		})
		if len(written) > 0 {
			_, err = r.Conn.Write(written)
		}
	}
	return err
}
