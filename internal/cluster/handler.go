package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
)

const maxErrorBytes = 4 << 10

var (
	errChallenged = errors.New("this server has changed its key")
	errStopping   = errors.New("this server is stopping")
)

// A route is a handler, and the kind of frame that starts it. It returns the end of its answer.
type route struct {
	kind   frameKind
	handle func(ctx context.Context, from Member, body []byte, w answerWriter) ([]byte, error)
}

// Handle registers the handler for Calls to a name, such as "commit". The
// handler may keep body. Its error reaches the caller as a *RemoteError.
func (c *Cluster) Handle(name string, handler func(ctx context.Context, from Member, body []byte) ([]byte, error)) {
	c.routes.Store(name, route{frameCall, func(ctx context.Context, from Member, body []byte, _ answerWriter) ([]byte, error) {
		return handler(ctx, from, body)
	}})
}

// HandleStream registers the handler for Streams from a name. Each Write to w
// is sent at once, and blocks while the peer is not reading.
func (c *Cluster) HandleStream(name string, handler func(ctx context.Context, from Member, body []byte, w io.Writer) error) {
	c.routes.Store(name, route{frameStream, func(ctx context.Context, from Member, body []byte, w answerWriter) ([]byte, error) {
		// An empty frame tells the caller that its peer is there.
		if err := w.send(frameMore, nil); err != nil {
			return nil, err
		}
		return nil, handler(ctx, from, body, w)
	}})
}

// serve runs the calls that come on a wire until it breaks, and then waits for them.
func (c *Cluster) serve(ctx context.Context, from Member, w *wire) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(cost.With(context.WithoutCancel(ctx), cost.Free{}))
	defer cancel()
	defer w.close() // First, or a handler that is cut short could answer as if it had ended.
	defer context.AfterFunc(c.answering, w.close)()
	var cancels sync.Map // of context.CancelFunc, by the call's number
	for {
		f, err := w.next()
		switch {
		case err != nil:
			return err
		case f.kind > frameCancel:
			return f.malformed()
		case f.kind == frameCancel:
			if cancel, ok := cancels.Load(f.call); ok {
				cancel.(context.CancelFunc)()
			}
			continue
		}
		r := request{kind: f.kind}
		if r.name, err = w.name(); err == nil {
			r.body, err = w.take(f.size)
		}
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(ctx)
		cancels.Store(f.call, cancel)
		handlers.Go(func() {
			defer cancel()
			defer cancels.Delete(f.call)
			c.answer(ctx, from, r, answerWriter{w, f.call})
		})
	}
}

// answer leaves its failures to the wire's reader, which meets them too.
func (c *Cluster) answer(ctx context.Context, from Member, r request, w answerWriter) {
	guard.GrowStack()
	var err error
	if !c.isCurrent(w.wire) {
		err = errChallenged
	} else if r.name != pingCall {
		if err = c.underWay.begin(); err == nil {
			defer c.underWay.end()
			err = c.beforeCall(ctx)
		}
	}
	if err == nil {
		// What a handler that broke off has done is unknown, so it gives no answer.
		err = guard.Run(func() error {
			w.end(c.dispatch(ctx, from, r, w))
			return nil
		})
	}
	if err != nil {
		_ = w.send(frameRefused, []byte(err.Error()))
	}
}

func (c *Cluster) dispatch(ctx context.Context, from Member, r request, w answerWriter) ([]byte, error) {
	found, _ := c.routes.Load(r.name)
	route, ok := found.(route)
	if !ok || route.kind != r.kind {
		return nil, fmt.Errorf("no handler for %s", r.name)
	}
	payload, err := route.handle(ctx, from, r.body, w)
	if len(payload) > maxBodyBytes {
		return nil, errLongAnswer
	}
	return payload, err
}

// An answerWriter sends the frames of one call's answer.
type answerWriter struct {
	wire *wire
	call uint32
}

func (w answerWriter) Write(p []byte) (written int, _ error) {
	for piece := range slices.Chunk(p, maxPieceBytes) {
		if err := w.send(frameMore, piece); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

func (w answerWriter) end(payload []byte, failure error) {
	kind := frameLast
	if failure != nil {
		kind, payload = frameFailed, []byte(failure.Error())
		payload = payload[:min(len(payload), maxErrorBytes)]
	}
	last := max(len(payload)-maxPieceBytes, 0)
	if _, err := w.Write(payload[:last]); err == nil {
		_ = w.send(kind, payload[last:])
	}
}

func (w answerWriter) send(kind frameKind, payload []byte) error {
	w.wire.queue(kind, w.call, "", payload)
	return w.wire.flush()
}

// underWay counts the handlers that are running, but for those of pings.
type underWay struct {
	mu    sync.Mutex
	count int
	// none is nil until no more may begin.
	none chan struct{}
}

func (u *underWay) begin() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.none != nil {
		return errStopping
	}
	u.count++
	return nil
}

func (u *underWay) end() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.count--
	if u.count == 0 && u.none != nil {
		close(u.none)
	}
}

// FinishCalls takes no more calls from peers, and returns once those under way are answered, or ctx has ended.
func (c *Cluster) FinishCalls(ctx context.Context) error {
	u := &c.underWay
	u.mu.Lock()
	if u.none == nil {
		u.none = make(chan struct{})
		if u.count == 0 {
			close(u.none)
		}
	}
	u.mu.Unlock()
	select {
	case <-u.none:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// CutCalls closes the connections that peers have made, which an [http.Server] no longer knows of.
func (c *Cluster) CutCalls() { c.stopAnswering() }
