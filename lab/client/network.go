package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"golang.org/x/time/rate"
)

const (
	// curlBufferBytes is how much git reads from its socket at a time.
	curlBufferBytes = 16 << 10
	// pipeBytes is how far git can read ahead of index-pack: two pipes of 64 KiB
	// and a packet between them. The socket's buffers are the system's, as git's are.
	pipeBytes = 192 << 10
)

// A Network says how a client reaches a server. The zero Network reads at once,
// adds no delay and trusts the system's authorities.
type Network struct {
	Trust Trust `json:"-"`
	// ReadRate is the most that a command reads, in bytes a second.
	ReadRate float64 `json:"read_rate,omitempty"`
	// RoundTrip is added to connecting, to the TLS handshake and to each request.
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`
	// PerRef is added for each ref of a listing, for the work that git does on it.
	PerRef time.Duration `json:"per_ref_ns,omitempty"`
}

// Trust says whose certificates to accept. The zero Trust is the system's.
type Trust struct {
	file  string
	roots *x509.CertPool
}

// ReadTrust returns a Trust in the authorities of a PEM file, and no others.
func ReadTrust(file string) (Trust, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return Trust{}, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return Trust{}, fmt.Errorf("%s holds no certificate", file)
	}
	return Trust{file, roots}, nil
}

// File returns what [ReadTrust] was given, or nothing for the system's.
func (t Trust) File() string { return t.file }

// HTTPClient returns a client for requests that are not Git's.
func (t Trust) HTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: t.roots}, IdleConnTimeout: time.Minute}}
}

// Secure begins TLS as a new git process does: it has no session to resume, and
// offers no post-quantum key.
func (t Trust) Secure(conn net.Conn, host string) *tls.Conn {
	return tls.Client(conn, &tls.Config{ServerName: host, RootCAs: t.roots, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}})
}

// A link is a session's connection. It counts bytes, and is as slow as the
// session's Network.
type link struct {
	net.Conn
	session *Session
	pace    *rate.Limiter // nil to read at once
	// sending is set from a write until the next read.
	sending bool
}

func newLink(conn net.Conn, s *Session) *link {
	l := &link{Conn: conn, session: s}
	if s.remote.ReadRate > 0 {
		l.pace = rate.NewLimiter(rate.Limit(s.remote.ReadRate), pipeBytes)
	}
	_ = s.wait(s.remote.RoundTrip)
	return l
}

func (l *link) Read(p []byte) (int, error) {
	if l.pace != nil {
		p = p[:min(len(p), curlBufferBytes)]
	}
	n, err := l.Conn.Read(p)
	l.sending = false
	l.session.Received += int64(n)
	if l.pace != nil {
		_ = l.session.wait(l.pace.ReserveN(time.Now(), n).Delay())
	}
	return n, cmp.Or(context.Cause(l.session.ctx), err)
}

func (l *link) Write(p []byte) (int, error) {
	if !l.sending {
		l.sending = true
		_ = l.session.wait(l.session.remote.RoundTrip)
	}
	n, err := l.Conn.Write(p)
	l.session.Sent += int64(n)
	return n, err
}

// wait ends early if the session does, which also closes the connection.
func (s *Session) wait(d time.Duration) error {
	if d <= 0 {
		return nil
	}
	select {
	case <-time.After(d):
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}
