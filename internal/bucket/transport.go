package bucket

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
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
)

const (
	// maxIdleConnections bounds what a burst leaves open, since hundreds of servers
	// share one store. It does not bound the connections that are in use.
	maxIdleConnections = 32
	// S3 closes a connection that has been idle for about 20 s. Closing first
	// keeps a swap from racing that, and ending with an unknown outcome.
	idleTimeout = 15 * time.Second
	// A record or an index leaves in few system calls.
	writeBufferBytes = 32 << 10
	maxUnsentBytes   = 256 << 10
)

var errStalled = errors.New("storage went silent")

// A transport sends each write once, and gives up on a request that stalls.
//
// It follows no redirects and speaks only HTTP/1.1, where net/http repeats a
// PUT only if none of it was written. Its HTTP/2 client repeats more freely.
type transport struct {
	*http.Transport
	// checked has the connections that are known to lead to our store (connection.go).
	checked *http.Transport
	// mayCloseUnannounced says that a connection broke just after its check, and none has since given two answers.
	mayCloseUnannounced atomic.Bool
	// usedUp counts the connections that their checks have used up in turn, since a request was last answered on a checked one.
	// Those that were open together count once. It outlasts a request, which on a slow store has no time for [maxUsedUp].
	usedUp atomic.Int64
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
	return &transport{Transport: t}
}

// limitUnsent keeps little of an upload in the socket, so that the pace at which a
// body is read is that at which the store takes it. Otherwise a slow link would
// look silent while megabytes drain.
func limitUnsent(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // An old kernel does without.
	})
}

// A transfer is how far the attempts at one request have got.
type transfer struct {
	mu sync.Mutex
	// furthestBytes is the most that an attempt has moved. Only going beyond it is
	// progress, or a body that always breaks half way would be retried for ever.
	furthestBytes int64
	progressed    time.Time
}

func (t *transfer) sinceProgress() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.progressed)
}

// excuse follows a wait. If that has ended after it was due, this process stood
// still or had no processor, and that time says nothing of the store.
func (t *transfer) excuse(due time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if late := time.Since(due); !due.IsZero() && late > 0 {
		t.progressed = t.progressed.Add(late)
	}
}

// An attempt is one request of a transfer. The transfer's lock guards it.
type attempt struct {
	*transfer
	stallTimeout time.Duration
	movedBytes   int64
	firstByte    time.Time
	// due is when it counts as stalled, or zero if nothing has been sent.
	due time.Time
}

// allow gives the attempt d from now to move a byte.
func (a *attempt) allow(timer *time.Timer, d time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.due = time.Now().Add(d)
	timer.Reset(d)
}

// dueOf returns when the attempt of a context should have ended at the latest, or zero.
func dueOf(ctx context.Context) time.Time {
	a := ctx.Value(attemptKey{}).(*attempt)
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.due
}

type attemptKey struct{}

// attempt makes requests fail with errStalled when no byte moves for stallTimeout.
// Unlike a deadline, that suits a body of any size on a link of any speed.
func (t *transfer) attempt(ctx context.Context, stallTimeout time.Duration) context.Context {
	return context.WithValue(ctx, attemptKey{}, &attempt{transfer: t, stallTimeout: stallTimeout})
}

// count adds bytes that have moved, and reports whether they are progress. The
// first moment's are not: buffers take them even if the store is gone.
func (a *attempt) count(n int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if a.movedBytes == 0 {
		a.firstByte = now
	}
	a.movedBytes += int64(n)
	progress := a.movedBytes > a.furthestBytes && now.Sub(a.firstByte) >= briefStallTimeout/2
	a.furthestBytes = max(a.furthestBytes, a.movedBytes)
	if progress {
		a.progressed = now
	}
	return progress
}

// Do implements the SDK's HTTP client.
func (t *transport) Do(req *http.Request) (*http.Response, error) {
	resp, err := t.send(req)
	if err != nil {
		return nil, err
	}
	if err := checkReply(req, resp); err != nil {
		_ = resp.Body.Close()
		return nil, err
	}
	return resp, nil
}

func (t *transport) send(req *http.Request) (*http.Response, error) {
	a, ok := req.Context().Value(attemptKey{}).(*attempt)
	if !ok {
		return t.roundTrip(req)
	}
	ctx, cancel := context.WithCancelCause(req.Context())
	// The timer is started once it can be named, since it may restart itself.
	var (
		timer  *time.Timer
		socket outflow
	)
	timer = time.AfterFunc(math.MaxInt64, func() {
		quiet, drained := socket.drained()
		if !drained || quiet >= a.stallTimeout {
			cancel(errStalled)
			return
		}
		if quiet < briefStallTimeout/2 {
			noteProgress(ctx)
		}
		a.allow(timer, a.stallTimeout-quiet)
	})
	a.allow(timer, a.stallTimeout)
	moved := func(n int) {
		a.allow(timer, a.stallTimeout)
		if a.count(n) {
			noteProgress(ctx)
		}
	}
	finish := func() {
		timer.Stop()
		cancel(nil)
	}
	hasBody, wasIdle := req.Body != nil && req.Body != http.NoBody, false
	req = req.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		a.allow(timer, a.stallTimeout) // The check of a new one may have taken as long as a request.
		wasIdle = got.WasIdle
		if hasBody {
			socket.watch(got.Conn)
		}
	}}))
	if hasBody {
		req.Body = &watchedBody{req.Body, moved, func() {}}
	}
	resp, err := t.roundTrip(req)
	socket.watch(nil)
	if err != nil {
		if wasIdle && a.stallTimeout > briefStallTimeout && errors.Is(err, errStalled) {
			// The others may be dead too. A call has too few attempts to use them up, and no ping takes a checked one.
			t.checked.CloseIdleConnections()
		}
		finish()
		return nil, err
	}
	a.allow(timer, a.stallTimeout)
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
