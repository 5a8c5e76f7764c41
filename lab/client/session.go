// Package client speaks Git's smart HTTP as the git program does, at a small
// part of the cost, so that one machine can stand in for thousands of agents.
//
// A Session is one git command. Like git, it opens a connection of its own,
// asks without credentials until it is challenged, fetches in protocol v2 and
// pushes in v0. A test compares its requests with those of the real program.
package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"kedge.dev/kedge/lab/wire"
)

const (
	agent           = "git/2.39.5"
	maxMessageBytes = 500
	maxRedirects    = 20
)

// A Remote is a repository's URL and the token for it, if it needs one.
type Remote struct {
	URL   string
	Token string
	Network
	// Pool, unless nil, keeps connections between commands.
	Pool *Pool
	Dial Dialer
}

// A Dialer makes connections. A nil one uses the system's network.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

func (d Dialer) dial(ctx context.Context, address string) (net.Conn, error) {
	if d != nil {
		return d(ctx, "tcp", address)
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		// One machine plays thousands, and would run out of ports if each closed
		// connection lingered.
		_ = conn.(*net.TCPConn).SetLinger(0)
	}
	return conn, err
}

// View returns the remote narrowed to the branch or folder of that name.
func (r Remote) View(prefix string) Remote {
	r.URL += "/only/" + prefix
	return r
}

// A StatusError is an HTTP answer other than 200 and 201.
type StatusError struct {
	Code    int
	Message string
}

func (e *StatusError) Error() string { return fmt.Sprintf("HTTP %d: %s", e.Code, e.Message) }

// A RefusedError is a refusal in Git's own protocol.
type RefusedError struct {
	Message string
	// Reported is set if it came in a push's report. Any other error that
	// breaks off a push leaves its outcome unknown.
	Reported bool
}

func (e *RefusedError) Error() string { return "refused: " + e.Message }

// buffers are the costly parts of a Session, which outlive it in a pool.
type buffers struct {
	socket  *bufio.Reader
	packets *bufio.Reader // the body of the current response
	out     *bufio.Writer
	// compressed is made when a response first needs it.
	compressed *bufio.Reader
}

var bufferPool = sync.Pool{New: func() any {
	return &buffers{
		socket:  bufio.NewReaderSize(nil, 16<<10),
		packets: bufio.NewReaderSize(nil, 2*wire.MaxPacketBytes),
		out:     bufio.NewWriterSize(nil, 16<<10),
	}
}}

// A Session is the requests of one git command. It is not concurrent.
type Session struct {
	// Sent and Received count bytes on the connection.
	Sent, Received int64
	// PushOptions are those of git push -o.
	PushOptions []string
	// BeforePack, if set, is called when a fetch's pack is about to be read.
	BeforePack func()
	// OnPiece, if set, is called as each piece of a pack arrives.
	OnPiece func()
	// Pack, if set, gets a fetch's pack in place of the Answer.
	Pack io.Writer

	ctx        context.Context
	remote     Remote
	challenged bool
	redirects  int
	pooled
	unwatch  func() bool
	response *http.Response // the last, perhaps not read to its end
	*buffers
}

// Open starts a command, which ctx bounds. The first request connects.
func (r Remote) Open(ctx context.Context) *Session {
	return &Session{ctx: ctx, remote: r, challenged: r.Pool != nil, buffers: bufferPool.Get().(*buffers)}
}

// Close ends the command. Closing again does nothing.
func (s *Session) Close() {
	if s.buffers != nil {
		s.remote.Pool.keep(s)
		s.hangUp()
		bufferPool.Put(s.buffers)
		s.buffers = nil
	}
}

func (s *Session) hangUp() {
	if s.conn != nil {
		s.unwatch()
		_ = s.conn.Close()
		s.conn, s.response = nil, nil
	}
}

// connect makes the connection ready for a request.
func (s *Session) connect(u *url.URL) error {
	if s.reusable() {
		return nil
	}
	s.hangUp()
	if s.remote.Pool.take(s) {
		s.watch()
		return nil
	}
	conn, err := s.remote.Dial.dial(s.ctx, net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme)))
	if err != nil {
		return err
	}
	s.link = newLink(conn, s)
	s.conn = s.link
	if u.Scheme == "https" {
		s.conn = s.remote.Trust.Secure(s.conn, u.Hostname())
	}
	s.watch()
	return nil
}

