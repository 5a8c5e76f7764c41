package smarthttp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/admit"
)

const (
	// A warm server is given up after relayPatience, and for a push the time that its
	// bytes need at relayBytesPerSecond. This server answers by itself once maxRelays
	// have failed, or they have taken relayPatience together. Storage may be out for
	// all, and the client must hear that within 15 s: after 2 s for its challenge, this,
	// and 8 s for a read of the index.
	relayPatience       = 3 * time.Second
	relayBytesPerSecond = 1 << 20
	maxRelays           = 3
	// relayStallTime is how long a warm server that is running may say nothing.
	relayStallTime   = 30 * time.Second
	relayBufferBytes = 64 << 10
	// relaySlackBytes is room for what a request holds besides a pack.
	relaySlackBytes = 256 << 20
)

// relayedHeaders are the request's headers that matter to the warm server.
var relayedHeaders = []string{
	"Authorization", "Content-Type", "Content-Encoding", "Git-Protocol", "User-Agent", "X-Request-Id",
	pushIDHeader, repeatHeader,
}

// errGone means that a warm server gave no answer, and another should be asked.
var errGone = errors.New("the warm server is gone")

// relayOr has a warm server answer in the place of this one, if this one is cold.
// The warm server confirms its copy and checks the token like any other, so
// relaying changes no promise. The request is kept, so that if that server dies
// or is paused it can go to another, or in the end to answerHere.
func (x *exchange) relayOr(answerHere func() error) error {
	if cluster.Relayed(x.r) {
		return answerHere()
	}
	peer, ok := x.caller.Warmup().Relay()
	if !ok {
		return answerHere()
	}
	limit := int64(relaySlackBytes)
	if x.Kind() == "push" {
		limit += x.Limits.PackBytes
	}
	space := scratch.NewSpace(x.caller.TempDir(), limit)
	defer space.Close()
	body, err := x.keepBody(space)
	if err != nil {
		return err
	}
	relay := x.relayRead
	if x.Kind() == "push" {
		if err := x.namePush(); err != nil {
			return err
		}
		relay = x.relayPush
	}
	var tried []cluster.Member
	for begun := time.Now(); ok && len(tried) < maxRelays && time.Since(begun) < relayPatience; {
		if err := relay(peer, body); !errors.Is(err, errGone) {
			return err
		}
		tried = append(tried, peer)
		peer, ok = x.caller.Warmup().Relay(tried...)
	}
	x.r.Body = io.NopCloser(body.Reader())
	return answerHere()
}

// keepBody reads the whole request. A long one takes its turn with other uploads.
func (x *exchange) keepBody(space *scratch.Space) (*scratch.Spool, error) {
	raw, kept := x.rawBody(), space.Spool()
	_, err := io.CopyN(kept, raw, maxLightPushBytes)
	if err == nil {
		err = x.inLane(x.Lanes.Upload, func() error {
			_, err := io.Copy(kept, raw)
			return err
		})
	}
	if errors.Is(err, scratch.ErrLimit) {
		return nil, &access.Denial{Status: http.StatusRequestEntityTooLarge, Reason: "the request is too large"}
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("keep the request: %w", err)
	}
	return kept, nil
}

// relayRead passes on a successful answer. This server gives its own refusals.
func (x *exchange) relayRead(peer cluster.Member, body *scratch.Spool) error {
	ctx, cancel := context.WithCancel(x.ctx)
	defer cancel()
	stopWatching, patience := x.caller.Warmup().Watch(peer, cancel), time.AfterFunc(relayPatience, cancel)
	answer, err := x.ask(ctx, peer, body)
	defer stopWatching()
	if patience.Stop(); err != nil {
		return errGone
	}
	defer answer.Close()
	held := heldAnswer{allBlocks: &x.heldBlocks}
	defer held.close()
	err = held.take(answer, x.caller.TempDir())
	if stopWatching(); err != nil || !held.whole && ctx.Err() != nil {
		return errGone
	}
	if err := held.send(x.w); err != nil || held.whole {
		return err
	}
	x.w.Flush()
	for buffer := make([]byte, relayBufferBytes); ; x.w.Flush() {
		n, err := answer.Read(buffer)
		if n > 0 {
			if _, err := x.w.Write(buffer[:n]); err != nil {
				return err
			}
		}
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("relay to %s: %w", peer.Name, err)
		}
	}
}

// ask sends the request to a peer, and returns the body of a successful answer.
func (x *exchange) ask(ctx context.Context, peer cluster.Member, body *scratch.Spool) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	answer := &relayedAnswer{cancel: cancel, stall: time.AfterFunc(admit.StallTime+relayStallTime, cancel)}
	request, err := http.NewRequestWithContext(ctx, x.r.Method, peer.URL+x.r.URL.RequestURI(), http.NoBody)
	if err != nil {
		return nil, errors.Join(err, answer.Close())
	}
	if body.Len() > 0 {
		request.Body, request.ContentLength = io.NopCloser(body.Reader()), body.Len()
	}
	for _, name := range relayedHeaders {
		if value := x.r.Header.Get(name); value != "" {
			request.Header.Set(name, value)
		}
	}
	response, err := x.Peers.Forward(peer).RoundTrip(request)
	if err == nil {
		if answer.body = response.Body; response.StatusCode == http.StatusOK {
			return answer, nil
		}
		err = errors.New(response.Status)
	}
	return nil, errors.Join(fmt.Errorf("relay to %s: %w", peer.Name, err), answer.Close())
}

// A relayedAnswer is a warm server's answer, which is cut off if it stalls.
type relayedAnswer struct {
	body   io.ReadCloser
	stall  *time.Timer
	cancel context.CancelFunc
}

func (a *relayedAnswer) Read(p []byte) (int, error) {
	a.stall.Reset(relayStallTime)
	defer a.stall.Stop() // A slow client is not the warm server's fault.
	return a.body.Read(p)
}

func (a *relayedAnswer) Close() (err error) {
	if a.body != nil {
		err = a.body.Close()
	}
	a.stall.Stop()
	a.cancel()
	return err
}
