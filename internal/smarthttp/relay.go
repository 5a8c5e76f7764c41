package smarthttp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"kedge.dev/kedge/internal/cluster"
)

const (
	// maxRelayedFetchBytes is the largest fetch request that is relayed. It is
	// kept, so that it can be answered here after all.
	maxRelayedFetchBytes = 1 << 20
	// A warm server has relayPatience to begin its answer, and relayStallTime
	// for each part after that.
	relayPatience    = 3 * time.Second
	relayStallTime   = 30 * time.Second
	relayBufferBytes = 64 << 10
)

// relayedHeaders are the request's headers that matter to the warm server.
var relayedHeaders = []string{"Authorization", "Content-Type", "Content-Encoding", "Git-Protocol", "User-Agent", "X-Request-Id"}

// relay has a warm server answer in the place of this cold one, and reports
// whether the request has been dealt with. The warm server confirms its copy and
// checks the token like any other, so relaying changes no promise.
func (x *exchange) relay() (bool, error) {
	if cluster.Relayed(x.r) {
		return false, nil
	}
	peer, ok := x.caller.Relay()
	if !ok {
		return false, nil
	}
	if x.Kind() == "push" {
		return x.relayPush(peer)
	}
	raw := x.rawBody()
	body, err := io.ReadAll(io.LimitReader(raw, maxRelayedFetchBytes+1))
	if err != nil {
		return true, badRequest("cannot read the request: %v", err)
	}
	if len(body) <= maxRelayedFetchBytes {
		r := x.newRelay(peer)
		defer r.close()
		r.expect(relayPatience)
		if err := r.run(bytes.NewReader(body)); err == nil || x.w.begun {
			return true, err
		}
	}
	x.r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), raw))
	return false, nil
}

// relayPush sends nothing until the warm server has asked for the body. Up to
// then the push can still be handled here. After that it cannot, because the warm
// server may have begun to commit.
//
// That server proposes nothing until the body has ended, and it is not told of
// the end before our headers have left, just as if the push were handled here.
func (x *exchange) relayPush(peer cluster.Member) (bool, error) {
	r := x.newRelay(peer)
	defer r.close()
	r.expect(relayPatience)
	body := &lentBody{relay: r, raw: x.rawBody()}
	body.raw.atEnd = x.w.flush
	response, err := r.send(body)
	if touched := body.takeBack(); !touched {
		if err == nil {
			response.Body.Close()
		}
		return false, nil
	}
	if err != nil {
		return true, err
	}
	return true, r.copyBack(response)
}

// A lentBody is a push's body in the hands of a transport, which reads it on a
// goroutine of its own and may still be doing so when it returns.
type lentBody struct {
	relay *relay
	raw   *requestBody

	mu             sync.Mutex
	touched, taken bool
}

func (b *lentBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.taken {
		return 0, io.ErrClosedPipe
	}
	b.touched = true
	b.relay.watchdog.Stop() // A slow client is not the warm server's fault.
	n, err := b.raw.Read(p)
	if err == nil {
		b.relay.expect(stallTime + relayStallTime) // It may have to wait in a lane.
	} else {
		b.relay.expect(relayStallTime)
	}
	return n, err
}

func (b *lentBody) takeBack() (touched bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.taken = true
	return b.touched
}

// A relay is one request to a warm server, which is cut off if it falls silent.
type relay struct {
	*exchange
	peer     cluster.Member
	ctx      context.Context
	cancel   context.CancelFunc
	watchdog *time.Timer
}

func (x *exchange) newRelay(peer cluster.Member) *relay {
	r := &relay{exchange: x, peer: peer}
	r.ctx, r.cancel = context.WithCancel(x.ctx)
	r.watchdog = time.AfterFunc(relayStallTime, func() {
		x.Peers.Suspect(peer)
		r.cancel()
	})
	return r
}

func (r *relay) expect(within time.Duration) { r.watchdog.Reset(within) }

func (r *relay) close() {
	r.watchdog.Stop()
	r.cancel()
}

func (r *relay) run(body io.Reader) error {
	response, err := r.send(body)
	if err != nil {
		return err
	}
	return r.copyBack(response)
}

func (r *relay) send(body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(r.ctx, r.r.Method, r.peer.URL+r.r.URL.RequestURI(), body)
	if err != nil {
		return nil, err
	}
	for _, name := range relayedHeaders {
		if value := r.r.Header.Get(name); value != "" {
			request.Header.Set(name, value)
		}
	}
	if r.Kind() == "push" {
		request.Header.Set("Expect", "100-continue")
	}
	response, err := r.Peers.Forward(r.peer).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("relay to %s: %w", r.peer.Name, err)
	}
	return response, nil
}

// copyBack passes on a successful answer. This server gives its own refusals.
func (r *relay) copyBack(response *http.Response) error {
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("relay to %s: %s", r.peer.Name, response.Status)
	}
	buffer := make([]byte, relayBufferBytes)
	for {
		r.expect(relayStallTime)
		n, err := response.Body.Read(buffer)
		r.watchdog.Stop()
		if n > 0 {
			if _, err := r.w.Write(buffer[:n]); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("relay to %s: %w", r.peer.Name, err)
		}
		r.w.Flush()
	}
}
