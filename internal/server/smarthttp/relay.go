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
	// A warm server is given up after relayTimeout, plus for a push the time that its
	// bytes need at relayBytesPerSecond. This server answers by itself once maxRelays
	// have failed, or they have taken relayTimeout together. Storage may be down for
	// all, and the client must hear that within 15 s: 2 s for its 401 challenge, this
	// timeout, and 8 s for a read of the index.
	relayTimeout        = 3 * time.Second
	relayBytesPerSecond = 1 << 20
	maxRelays           = 3
	// relayStallTime is how long a warm server that is running may say nothing.
	relayStallTime  = 30 * time.Second
	relayChunkBytes = 64 << 10
	// relaySlackBytes is room for what a request contains besides a pack.
	relaySlackBytes = 256 << 20
)

// relayedHeaders are the request's headers that matter to the warm server.
var relayedHeaders = []string{
	"Authorization", "Content-Type", "Content-Encoding", "Git-Protocol", "User-Agent", "X-Request-Id",
	pushIDHeader, repeatHeader,
}

// errGone means that a warm server gave no answer, and another should be asked.
var errGone = errors.New("the warm server is gone")

// relayOr has a warm server answer instead of this one, if this one is cold.
// The warm server confirms its replica and checks the token as for any request, so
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
	space := x.caller.Disk().NewSpace(x.caller.TempDir(), limit)
	defer space.Close()
	body := space.Spool()
	if err := x.spoolBody(body); errors.Is(err, scratch.ErrFull) && x.Kind() == "push" {
		c := x.firstCommands(body.Reader())
		space.Close()
		return x.refuseUnrelayed(c, err)
	} else if err != nil {
		return err
	}
	relay := x.relayRead
	if x.Kind() == "push" {
		if err := x.assignPushID(); err != nil {
			return err
		}
		relay = x.relayPush
	}
	var tried []cluster.Member
	for begun := time.Now(); ok && len(tried) < maxRelays && time.Since(begun) < relayTimeout; {
		if err := relay(peer, body); !errors.Is(err, errGone) {
			return err
		}
		tried = append(tried, peer)
		peer, ok = x.caller.Warmup().Relay(tried...)
	}
	x.r.Body = io.NopCloser(body.Reader())
	return answerHere()
}

// spoolBody reads the whole request. A long one takes its turn with other uploads.
func (x *exchange) spoolBody(kept *scratch.Spool) error {
	raw := x.rawBody()
	_, err := io.CopyN(kept, raw, maxLightPushBytes)
	if err == nil {
		err = x.inLane(x.Lanes.Upload, func() error {
			_, err := io.Copy(kept, raw)
			return err
		})
	}
	if errors.Is(err, scratch.ErrLimit) {
		return &access.Denial{Status: http.StatusRequestEntityTooLarge, Reason: "the request is too large"}
	} else if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("keep the request: %w", err)
	}
	return nil
}

// relayRead passes on a successful answer. This server gives its own refusals.
func (x *exchange) relayRead(peer cluster.Member, body *scratch.Spool) error {
	ctx, cancel := context.WithCancel(x.ctx)
	defer cancel()
	stopWatching, timeout := x.caller.Warmup().Watch(peer, cancel), time.AfterFunc(relayTimeout, cancel)
	answer, err := x.ask(ctx, peer, body)
	defer stopWatching()
	timeout.Stop()
	if err != nil {
		return errGone
	}
	defer answer.Close()
	buffered := relayBuffer{allBlocks: &x.bufferBlocks, account: x.caller.Disk()}
	defer buffered.close()
	err = buffered.fill(answer, x.caller.TempDir())
	stopWatching()
	cutShort := !buffered.whole && ctx.Err() != nil
	if err != nil || cutShort {
		return errGone
	}
	if err := buffered.send(x.w); err != nil || buffered.whole {
		return err
	}
	x.w.Flush()
	for buffer := make([]byte, relayChunkBytes); ; x.w.Flush() {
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
		answer.body = response.Body
		if response.StatusCode == http.StatusOK {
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
