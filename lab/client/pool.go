package client

import (
	"context"
	"io"
	"net"
	"sync"
	"time"
)

// maxIdleTime is well under the two minutes after which a server closes an idle connection.
const maxIdleTime = time.Minute

// A Pool keeps the connections to one server between commands, as a program does that has Git as a library.
// Its sessions send their token unasked. The zero Pool is ready.
type Pool struct {
	mu   sync.Mutex
	idle []pooled
}

// A pooled connection is its link, or TLS over that.
type pooled struct {
	conn net.Conn
	link *link
	// kept is when it last became idle.
	kept time.Time
}

// take gives s an idle connection, if there is one.
func (p *Pool) take(s *Session) bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 && time.Since(p.idle[0].kept) > maxIdleTime {
		_ = p.idle[0].link.Close()
		p.idle = p.idle[1:]
	}
	if len(p.idle) == 0 {
		return false
	}
	s.pooled, p.idle = p.idle[len(p.idle)-1], p.idle[:len(p.idle)-1]
	s.link.session = s
	return true
}

// keep takes the session's connection, if that is ready for another request.
func (p *Pool) keep(s *Session) {
	switch {
	case p == nil || s.conn == nil:
	case !s.reusable() && s.ctx.Err() == nil:
		p.Close() // The server may have ended, and the others with it.
	case s.ctx.Err() == nil && s.unwatch():
		p.mu.Lock()
		defer p.mu.Unlock()
		s.kept = time.Now()
		p.idle = append(p.idle, s.pooled)
		s.pooled, s.response = pooled{}, nil
	}
}

// Close ends the idle connections. The Pool can still be used.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		_ = c.link.Close()
	}
	p.idle = nil
}

// reusable reads the rest of the last answer, and reports whether another request may follow.
func (s *Session) reusable() bool {
	if s.response == nil {
		return false
	}
	_, err := io.Copy(io.Discard, s.response.Body)
	return err == nil && !s.response.Close
}

// watch makes the connection the session's, and ends it with the session.
func (s *Session) watch() {
	conn := s.link.Conn
	s.unwatch = context.AfterFunc(s.ctx, func() { _ = conn.Close() })
	s.socket.Reset(s.conn)
	s.out.Reset(s.conn)
}
