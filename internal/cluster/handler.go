package cluster

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"

	"kedge.dev/kedge/internal/base/cost"
)

const (
	// maxStreamFrameBytes bounds what the reader of a stream must buffer before
	// it can authenticate anything.
	maxStreamFrameBytes = 256 << 10

	maxErrorBytes = 4 << 10
)

// A route answers an authenticated call, and returns the last frame's payload.
type route func(ctx context.Context, from Member, body []byte, w *frameWriter) ([]byte, error)

// Handle registers the handler for Calls to a name, such as "commit". The
// handler may keep body. Its error reaches the caller as a *RemoteError.
func (c *Cluster) Handle(name string, handler func(ctx context.Context, from Member, body []byte) ([]byte, error)) {
	c.routes.Store(urlPath(name), route(func(ctx context.Context, from Member, body []byte, _ *frameWriter) ([]byte, error) {
		return handler(ctx, from, body)
	}))
}

// HandleStream registers the handler for Streams from a name. Each Write to w
// is sent at once, and blocks while the peer is not reading.
func (c *Cluster) HandleStream(name string, handler func(ctx context.Context, from Member, body []byte, w io.Writer) error) {
	c.routes.Store(urlPath(name), route(func(ctx context.Context, from Member, body []byte, w *frameWriter) ([]byte, error) {
		// An empty frame tells the caller that its peer is there.
		if err := w.send(frameMore, nil); err != nil {
			return nil, err
		}
		return nil, handler(ctx, from, body, w)
	}))
}

// Handler serves the peers' calls. It must be mounted at PathPrefix, with the
// prefix left in the path, on a server that drops stalled clients.
func (c *Cluster) Handler() http.Handler { return http.HandlerFunc(c.serve) }

func (c *Cluster) serve(w http.ResponseWriter, r *http.Request) {
	e, callKey, ok := c.authenticate(r)
	if !ok {
		w.Header().Set("Connection", "close") // rather than read a stranger's body
		http.Error(w, "this path is for the servers of this cluster", http.StatusForbidden)
		return
	}
	// A first call waits for the bucket, and a new committer gets hundreds at once. If each held
	// a processor meanwhile, the last would take it for stopped, and turn to a rival.
	cost.Of(r.Context()).Pause()
	callKey, err := c.admit(r.Context(), e, callKey)
	if err != nil {
		refuse(w, err)
		return
	}
	if c.onCall != nil {
		c.onCall(r.Context())
	}
	_, body, err := requestSeal(callKey).readFrame(r.Body, nil, r.ContentLength)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}

	salt := rand.Text()
	w.Header().Set(nonceHeader, salt)
	w.Header().Set("Content-Type", "application/octet-stream")
	frames := &frameWriter{w: w, control: http.NewResponseController(w), seal: answerSeal(callKey, salt)}
	kind := frameLast
	payload, err := c.dispatch(r, e.from, body, frames)
	if err != nil {
		kind, payload = frameFailed, []byte(err.Error())
		payload = payload[:min(len(payload), maxErrorBytes)]
	}
	if err := frames.send(kind, payload); err != nil {
		c.log.Debug("cannot answer peer", "peer", e.from.Name, "error", err)
	}
}

// refuse answers a call that has the cluster's secret, and is not admitted.
func refuse(w http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	if errors.Is(err, errUnproved) {
		status = statusUnproved
	} else if errors.Is(err, errReplayed) {
		status = statusReplayed
	}
	w.Header().Set("Connection", "close")
	http.Error(w, http.StatusText(status), status)
}

// authenticate checks a request's headers against each of the keys.
func (c *Cluster) authenticate(r *http.Request) (e envelope, callKey []byte, ok bool) {
	name, nameErr := url.PathUnescape(r.Header.Get(nameHeader))
	claimed, proofErr := hex.DecodeString(r.Header.Get(proofHeader))
	if nameErr != nil || proofErr != nil || r.ContentLength > maxBodyBytes+frameOverheadBytes {
		return envelope{}, nil, false
	}
	e = envelope{
		method:    r.Method,
		target:    r.URL.RequestURI(),
		from:      Member{Name: name, URL: r.Header.Get(urlHeader)},
		to:        c.self.Name,
		nonce:     r.Header.Get(nonceHeader),
		bodyBytes: r.ContentLength,
	}
	if _, err := fmt.Sscan(r.Header.Get(tagsHeader), &e.fromTag, &e.toTag, &e.number); err != nil {
		return envelope{}, nil, false
	}
	for _, key := range c.peerKeys {
		if proof, callKey := e.sign(key); hmac.Equal(proof, claimed) {
			return e, callKey, true
		}
	}
	return envelope{}, nil, false
}

func (c *Cluster) dispatch(r *http.Request, from Member, body []byte, w *frameWriter) ([]byte, error) {
	found, _ := c.routes.Load(r.URL.Path)
	handle, ok := found.(route)
	if !ok {
		return nil, fmt.Errorf("no handler for %s", r.URL.Path)
	}
	payload, err := handle(r.Context(), from, body, w)
	if len(payload) > maxBodyBytes {
		return nil, fmt.Errorf("answer exceeds %d bytes", maxBodyBytes)
	}
	return payload, err
}

// A frameWriter sends the frames of an answer.
type frameWriter struct {
	w       http.ResponseWriter
	control *http.ResponseController
	seal    *seal
}

// frameBuffers has *[]byte of up to a stream's frame. A fast log's blocks would otherwise be allocated three times on their way.
var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

func takeFrameBuffer() []byte { return (*frameBuffers.Get().(*[]byte))[:0] }

func freeFrameBuffer(buffer []byte) {
	if cap(buffer) > 0 && cap(buffer) <= 2*maxStreamFrameBytes {
		frameBuffers.Put(&buffer)
	}
}

func (f *frameWriter) Write(p []byte) (int, error) {
	written := 0
	for chunk := range slices.Chunk(p, maxStreamFrameBytes) {
		if err := f.send(frameMore, chunk); err != nil {
			return written, err
		}
		written += len(chunk)
	}
	return written, nil
}

func (f *frameWriter) send(kind frameKind, payload []byte) error {
	frame := f.seal.appendFrame(takeFrameBuffer(), kind, payload)
	defer freeFrameBuffer(frame)
	if kind != frameMore && f.seal.frames == 1 {
		f.w.Header().Set("Content-Length", strconv.Itoa(len(frame)))
	}
	if _, err := f.w.Write(frame); err != nil || kind != frameMore {
		return err
	}
	return f.control.Flush()
}
