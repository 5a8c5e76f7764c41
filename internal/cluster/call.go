package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"time"
)

// PathPrefix is where Handler must be mounted.
const PathPrefix = "/peer/"

const (
	nameHeader  = "Kedge-Peer-Name"
	urlHeader   = "Kedge-Peer-Url"
	nonceHeader = "Kedge-Peer-Nonce" // the caller's nonce, or the callee's salt
	proofHeader = "Kedge-Peer-Proof"
	// tagsHeader has the tags of the caller's password and the callee's, and the call's number.
	tagsHeader = "Kedge-Peer-Tags"
)

// With these a callee refuses a call that may succeed if it is made anew.
const (
	statusUnproved = http.StatusPreconditionFailed
	statusReplayed = http.StatusConflict

	maxCallAttempts = 3
)

// ErrUnreachable means that a peer gave no answer that can be trusted, in time
// or at all. It may have acted on the call all the same. A call whose context
// was canceled, rather than timed out, does not fail with it.
var ErrUnreachable = errors.New("peer is unreachable")

// A RemoteError is a peer's answer that its handler failed.
type RemoteError struct {
	Member  Member
	Message string
}

func (e *RemoteError) Error() string { return "peer " + e.Member.Name + ": " + e.Message }

// Call runs the handler that a peer registered with Handle under a name, and
// returns its answer. The handler may run more than once. A peer that refuses or
// breaks the connection is suspected; to suspect a slow one is up to the caller.
func (c *Cluster) Call(ctx context.Context, member Member, name string, body []byte) ([]byte, error) {
	return c.call(ctx, member, name, body, keepConnection)
}

// A connectionUse says what becomes of a connection after a call.
type connectionUse bool

const (
	keepConnection connectionUse = false
	// closeConnection is for pings that may go to every peer, which would otherwise leave
	// a connection open to each.
	closeConnection connectionUse = true
)

func (c *Cluster) call(ctx context.Context, member Member, name string, body []byte, use connectionUse) ([]byte, error) {
	a, err := c.send(ctx, member, name, body, use)
	if err != nil {
		return nil, err
	}
	defer a.Close()
	if err := a.next(maxBodyBytes); err != nil {
		return nil, err
	}
	if !a.ended {
		return nil, fmt.Errorf("call %s: the handler is for streams", name)
	}
	return a.unread, nil
}

// Stream starts the handler that a peer registered with HandleStream, and
// returns once the peer has accepted the call. Reading gives only authenticated
// bytes, and then io.EOF if the handler succeeded, a *RemoteError if it failed,
// or ErrUnreachable. Closing the stream or ending ctx cancels the handler.
func (c *Cluster) Stream(ctx context.Context, member Member, name string, body []byte) (io.ReadCloser, error) {
	a, err := c.send(ctx, member, name, body, keepConnection)
	if err != nil {
		return nil, err
	}
	a.buffer = takeFrameBuffer()
	if err := a.next(maxStreamFrameBytes); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

func urlPath(name string) string { return path.Join(PathPrefix, name) }

func (c *Cluster) send(ctx context.Context, member Member, name string, body []byte, use connectionUse) (*answer, error) {
	if len(body) > maxBodyBytes {
		return nil, fmt.Errorf("call %s: body exceeds %d bytes", name, maxBodyBytes)
	}
	for attempt := 1; ; attempt++ {
		own := c.directory.password.Load()
		request, callKey, err := c.newRequest(ctx, member, name, body)
		if err != nil {
			return nil, c.failed(ctx, member, err)
		}
		request.Close = use == closeConnection
		sent := time.Now()
		response, err := c.transport.RoundTrip(request)
		if err != nil {
			return nil, c.failed(ctx, member, err)
		}
		if response.StatusCode == http.StatusOK {
			seal := answerSeal(callKey, response.Header.Get(nonceHeader))
			return &answer{ctx: ctx, cluster: c, member: member, own: own, sent: sent, body: response.Body, seal: seal}, nil
		}
		_ = response.Body.Close()
		switch status := response.StatusCode; {
		case status == statusUnproved && attempt < maxCallAttempts:
			err = errors.Join(c.readPassword(ctx, member.Name), c.restoreEntry(ctx))
		case status == statusUnproved:
			err = errUnproved
			c.warnUnproved.Do(func() {
				c.log.Warn("a server is not taken for a peer", "server", member.Name, "url", member.URL, "error", err)
			})
		case status != statusReplayed || attempt >= maxCallAttempts:
			err = fmt.Errorf("HTTP %s", response.Status)
		}
		if err != nil {
			return nil, c.failed(ctx, member, err)
		}
	}
}

func (c *Cluster) newRequest(ctx context.Context, to Member, name string, body []byte) (*http.Request, []byte, error) {
	callee, err := c.passwordOf(ctx, to.Name)
	if err != nil {
		return nil, nil, err
	}
	own := c.directory.password.Load()
	e := envelope{
		method:    http.MethodPost,
		target:    urlPath(name),
		from:      c.self,
		to:        to.Name,
		nonce:     rand.Text(),
		fromTag:   own.tag,
		toTag:     callee.tag,
		number:    c.calls.Add(1),
		bodyBytes: int64(len(body)) + frameOverheadBytes,
	}
	proof, callKey := e.sign(c.peerKeys[0])
	callKey = bindKey(callKey, own, callee)
	sealed := requestSeal(callKey).appendFrame(nil, frameLast, body)
	request, err := http.NewRequestWithContext(ctx, e.method, to.URL+e.target, bytes.NewReader(sealed))
	if err != nil {
		return nil, nil, err
	}
	request.Header = http.Header{
		nameHeader:  {url.PathEscape(e.from.Name)},
		urlHeader:   {e.from.URL},
		nonceHeader: {e.nonce},
		tagsHeader:  {e.fromTag + " " + e.toTag + " " + strconv.FormatUint(e.number, 10)},
		proofHeader: {hex.EncodeToString(proof)},
		// This is not sent. It lets net/http try again when a pooled connection
		// turns out to be closed, which says nothing about the peer.
		"Idempotency-Key": nil,
	}
	return request, callKey, nil
}

// failed explains why a peer gave no answer, and suspects it unless it was the
// caller who gave up.
func (c *Cluster) failed(ctx context.Context, member Member, err error) error {
	switch {
	case errors.Is(ctx.Err(), context.Canceled):
		return fmt.Errorf("peer %s: %w", member.Name, ctx.Err())
	case ctx.Err() != nil:
		err = ctx.Err()
	default:
		c.Suspect(member)
	}
	return fmt.Errorf("%w: %s: %w", ErrUnreachable, member.Name, err)
}
