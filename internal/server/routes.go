package server

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/server/admit"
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
	mux.Handle(cluster.PathPrefix, asPeers(s.cluster.Handler()))
	mux.Handle("GET /{$}", http.RedirectHandler(console.Prefix, http.StatusFound))
	return s.clientRoutes(mux)
}

// clientRoutes serves what needs no cluster, and passes on the rest.
func (s *server) clientRoutes(rest http.Handler) http.Handler {
	observer := newObserver(s.metrics, s.bucket, s.Log)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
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

// peersAccount is no token's subject.
const peersAccount = "\x00peers"

// asPeers keeps the calls of peers apart from strangers' requests. The handler
// refuses a stranger without waiting for it.
func asPeers(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seat := admit.SeatOf(r.Context())
		seat.Identify(peersAccount)
		defer seat.Identify("")
		handler.ServeHTTP(w, r)
	})
}

// newWeb returns an HTTP server whose clients are all held to the same limits.
func (s *server) newWeb(handler http.Handler) *http.Server {
	web := &http.Server{
		Handler:        handler,
		ConnContext:    smarthttp.WithSocket,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(s.Log.Handler(), slog.LevelWarn),
	}
	room := admit.NewRoom(admit.DefaultCapacity)
	room.Register(s.metrics)
	room.Guard(web)
	return web
}
