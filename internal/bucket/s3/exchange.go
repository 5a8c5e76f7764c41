package s3

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxHeaderBytes bounds all that comes before the body of a reply.
const maxHeaderBytes = 1 << 20

var errNoReply = errors.New("no reply")

var (
	longAgo = time.Unix(1, 0)
	writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}
	// ownHeaders are those that [connection.write] makes itself.
	ownHeaders = map[string]bool{"Host": true, "Content-Length": true, "User-Agent": true}
)

// A connection speaks HTTP/1.1 on its caller's goroutine. An [http.Transport] has two more
// for each connection, and waking them costs more than the rest of a small request.
type connection struct {
	net.Conn
	// socket is Conn without its TLS.
	socket   net.Conn
	limit    io.LimitedReader
	replies  *bufio.Reader
	isClosed atomic.Bool
	// writeFailed tells a failure of the socket from one of a request's body.
	writeFailed bool
}

func (t *transport) dial(ctx context.Context, to *url.URL) (*connection, error) {
	socket, err := t.dialSocket(ctx, to)
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket, socket: socket}
	if to.Scheme == "https" {
		config := t.TLSClientConfig.Clone()
		config.ServerName = to.Hostname()
		c.Conn = tls.Client(socket, config)
	}
	c.limit.R = c.Conn
	c.replies = bufio.NewReader(&c.limit)
	return c, nil
}

// close never waits, as the goodbye of TLS could.
func (c *connection) close() {
	c.isClosed.Store(true)
	_ = c.socket.Close()
}

// isSilent reports whether the store has neither closed an idle connection nor sent anything on it.
func (c *connection) isSilent() (silent bool) {
	if _, isTLS := c.Conn.(*tls.Conn); isTLS { // It may have taken more from the socket than it has given.
		_ = c.SetReadDeadline(longAgo)
		_, err := c.replies.Peek(1)
		_ = c.SetReadDeadline(time.Time{})
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
	}
	socket, ok := c.socket.(syscall.Conn)
	if !ok {
		return true
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_, err := unix.Read(int(fd), make([]byte, 1))
			silent = errors.Is(err, unix.EAGAIN)
		})
	}
	return silent
}

// exchange sends a request once. When the reply's body is closed, the connection is either closed too, or given to reuse.
func (c *connection) exchange(req *http.Request, reuse func(*connection)) (*http.Response, error) {
	r := &reply{connection: c, ctx: req.Context(), reuse: reuse}
	r.keep = context.AfterFunc(r.ctx, c.close)
	if req.ContentLength <= writeBufferBytes {
		r.errWrite = c.write(req)
	} else { // The store may refuse it without reading it.
		r.writing = make(chan error, 1)
		go func() { r.writing <- c.write(req) }()
	}
	c.limit.N = maxHeaderBytes
	resp, err := http.ReadResponse(c.replies, req)
	for err == nil && resp.StatusCode < http.StatusOK {
		resp, err = http.ReadResponse(c.replies, req)
	}
	c.limit.N = math.MaxInt64
	if err != nil {
		_ = r.Close()
		if r.errWrite == nil || c.writeFailed {
			r.errWrite = fmt.Errorf("%w: %w", errNoReply, cmp.Or(r.errWrite, err))
		}
		return nil, cmp.Or(context.Cause(r.ctx), r.errWrite)
	}
	r.body = resp.Body
	r.isLast = resp.Close
	if resp.Body == http.NoBody {
		r.errRead = io.EOF
	}
	resp.Body = r
	return resp, nil
}

// write closes the connection if the body fails. If the socket does, the store's refusal may still be there to read.
func (c *connection) write(req *http.Request) error {
	w := writers.Get().(*bufio.Writer)
	defer writers.Put(w)
	defer w.Reset(nil)
	w.Reset(c)
	// The writer remembers its first error.
	_, _ = fmt.Fprintf(w, "%s %s HTTP/1.1\r\nHost: %s\r\nUser-Agent: kedge\r\n", req.Method, req.URL.RequestURI(), cmp.Or(req.Host, req.URL.Host))
	if req.ContentLength > 0 || req.Method == http.MethodPut || req.Method == http.MethodPost {
		_, _ = fmt.Fprintf(w, "Content-Length: %d\r\n", req.ContentLength)
	}
	_ = req.Header.WriteSubset(w, ownHeaders)
	_, err := w.WriteString("\r\n")
	if req.ContentLength > 0 {
		_, err = io.CopyN(w, req.Body, req.ContentLength)
	}
	if err == nil {
		return w.Flush()
	}
	if !c.writeFailed {
		c.close()
	}
	return err
}

func (c *connection) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.writeFailed = err != nil
	return n, err
}

// A reply is the body of one, which has its connection until it is closed.
type reply struct {
	connection *connection
	ctx        context.Context
	// keep stops ctx from closing the connection, and reports whether that was in time. It is nil once the reply is closed.
	keep  func() bool
	reuse func(*connection)
	// writing, unless nil, will have errWrite.
	writing  chan error
	errWrite error

	body io.Reader
	// errRead is [io.EOF] once all of the body has been read. Any other lasts too, or a second read would take a break for the end.
	errRead error
	isLast  bool
}

func (r *reply) Read(p []byte) (int, error) {
	if r.errRead != nil {
		return 0, r.errRead
	}
	n, err := r.body.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = cmp.Or(context.Cause(r.ctx), err)
	}
	r.errRead = err
	return n, err
}

// Close returns once the request's body is no longer being read.
func (r *reply) Close() error {
	if r.keep == nil {
		return nil
	}
	c := r.connection
	if r.writing != nil {
		_ = c.SetWriteDeadline(longAgo)
		r.errWrite = <-r.writing
		_ = c.SetWriteDeadline(time.Time{})
	}
	isOpen := r.keep()
	r.keep = nil
	if isOpen && r.errWrite == nil && errors.Is(r.errRead, io.EOF) && !r.isLast && c.replies.Buffered() == 0 {
		r.reuse(c)
	} else {
		c.close()
	}
	return nil
}
