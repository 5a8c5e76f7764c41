package server

import (
	"cmp"
	"log/slog"
	"net/http"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/server/console"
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
		grant, err := s.Keys.Verify(cmp.Or(auth.FromRequest(r), console.TokenOf(r)))
		if err != nil {
			grant = new(auth.Grant)
		}
		begun, recorder, answered := time.Now(), &statusRecorder{ResponseWriter: w}, false
		defer func() {
			s.AccessLog.LogAttrs(r.Context(), slog.LevelInfo, "request",
				slog.String("id", w.Header().Get(requestIDHeader)), slog.String("from", r.RemoteAddr),
				slog.String("forwarded_for", clip(r.Header.Get("X-Forwarded-For"))),
				slog.String("method", clip(r.Method)), slog.String("path", clip(r.URL.Path)),
				slog.Int("status", cmp.Or(recorder.status, http.StatusOK)), slog.Bool("aborted", !answered),
				slog.Float64("seconds", time.Since(begun).Seconds()),
				slog.String("subject", grant.Subject), slog.String("agent", grant.Agent), slog.String("token", grant.ID))
		}()
		next.ServeHTTP(recorder, r)
		answered = true
	})
}
