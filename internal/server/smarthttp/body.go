package smarthttp

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/repo/access"
)

// An answer is the response to one request. Its headers are sent with its first
// byte, so until then it can still become an error.
type answer struct {
	http.ResponseWriter
	control *http.ResponseController
	route   Route
	begun   bool
	// preamble goes before the first byte.
	preamble []byte
}

func newAnswer(w http.ResponseWriter, route Route) *answer {
	return &answer{ResponseWriter: w, control: http.NewResponseController(w), route: route}
}

// nameService starts a listing with the line that protocol v0 requires. All that v1 adds is a line that says so.
func (a *answer) nameService(version int) {
	a.preamble = append(pktline.Appendf(nil, "# service=%s\n", a.route.service), pktline.Flush...)
	if version == 1 {
		a.preamble = pktline.Append(a.preamble, "version 1\n")
	}
}

func (a *answer) begin() {
	if a.begun {
		return
	}
	a.begun = true
	kind := "-result"
	if a.route.listing {
		kind = "-advertisement"
	}
	a.Header().Set("Content-Type", "application/x-"+a.route.service+kind)
	a.Header().Set("Cache-Control", "no-store")
	a.Header().Set("X-Accel-Buffering", "no")
	_, _ = a.Write(a.preamble) // The next write will fail too.
}

func (a *answer) Write(p []byte) (int, error) {
	a.begin()
	return a.ResponseWriter.Write(p)
}

// Flush sends what has been written, and the headers in any case.
func (a *answer) Flush() { _ = a.flush() }

func (a *answer) flush() error {
	a.begin()
	return a.control.Flush()
}

func (a *answer) sendError(message string) { _, _ = a.Write(pktline.AppendError(nil, message)) }

// A requestBody is a request's bytes as they are on the wire.
type requestBody struct {
	source io.Reader
	// atEnd, if set, runs before the reader is told that the body has ended.
	atEnd func() error
	err   error
}

func (x *exchange) rawBody() *requestBody {
	return &requestBody{source: x.r.Body}
}

func (b *requestBody) Read(p []byte) (n int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	n, b.err = b.source.Read(p)
	if errors.Is(b.err, io.EOF) && b.atEnd != nil {
		if err := b.atEnd(); err != nil {
			b.err = err
			return 0, err
		}
	}
	return n, b.err
}

func badRequest(format string, args ...any) error {
	return &access.Denial{Cause: access.Malformed, Reason: fmt.Sprintf(format, args...)}
}
