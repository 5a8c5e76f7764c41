package bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
)

const (
	// maxIdleConnections bounds what a burst leaves open, since hundreds of servers
	// share one store. It does not bound the connections that are in use.
	maxIdleConnections = 32
	// S3 closes a connection that has been idle for about 20 s. Closing first
	// spares a swap from racing that, and ending with an unknown outcome.
	idleTimeout = 15 * time.Second
	// A record or an index leaves in few system calls.
	writeBufferBytes = 32 << 10
)

var errStalled = errors.New("storage went silent")

// A transport sends each write once, and gives up on a request that stalls.
//
// It follows no redirects and speaks only HTTP/1.1, where net/http repeats a
// PUT only if none of it was written. Its HTTP/2 client repeats more freely.
type transport struct{ *http.Transport }

func newTransport(settings aws.Config) transport {
	// The SDK's own client, if there is one, knows of AWS_CA_BUNDLE.
	base, ok := settings.HTTPClient.(*awshttp.BuildableClient)
	if !ok {
		base = awshttp.NewBuildableClient()
	}
	t := base.GetTransport()
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
	t.TLSClientConfig.NextProtos = nil
	t.MaxIdleConns, t.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
	t.IdleConnTimeout = idleTimeout
	t.WriteBufferSize = writeBufferBytes
	t.DisableCompression = true
	return transport{t}
}

type patienceKey struct{}

// withPatience makes requests fail with errStalled when no byte moves for d.
// Unlike a deadline, that suits a body of any size on a link of any speed.
func withPatience(ctx context.Context, d time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, d)
}

// Do implements the SDK's HTTP client.
func (t transport) Do(req *http.Request) (*http.Response, error) {
	patience, ok := req.Context().Value(patienceKey{}).(time.Duration)
	if !ok {
		return t.RoundTrip(req)
	}
	ctx, cancel := context.WithCancelCause(req.Context())
	timer := time.AfterFunc(patience, func() { cancel(errStalled) })
	finish := func() {
		timer.Stop()
		cancel(nil)
	}
	req = req.WithContext(ctx)
	if req.Body != nil && req.Body != http.NoBody {
		req.Body = &watchedBody{req.Body, timer, patience, func() {}}
	}
	resp, err := t.RoundTrip(req)
	if err != nil {
		finish()
		return nil, err
	}
	resp.Body = &watchedBody{resp.Body, timer, patience, finish}
	return resp, nil
}

// A watchedBody puts off a timer for as long as it is being read.
type watchedBody struct {
	io.ReadCloser
	timer    *time.Timer
	patience time.Duration
	closed   func()
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.timer.Reset(b.patience)
	return b.ReadCloser.Read(p)
}

func (b *watchedBody) Close() error {
	defer b.closed()
	return b.ReadCloser.Close()
}
