package server

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/console"
	"kedge.dev/kedge/internal/server/lfs"
	"kedge.dev/kedge/internal/server/smarthttp"
)

// routes returns the handler of the server's one port.
func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReady)
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics, promhttp.HandlerOpts{}))
	mux.Handle(cluster.PathPrefix, s.cluster.Handler())
	mux.Handle("GET /{$}", http.RedirectHandler(console.Prefix, http.StatusFound))
	return s.clientRoutes(mux)
}

// clientRoutes serves what needs no cluster, and passes on the rest.
func (s *server) clientRoutes(rest http.Handler) http.Handler {
	observer := newObserver(s.metrics, s.bucket, s.Log)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			defer boundUnreadBody(w)
		}
		if s.draining.Load() && !strings.HasPrefix(r.URL.Path, cluster.PathPrefix) {
			w.Header().Set("Connection", "close")
		}
		// The API comes first, since a file's path in it may end as Git's paths do.
		if strings.HasPrefix(r.URL.Path, api.Prefix) {
			observer.serve("api", w, r, s.api.ServeHTTP)
			return
		}
		if s.console != nil && strings.HasPrefix(r.URL.Path, console.Prefix) {
			observer.serve("console", w, r, s.console.ServeHTTP)
			return
		}
		if route, ok := smarthttp.Match(r); ok {
			observer.serve(route.Kind(), w, r, func(w http.ResponseWriter, r *http.Request) { s.git.Serve(w, r, route) })
			return
		}
		if route, ok := lfs.Match(r); ok {
			observer.serve("lfs", w, r, func(w http.ResponseWriter, r *http.Request) { s.lfs.Serve(w, r, route) })
			return
		}
		rest.ServeHTTP(w, r)
	})
}

// boundUnreadBody runs after a handler. Package http then reads what the handler
// left of the body, and would wait for ever for a stranger who sends none.
func boundUnreadBody(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(headerTimeout))
}
