package s3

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

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// A name with two addresses, or a balancer of connections, may send a call to one store and the check that follows
// it to another. So the calls of a [bucket.Pinned] bucket have connections of their own, on each of which the pinned object
// has first been read. That says nothing if a gateway or a proxy chooses a store for each request.

type pin struct{ key, content string }

// CheckConnections implements [bucket.ConnectionChecker].
func (d *Driver) CheckConnections(key, content string) { d.transport.pin.Store(&pin{key, content}) }

// A store that restarts may close a few new connections in a row, and any number at once. It is taken
// to close them all only after maxUsedUp, each of which was asked for after the one before had ended.
const maxUsedUp = 8

var errNoReply = errors.New("no reply")

// A usedUpError has the address of a connection that passed its check, and takes no other request.
type usedUpError struct{ address string }

func (usedUpError) Error() string { return "the store has closed the connection that was checked" }

// newChecked returns a transport like the plain one, for use once there is a pin.
func (d *Driver) newChecked() *http.Transport {
	t := d.transport.Clone()
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		return d.dialChecked(ctx, func(ctx context.Context) (net.Conn, error) { return d.transport.DialContext(ctx, network, address) })
	}
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		return d.dialChecked(ctx, func(ctx context.Context) (net.Conn, error) {
			conn, err := d.transport.DialContext(ctx, network, address)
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
func (t sender) roundTrip(req *http.Request) (*http.Response, error) {
	if t.isCheck || t.pin.Load() == nil {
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

func (d *Driver) dialChecked(request context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	// The connection may serve another request, so it takes none of this one's values.
	ctx, cancel := context.WithTimeout(context.Background(), bucket.GiveUpAfter)
	defer cancel()
	defer context.AfterFunc(request, cancel)()
	conn, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	pin := d.transport.pin.Load()
	reusable, err := d.checkConnection(ctx, conn, pin)
	if reusable && d.transport.mayCloseUnannounced.Load() {
		// Only a second answer shows that the store takes more than one request.
		if reusable, err = d.checkConnection(ctx, conn, pin); reusable {
			d.transport.mayCloseUnannounced.Store(false)
		} else if errors.Is(err, errNoReply) {
			err = nil
		}
	}
	if !keep() {
		return nil, retry.ErrStalled
	}
	if err == nil && reusable {
		return conn, nil
	}
	_ = conn.Close()
	switch {
	case err == nil:
		return nil, usedUpError{conn.RemoteAddr().String()}
	case errors.Is(err, bucket.ErrOtherStore):
		return nil, retry.Final(err)
	}
	// Its status must not pass for the answer to the request.
	failure := errors.New("check a new connection: " + err.Error())
	if !isTransient(err) {
		return nil, retry.Final(failure)
	}
	return nil, failure
}

func (d *Driver) checkConnection(ctx context.Context, conn net.Conn, pin *pin) (reusable bool, _ error) {
	resp, err := d.direct.get(ctx, oneConnection{conn}, d.prefix+pin.key, "", "")
	if errors.Is(err, bucket.ErrNotFound) {
		return false, bucket.OtherStore(pin.key)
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
		return false, bucket.OtherStore(pin.key)
	}
	return !resp.Close, nil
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
