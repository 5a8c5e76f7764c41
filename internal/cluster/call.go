package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// Small calls to a peer share one connection (shared.go). A stream or a large call has one
// to itself (stream.go), so that a pack on its way never holds up a commit behind it.

const (
	// maxSharedBytes is the longest body of a small call.
	maxSharedBytes = 256 << 10
	maxAttempts    = 3
	// A connection with no call is closed after maxIdleTime.
	maxIdleTime = 45 * time.Second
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

// A staleError says only that a connection is of no more use, as when it is to the peer's last run. A new one may do.
type staleError struct{ error }

// A request is a call, or the start of a stream.
type request struct {
	to   Member
	kind frameKind
	name string
	body []byte
	// brief is for pings that may go to every peer, which would otherwise leave a connection open to each.
	brief bool
}

// Call runs the handler that a peer registered with Handle under a name, and
// returns its answer. The handler may run more than once. A peer that refuses or
// breaks the connection is suspected; to suspect a slow one is up to the caller.
func (c *Cluster) Call(ctx context.Context, member Member, name string, body []byte) ([]byte, error) {
	return c.call(ctx, request{to: member, kind: frameCall, name: name, body: body})
}

var errLongAnswer = fmt.Errorf("answer exceeds %d bytes", maxBodyBytes)

type aloneKey struct{}

// Alone returns a context whose Calls each have a connection to themselves. The handler can then see
// in its socket that the caller has left, even if it has just woken from a pause and read nothing more.
func Alone(ctx context.Context) context.Context { return context.WithValue(ctx, aloneKey{}, true) }

func (c *Cluster) call(ctx context.Context, r request) ([]byte, error) {
	if len(r.body) <= maxSharedBytes && ctx.Value(aloneKey{}) == nil && (!r.brief || c.sharesConnection(r.to)) {
		return attempt(ctx, c, r, c.callShared)
	}
	s, err := attempt(ctx, c, r, c.startStream)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	answer, err := io.ReadAll(io.LimitReader(s, maxBodyBytes+1))
	if len(answer) > maxBodyBytes {
		return nil, errLongAnswer
	}
	return answer, err
}

// Stream starts the handler that a peer registered with HandleStream, and
// returns once the peer has accepted the call. Reading gives only authenticated
// bytes, and then io.EOF if the handler succeeded, a *RemoteError if it failed,
// or ErrUnreachable. Closing the stream or ending ctx closes its socket, which cancels the handler.
func (c *Cluster) Stream(ctx context.Context, member Member, name string, body []byte) (io.ReadCloser, error) {
	s, err := attempt(ctx, c, request{to: member, kind: frameStream, name: name, body: body}, c.startStream)
	if err != nil {
		return nil, err
	}
	return s, nil
}

// attempt sends a request until it gets the start of an answer, or fails on a connection that was new.
func attempt[T any](ctx context.Context, c *Cluster, r request, send func(context.Context, request) (T, error)) (none T, err error) {
	if len(r.body) > maxBodyBytes {
		return none, fmt.Errorf("call %s: body exceeds %d bytes", r.name, maxBodyBytes)
	}
	for attempts := 0; attempts < maxAttempts && ctx.Err() == nil; attempts++ {
		var answer T
		sent := time.Now()
		answer, err = send(ctx, r)
		if _, failed := errors.AsType[*RemoteError](err); failed || err == nil {
			c.roster.answered(r.to.Name, sent)
			return answer, err
		}
		if _, stale := errors.AsType[staleError](err); !stale {
			break
		}
	}
	return none, c.failed(ctx, r.to, err)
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