// discover asks for a service's first answer, again if it is challenged or redirected.
func (s *Session) discover(service string, header http.Header) error {
	return s.discoverAt(s.remote.URL+"/info/refs?service="+service, service, header)
}

func (s *Session) discoverAt(target, service string, header http.Header) error {
	header.Set("Accept", "*/*")
	header.Set("Cache-Control", "no-cache")
	if s.remote.Pool == nil { // Git keeps no connection, so a server would take a library that sent this for a proxy.
		header.Set("Pragma", "no-cache")
	}
	err := s.request(http.MethodGet, target, header, nil)
	if s.takeChallenge(err) {
		return s.discoverAt(target, service, header)
	}
	if status, ok := errors.AsType[*StatusError](err); ok && status.Code == http.StatusFound && s.redirects < maxRedirects {
		// As Git does, the command stays with the new URL.
		to, err := s.response.Location()
		if err != nil {
			return err
		}
		s.redirects++
		target = to.String()
		s.remote.URL = strings.TrimSuffix(target, "/info/refs?service="+service)
		return s.discoverAt(target, service, header)
	}
	return err
}

// Redirected reports whether the command has been sent to another URL.
func (s *Session) Redirected() bool { return s.redirects > 0 }

// takeChallenge reports whether err is the command's first challenge. All later requests have credentials.
func (s *Session) takeChallenge(err error) bool {
	status, ok := errors.AsType[*StatusError](err)
	if !ok || status.Code != http.StatusUnauthorized || s.challenged {
		return false
	}
	s.challenged = true
	return true
}

// post sends a body, again if it is challenged, unless that is a stream.
func (s *Session) post(service string, header http.Header, body io.Reader) error {
	header.Set("Content-Type", "application/x-"+service+"-request")
	header.Set("Accept", "application/x-"+service+"-result")
	err := s.request(http.MethodPost, s.remote.URL+"/"+service, header, body)
	if whole, ok := body.(io.Seeker); ok && s.takeChallenge(err) {
		if _, err := whole.Seek(0, io.SeekStart); err != nil {
			return err
		}
		return s.request(http.MethodPost, s.remote.URL+"/"+service, header, body)
	}
	return err
}

// Call sends JSON with the token, and returns the answer's body, which is valid until the session's next use.
func (s *Session) Call(method, target string, body []byte) (io.Reader, error) {
	s.challenged = true
	return s.packets, s.request(method, target, http.Header{"Content-Type": {"application/json"}}, bytes.NewReader(body))
}

// request sends a request, and leaves the answer's body in s.packets.
func (s *Session) request(method, target string, header http.Header, body io.Reader) error {
	req, err := http.NewRequestWithContext(s.ctx, method, target, body)
	if err != nil {
		return err
	}
	req.Header = header
	header.Set("User-Agent", agent)
	header.Set("Accept-Encoding", "deflate, gzip")
	if s.challenged {
		header.Set("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("lab:"+s.remote.Token)))
	}
	if err := s.connect(req.URL); err != nil {
		return err
	}
	// A server may answer and hang up before the body is sent. Then its answer
	// says more than the failed write.
	sendErr := errors.Join(req.Write(s.out), s.out.Flush())
	if s.response, err = http.ReadResponse(s.socket, req); err != nil {
		return errors.Join(err, sendErr)
	}
	return s.openBody()
}

func (s *Session) openBody() error {
	var body io.Reader = s.response.Body
	if s.response.Header.Get("Content-Encoding") == "gzip" {
		if s.compressed == nil {
			s.compressed = bufio.NewReaderSize(nil, maxPieceBytes)
		}
		s.compressed.Reset(body)
		var err error
		if body, err = gunzip(s.compressed); err != nil {
			return err
		}
	}
	if s.response.StatusCode != http.StatusOK && s.response.StatusCode != http.StatusCreated {
		message, _ := io.ReadAll(io.LimitReader(body, maxMessageBytes))
		return &StatusError{Code: s.response.StatusCode, Message: strings.TrimSpace(string(message))}
	}
	s.packets.Reset(body)
	return nil
}
