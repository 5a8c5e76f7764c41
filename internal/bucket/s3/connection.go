package s3

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"time"

	smithyhttp "github.com/aws/smithy-go/transport/http"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// A name with two addresses, or a balancer of connections, may send a call to one store and the check that follows
// it to another. So the calls of a [bucket.Pinned] bucket have connections of their own, each of which has first shown
// the store's identity. That says nothing if a gateway or a proxy chooses a store for each request.

// CheckConnections implements [bucket.ConnectionChecker].
func (d *Driver) CheckConnections(id *bucket.Identity) { d.transport.identity.Store(id) }

// A store that restarts may close a few new connections in a row, and any number at once. It is taken
// to close them all only after maxUsedUp, each of which was asked for after the one before had ended.
const maxUsedUp = 8

// roundTrip sends a request on a checked connection, if it is a pinned bucket's. It tells onConnection which one.
func (t sender) roundTrip(req *http.Request, onConnection func(httptrace.GotConnInfo)) (*http.Response, error) {
	traced := func() *http.Request {
		return req.WithContext(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{GotConn: onConnection}))
	}
	if t.isCheck || t.identity.Load() == nil {
		return t.RoundTrip(traced())
	}
	if proxy, err := t.Proxy(req); err != nil || (proxy != nil && !canTunnel(proxy, req.URL)) {
		return t.RoundTrip(traced())
	}
	for {
		if err := context.Cause(req.Context()); err != nil {
			return nil, err
		}
		inTurn := t.usedUp.Load()
		c, wasIdle, err := t.connect(req.Context(), req.URL)
		if err != nil {
			return nil, err
		}
		if c.isClosed.Load() {
			t.usedUp.CompareAndSwap(inTurn, min(inTurn+1, maxUsedUp))
			if t.usedUp.Load() == maxUsedUp {
				return t.sendOnce(traced(), c.RemoteAddr().String())
			}
			continue
		}
		onConnection(httptrace.GotConnInfo{Conn: c.socket, WasIdle: wasIdle})
		resp, err := c.exchange(req, t.checked.put)
		switch {
		case err == nil:
			t.usedUp.Store(0)
			t.ration.noteReply()
		case !errors.Is(err, errNoReply):
		case !wasIdle:
			t.mayCloseUnannounced.Store(true)
		case req.Method == http.MethodGet:
			continue // The store has just closed it. Any other request may have had its effect.
		}
		return resp, err
	}
}

// A dial and its check cost both ends far more than a request. Were each request that a full store keeps waiting to make its own, the
// store would answer none. So only maxDials are under way, not counting those that have had dialTurn, which may never end.
const (
	maxDials = 32
	dialTurn = 500 * time.Millisecond
)

type dialed struct {
	*connection
	err error
}

// connect returns an idle connection, or else the first to be freed or dialed. A dial goes on without its request,
// since one that takes longer than an attempt, as while a name server is down, would otherwise never succeed.
func (t *transport) connect(ctx context.Context, to *url.URL) (_ *connection, wasIdle bool, _ error) {
	if c := t.checked.take(); c != nil {
		return c, true, nil
	}
	own, left := make(chan dialed), make(chan struct{})
	defer close(left)
	defer t.ration.wait()()
	go t.dialInTurn(to, own, left) // So the request keeps its place among those that wait for a connection to be freed.
	for {
		select {
		case d := <-own:
			return d.connection, false, d.err
		case c := <-t.checked.freed:
			if c.isSilent() {
				return c, true, nil
			}
			c.close()
		case <-ctx.Done():
			return nil, false, context.Cause(ctx)
		}
	}
}

func (t *transport) dialInTurn(to *url.URL, result chan<- dialed, left chan struct{}) {
	for {
		select {
		case t.dialTurns <- struct{}{}:
		case <-left:
			return
		}
		if t.ration.begin() {
			t.startDial(to, result, left)
			return
		}
		<-t.dialTurns
		select {
		case <-time.After(rationPause):
		case <-left:
			return
		}
		if c := t.checked.take(); c != nil { // It was freed just before the request began to wait.
			t.checked.put(c)
		}
	}
}

// startDial has a turn. The connection goes to the pool if its request has left.
func (t *transport) startDial(to *url.URL, result chan<- dialed, left chan struct{}) {
	dialing, cancel := context.WithTimeout(context.Background(), bucket.GiveUpAfter)
	t.dials.Store(left, cancel)
	endTurn := sync.OnceFunc(func() { <-t.dialTurns })
	overdue := time.AfterFunc(dialTurn, endTurn)
	go func() {
		defer cancel()
		defer t.dials.Delete(left)
		c, err := t.dialChecked(dialing, to)
		t.ration.end()
		overdue.Stop()
		endTurn()
		select {
		case result <- dialed{c, err}:
		case <-left:
			if err == nil && !c.isClosed.Load() {
				t.checked.put(c)
			}
		}
	}()
}

// cancelUnwantedDials ends those whose requests have left.
func (t *transport) cancelUnwantedDials() {
	for left, cancel := range t.dials.Range {
		select {
		case <-left.(chan struct{}):
			cancel.(context.CancelFunc)()
		default:
		}
	}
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

// dialChecked returns a connection that has passed its check. It is closed if the store takes no other request on it.
func (t *transport) dialChecked(ctx context.Context, to *url.URL) (*connection, error) {
	c, err := t.dial(ctx, to)
	if err != nil {
		return nil, err
	}
	checked := t.ration.timeCheck()
	err = t.check(ctx, c)
	checked()
	if err == nil && !c.isClosed.Load() && t.mayCloseUnannounced.Load() {
		// Only a second answer shows that the store takes more than one request.
		if err = t.check(ctx, c); err == nil && !c.isClosed.Load() {
			t.mayCloseUnannounced.Store(false)
		} else if errors.Is(err, errNoReply) {
			err = nil
		}
	}
	if ctx.Err() != nil {
		c.close()
		return nil, retry.ErrStalled
	}
	if err == nil {
		return c, nil
	}
	c.close()
	if errors.Is(err, bucket.ErrOtherStore) {
		return nil, retry.Final(err)
	}
	// Its status must not pass for the answer to the request.
	failure := errors.New("check a new connection: " + err.Error())
	if !isTransient(err) {
		return nil, retry.Final(failure)
	}
	return nil, failure
}

// checkConnection reads the store's identity on a connection that is in no pool yet.
func (d *Driver) checkConnection(ctx context.Context, c *connection) error {
	client := smithyhttp.ClientDoFunc(func(req *http.Request) (*http.Response, error) {
		resp, err := c.exchange(req, func(*connection) {})
		return checkedReply(req, resp, err)
	})
	return d.transport.identity.Load().Check(func(key string) ([]byte, error) {
		resp, err := d.direct.get(ctx, client, d.prefix+key, "", "")
		if err != nil {
			return nil, err
		}
		defer resp.Body.Close()
		if resp.Header.Get("Etag") == "" {
			return nil, unproven("ETag")
		}
		return io.ReadAll(io.LimitReader(resp.Body, maxResultBytes))
	})
}
