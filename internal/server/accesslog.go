package server

import (
	"cmp"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/server/console"
	"kedge.dev/kedge/internal/server/flow"
)

// maxLoggedBytes bounds each text that a client chooses.
const maxLoggedBytes = 512

// logAccess writes a line for each request but those of peers, even one that flow control turns away.
// It leaves out the query, and all of a token but whose it is.
func (s *server) logAccess(next http.Handler) http.Handler {
	clip := func(text string) string { return text[:min(len(text), maxLoggedBytes)] }
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isPeersPath(r.URL.Path) {
			next.ServeHTTP(w, r)
			return
		}
		conn := flow.ConnOf(r.Context())
		ctx, timeline := phase.Start(r.Context(), time.Duration(conn.Queued.Swap(0)))
		r = r.WithContext(ctx) // A copy, since package http looks at the type of its own request's body.
		grant, err := s.Keys.Verify(cmp.Or(auth.FromRequest(r), console.TokenOf(r)))
		if err != nil {
			grant = new(auth.Grant)
		}
		in, out := &countedBody{ReadCloser: r.Body}, &countedAnswer{ResponseWriter: w}
		if r.Body != http.NoBody {
			r.Body = in
		}
		recorder, answered := &statusRecorder{ResponseWriter: out}, false
		defer func() {
			line := append(make([]slog.Attr, 0, 24),
				slog.String("id", w.Header().Get(requestIDHeader)), slog.String("from", r.RemoteAddr),
				slog.String("forwarded_for", clip(r.Header.Get("X-Forwarded-For"))),
				slog.String("method", clip(r.Method)), slog.String("path", clip(r.URL.Path)),
				slog.Int("status", cmp.Or(recorder.status, http.StatusOK)), slog.Bool("aborted", !answered),
				slog.Int64("bytes_in", in.bytes.Load()), slog.Int64("bytes_out", out.bytes.Load()+conn.Spliced.Swap(0)),
				slog.String("subject", grant.Subject), slog.String("agent", grant.Agent), slog.String("token", grant.ID))
			s.AccessLog.LogAttrs(ctx, slog.LevelInfo, "request", timeline.Report(line)...)
		}()
		next.ServeHTTP(recorder, r)
		answered = true
	})
}

type countedBody struct {
	io.ReadCloser
	bytes atomic.Int64
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.bytes.Add(int64(n))
	return n, err
}

type countedAnswer struct {
	http.ResponseWriter
	bytes atomic.Int64
}

func (a *countedAnswer) Write(p []byte) (int, error) {
	n, err := a.ResponseWriter.Write(p)
	a.bytes.Add(int64(n))
	return n, err
}

// Unwrap lets an http.ResponseController reach the connection.
func (a *countedAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }
