package server

import (
	"cmp"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/server/flow"

	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"
)

// maxLoggedBytes bounds each text that a client chooses.
const maxLoggedBytes = 512

// logAccess writes a line for each request but those of peers, even one that flow control turns away, and begins and ends its trace.
// It leaves out the query, and all of a token but whose it is.
func (s *server) logAccess(next http.Handler) http.Handler {
	clip := func(text string) string { return text[:min(len(text), maxLoggedBytes)] }
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := flow.ConnOf(r.Context())
		queued := time.Duration(conn.Queued.Swap(0))
		if isPeersPath(r.URL.Path) {
			next.ServeHTTP(w, r)
			return
		}
		grant, err := s.Keys.Verify(auth.FromRequest(r))
		if err != nil {
			grant = new(auth.Grant)
		}
		ctx := r.Context()
		if !slices.Contains(probePaths, r.URL.Path) {
			ctx = s.Traces.Begin(r, grant.Administers("*"), time.Now().Add(-queued))
		}
		span := trace.SpanFromContext(ctx)
		if s.AccessLog == nil && !span.IsRecording() {
			next.ServeHTTP(w, r)
			return
		}
		ctx, timeline := phase.Start(ctx, queued)
		r = r.WithContext(ctx) // A copy, since package http looks at the type of its own request's body.
		in, out := &countedBody{ReadCloser: r.Body}, &countedAnswer{ResponseWriter: w}
		if r.Body != http.NoBody {
			r.Body = in
		}
		conn.Spliced.Store(0) // The last request may have had no line.
		recorder, answered := &statusRecorder{ResponseWriter: out}, false
		defer func() {
			status := cmp.Or(recorder.status, http.StatusOK)
			line := timeline.Report(append(make([]slog.Attr, 0, 24),
				slog.String("id", w.Header().Get(requestIDHeader)), slog.String("from", r.RemoteAddr),
				slog.String("forwarded_for", forwardedFor(r)),
				slog.String("method", clip(r.Method)), slog.String("path", clip(r.URL.Path)),
				slog.Int("status", status), slog.Bool("aborted", !answered),
				slog.Int64("bytes_in", in.bytes.Load()), slog.Int64("bytes_out", out.bytes.Load()+conn.Spliced.Load()),
				slog.String("subject", grant.Subject), slog.String("agent", grant.Agent), slog.String("token", grant.ID)))
			if span.IsRecording() {
				if !answered || status >= http.StatusInternalServerError {
					span.SetStatus(codes.Error, "")
				}
				timeline.EndTrace(line)
				line = append(line, slog.String("trace", span.SpanContext().TraceID().String()))
			}
			if s.AccessLog != nil {
				s.AccessLog.LogAttrs(ctx, slog.LevelInfo, "request", line...)
			}
		}()
		next.ServeHTTP(recorder, r)
		answered = true
	})
}

// probePaths are asked for all day by machines, and get no traces.
var probePaths = []string{"/healthz", "/readyz", "/metrics"}

// forwardedFor returns the addresses that proxies have named. A client can put any before those, in
// a header of its own or in the same. So all the headers are joined, and it is the start that is cut.
func forwardedFor(r *http.Request) string {
	all := strings.Join(r.Header.Values("X-Forwarded-For"), ", ")
	return all[max(0, len(all)-maxLoggedBytes):]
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
