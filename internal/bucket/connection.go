package bucket

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
)

// A name with two addresses, or a balancer of connections, may send a call to one store and the check that follows
// it to another. So the calls of a [Pinned] bucket have connections of their own, on each of which the pinned object
// has first been read. That says nothing if a gateway or a proxy chooses a store for each request.

// pinKey is where a context has the pin that its connections must have shown.
type pinKey struct{}

// A store that restarts may close a few new connections in a row, and any number at once. It is taken
// to close them all only after maxUsedUp, each of which was asked for after the one before had ended.
const maxUsedUp = 8

var errNoReply = errors.New("no reply")

// A usedUpError has the address of a connection that passed its check, and takes no other request.
type usedUpError struct{ address string }

func (usedUpError) Error() string { return "the store has closed the connection that was checked" }

// newChecked returns a transport like the plain one, all of whose requests must have a pin.
func (b *S3) newChecked() *http.Transport {
	t := b.transport.Clone()
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		return b.dialChecked(ctx, func(ctx context.Context) (net.Conn, error) { return b.transport.DialContext(ctx, network, address) })
	}
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		return b.dialChecked(ctx, func(ctx context.Context) (net.Conn, error) {
			conn, err := b.transport.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			config := t.TLSClientConfig.Clone()
			config.ServerName = (&url.URL{Host: address}).Hostname()
			return tls.Client(conn, config), nil
		})
	}
	return t
}

// roundTrip sends a request on a checked connection, if it is a pinned bucket's.
func (t *transport) roundTrip(req *http.Request) (*http.Response, error) {
	if req.Context().Value(pinKey{}) == nil {
		return t.RoundTrip(req)
	}
	if proxy, err := t.Proxy(req); proxy != nil || err != nil {
		return t.RoundTrip(req)
	}
	isNew := false
	first := req.WithContext(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) { isNew = !got.Reused },
	}))
	if req.Body != nil && req.Body != http.NoBody {
		first.Body = io.NopCloser(req.Body) // The SDK closes it.
	}
	inTurn := t.usedUp.Load()
	resp, err := t.checked.RoundTrip(first)
	var usedUp usedUpError
	for errors.As(err, &usedUp) {
		t.usedUp.CompareAndSwap(inTurn, min(inTurn+1, maxUsedUp))
		inTurn = t.usedUp.Load()
		if inTurn == maxUsedUp {
			return t.sendOnce(req, usedUp.address) // Nothing was sent.
		}
		resp, err = t.checked.RoundTrip(first)
	}
	if err == nil {
		t.usedUp.Store(0)
	}
	if err != nil && isNew && req.Context().Err() == nil {
		t.mayCloseUnannounced.Store(true) // This request may have arrived, so it is not sent again.
	}
	return resp, err
}

// sendOnce is for a store that takes one request on each connection. The request goes to the address that has just been
// checked, and to no other of the name's. If that is a balancer's, it can only be checked as a gateway is.
func (t *transport) sendOnce(req *http.Request, address string) (*http.Response, error) {
	once := t.Clone()
	once.DisableKeepAlives = true
	once.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return t.DialContext(ctx, network, address)
	}
	return once.RoundTrip(req)
}

func (b *S3) dialChecked(request context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	// The connection may serve another request, and this one must not be told the pinned object's tag.
	ctx, cancel := context.WithTimeout(context.Background(), giveUpAfter)
	defer cancel()
	defer context.AfterFunc(request, cancel)()
	conn, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	pin := request.Value(pinKey{}).(*pin)
	reusable, err := b.checkConnection(ctx, conn, pin)
	if reusable && b.transport.mayCloseUnannounced.Load() {
		// Only a second answer shows that the store takes more than one request.
		if reusable, err = b.checkConnection(ctx, conn, pin); reusable {
			b.transport.mayCloseUnannounced.Store(false)
		} else if errors.Is(err, errNoReply) {
			err = nil
		}
	}
	if !keep() {
		return nil, errStalled
	}
	if err == nil && reusable {
		return conn, nil
	}
	_ = conn.Close()
	switch {
	case err == nil:
		return nil, usedUpError{conn.RemoteAddr().String()}
	case errors.Is(err, ErrOtherStore):
		return nil, finalError{err}
	}
	// Its status must not pass for the answer to the request.
	failure := errors.New("check a new connection: " + err.Error())
	if !isTransient(err) {
		return nil, finalError{failure}
	}
	return nil, failure
}

func (b *S3) checkConnection(ctx context.Context, conn net.Conn, pin *pin) (reusable bool, _ error) {
	reader := *b.reader
	reader.http = oneConnection{conn}
	resp, err := reader.get(ctx, b.prefix+pin.key, "", "")
	if final, ok := errors.AsType[finalError](err); ok && errors.Is(final.error, ErrNotFound) {
		return false, pin.broken()
	} else if err != nil {
		return false, err
	}
	defer resp.Body.Close()
	content, err := io.ReadAll(io.LimitReader(resp.Body, int64(len(pin.content))+1))
	switch {
	case err != nil:
		return false, err
	case resp.Header.Get("Etag") == "":
		return false, unproven("ETag")
	case string(content) != pin.content:
		return false, pin.broken()
	}
	return !resp.Close, nil
}

func (p *pin) broken() error {
	return fmt.Errorf("%w (%s is missing or has changed)", ErrOtherStore, p.key)
}

// A oneConnection is an HTTP client for a connection that no transport has yet.
type oneConnection struct{ net.Conn }

func (c oneConnection) Do(req *http.Request) (*http.Response, error) {
	if err := req.Write(c); err != nil {
		return nil, fmt.Errorf("%w: %w", errNoReply, err)
	}
	replies := bufio.NewReader(c)
	resp, err := http.ReadResponse(replies, req)
	for err == nil && resp.StatusCode < http.StatusOK {
		resp, err = http.ReadResponse(replies, req)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoReply, err)
	}
	if err := checkReply(req, resp); err != nil {
		return nil, err
	}
	return resp, nil
}
