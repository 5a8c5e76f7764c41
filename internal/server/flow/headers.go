package flow

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

const tooManyHeaders = "the request has too many headers"

// LimitHeaders returns l, a [Controller.Listener] with or without TLS on top, with connections
// that count a request's header lines as they arrive. Package http bounds only their bytes, and
// takes milliseconds and a megabyte to parse six thousand tiny ones.
func LimitHeaders(l net.Listener) net.Listener { return textListener{l} }

type textListener struct{ net.Listener }

func (l textListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if secure, ok := conn.(*tls.Conn); ok {
		return secureConn{&textConn{Conn: conn, counted: secure.NetConn().(*Conn)}}, nil
	}
	return &textConn{Conn: conn, counted: conn.(*Conn)}, nil
}

// A textConn is a connection as package http reads it.
type textConn struct {
	net.Conn
	counted *Conn
	// lines and bytes are what has arrived while waiting was the connection's ticket.
	waiting      *Ticket
	lines, bytes int
}

func (c *textConn) Read(p []byte) (int, error) {
	t := c.counted.ticket.Load()
	// Package http reads one byte beside a request, to notice a client that leaves.
	if !t.idle || len(p) == 1 {
		return c.Conn.Read(p)
	}
	if t != c.waiting {
		c.waiting = t
		c.lines = 0
		c.bytes = 0
	}
	// The last read may have had some of a body too, but then there would not be another.
	if c.lines > maxHeaders+1 {
		return 0, c.refuse(c.Conn, http.StatusRequestHeaderFieldsTooLarge, tooManyHeaders)
	}
	if t.admitHeaders(int64(c.bytes)) != nil {
		return 0, io.EOF
	}
	n, err := c.Conn.Read(p)
	for err == nil && c.bytes == 0 && len(p) == httpBufferBytes && int64(now()) < t.c.refusingUntil.Load() && t.refusesEarly(p[:n]) {
		if _, err := c.Conn.Write(earlyRefusal); err != nil {
			return 0, io.EOF
		}
		t.traffic.received = 0
		n, err = c.Conn.Read(p)
	}
	if n > 0 {
		c.counted.inRequest.Store(true)
	}
	c.bytes += n
	c.lines += bytes.Count(p[:n], []byte("\n"))
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		return 0, c.refuse(plain.Conn, http.StatusBadRequest, "this port takes HTTPS, not HTTP")
	}
	return n, err
}

// refuse answers a request that package http has not parsed, and returns the error for its read.
func (c *textConn) refuse(w io.Writer, status int, reason string) error {
	if !c.counted.stopped.Swap(true) {
		const format = "HTTP/1.1 %d %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s\n"
		fmt.Fprintf(w, format, status, http.StatusText(status), len(reason)+1, reason)
		_ = c.CloseWrite() // It fails only if the client has gone.
	}
	return io.EOF
}

// lingerTime lets a client read its answer, and stop sending.
const lingerTime = 500 * time.Millisecond

// Close closes in stages if a streamed body is left unread, or the reset could destroy the answer.
// Package http does that itself only for a body of a stated length.
func (c *textConn) Close() error {
	if c.counted.stopped.Load() && c.counted.streamed.Load() && c.CloseWrite() == nil {
		time.Sleep(lingerTime)
	}
	return c.Conn.Close()
}

func (c *textConn) CloseWrite() error {
	c.counted.streamed.Store(false)
	c.counted.ticket.Load().Pause() // Package http then sleeps.
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// A secureConn makes package http set Request.TLS. The handshake is part of its first read.
type secureConn struct{ *textConn }

func (c secureConn) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}

// countedUnder returns the Conn at the bottom of a connection.
func countedUnder(conn net.Conn) *Conn {
	switch conn := conn.(type) {
	case secureConn:
		return conn.counted
	case *textConn:
		return conn.counted
	}
	return conn.(*Conn)
}
