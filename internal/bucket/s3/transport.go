package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"golang.org/x/sys/unix"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

const (
	// maxIdleConnections bounds what a burst leaves open until idleTimeout, but not the connections that are in use.
	// With more, a stall of a store that has hundreds of servers uses up its files.
	maxIdleConnections = 32
	// S3 closes a connection that has been idle for about 20 s. Closing first
	// keeps a swap from racing that, and ending with an unknown outcome.
	idleTimeout = 15 * time.Second
	// A record or an index leaves in few system calls.
	writeBufferBytes = 32 << 10
	maxUnsentBytes   = 256 << 10
)

// A transport sends each write once, and gives up on a request that stalls.
//
// It follows no redirects and speaks only HTTP/1.1, where net/http repeats a
// PUT only if none of it was written. Its HTTP/2 client repeats more freely.
type transport struct {
	*http.Transport
	// checked has the connections that are known to lead to our store (connection.go).
	checked pool
	// dials has the function that cancels each of its dials, by a channel that is closed when the request has left.
	dials sync.Map
	// dialTurns has an element for each that counts towards [maxDials].
	dialTurns chan struct{}
	ration    dialRation
	// identity is what those must have shown to check. While it is nil, no request needs one.
	identity atomic.Pointer[bucket.Identity]
	check    func(context.Context, *connection) error
	// mayCloseUnannounced says that a connection broke just after its check, and none has since given two answers.
	mayCloseUnannounced atomic.Bool
	// usedUp counts the connections that their checks have used up in turn, since a request was last answered on a checked one.
	// Those that were open together count once. It outlasts a request, which on a slow store has no time for [maxUsedUp].
	usedUp atomic.Int64
	clock  storeClock
}

func newTransport(settings aws.Config) *transport {
	// The SDK's own client, if there is one, knows of AWS_CA_BUNDLE.
	base, ok := settings.HTTPClient.(*awshttp.BuildableClient)
	if !ok {
		base = awshttp.NewBuildableClient()
	}
	t := base.GetTransport()
	dialer := base.GetDialer()
	dialer.Control = limitUnsent
	t.DialContext = dialer.DialContext
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
	t.TLSClientConfig.NextProtos = nil
	t.MaxIdleConns, t.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
	t.IdleConnTimeout = idleTimeout
	t.WriteBufferSize = writeBufferBytes
	t.DisableCompression = true
	return &transport{Transport: t, checked: pool{freed: make(chan *connection)}, dialTurns: make(chan struct{}, maxDials)}
}

// limitUnsent keeps little of an upload in the socket, so that the pace at which a
// body is read is that at which the store takes it. Otherwise a slow link would
// look silent while megabytes drain.
func limitUnsent(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // An old kernel does without.
	})
}

// A sender is the SDK's HTTP client for one request.
type sender struct {
	*transport
	// attempt is nil if only its context may end the request.
	attempt *retry.Attempt
	// isCheck says that it reads the pinned object, and so needs no checked connection.
	isCheck bool
}

func (t sender) Do(req *http.Request) (*http.Response, error) {
	resp, err := t.send(req)
	if err == nil {
		t.clock.note(resp.Header)
	}
	return checkedReply(req, resp, err)
}

func checkedReply(req *http.Request, resp *http.Response, err error) (*http.Response, error) {
	if err != nil {
		return nil, err
	}
	if err := checkReply(req, resp); err != nil {
		_ = resp.Body.Close()
		return nil, err
	}
	return resp, nil
}

func (t sender) send(req *http.Request) (*http.Response, error) {
	a := t.attempt
	if a == nil {
		return t.roundTrip(req, func(httptrace.GotConnInfo) {})
	}
	var socket outflow
	ctx, finish := a.Watch(req.Context(), socket.drained)
	hasBody, wasIdle := req.Body != nil && req.Body != http.NoBody, false
	req = req.WithContext(ctx)
	if hasBody {
		req.Body = &watchedBody{req.Body, a.Moved, func() {}}
	}
	resp, err := t.roundTrip(req, func(got httptrace.GotConnInfo) {
		a.Renew() // The check of a new one may have taken as long as a request.
		wasIdle = got.WasIdle
		if hasBody {
			socket.watch(got.Conn)
		}
	})
	socket.watch(nil)
	if err != nil {
		if wasIdle && a.IsLong() && errors.Is(err, retry.ErrStalled) {
			// The others may be dead too. A call has too few attempts to use them up, and no ping takes a checked one.
			t.checked.closeAll()
		}
		finish()
		return nil, err
	}
	a.Renew()
	moved := a.Moved
	if resp.StatusCode >= http.StatusMultipleChoices {
		moved = func(int) {} // The text of an error is no progress.
	}
	resp.Body = &watchedBody{resp.Body, moved, finish}
	return resp, nil
}

// An outflow is the socket of a request whose body is on its way. On a slow link its
// buffer drains for seconds, in which nothing is read from the body.
type outflow struct {
	mu         sync.Mutex
	conn       net.Conn
	takenBytes uint64
}

func (o *outflow) watch(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.conn = conn
	o.takenBytes, _ = takenFrom(conn)
}

// drained reports whether the other end has taken bytes since the last call, and for how long none were sent.
func (o *outflow) drained() (quiet time.Duration, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	before := o.takenBytes
	o.takenBytes, quiet = takenFrom(o.conn)
	return quiet, o.takenBytes > before
}

// A watchedBody reports what is read from it.
type watchedBody struct {
	io.ReadCloser
	moved  func(n int)
	closed func()
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.moved(n)
	}
	return n, err
}

func (b *watchedBody) Close() error {
	defer b.closed()
	return b.ReadCloser.Close()
}
