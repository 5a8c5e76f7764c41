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

// routes returns the handler of the server's one port. This is the routing table,
// in the order in which paths are tried:
//
//	/api/v1/…                      package api, whose routes.go lists its endpoints
//	/-/…                           package console, whose console.go lists its pages
//	/OWNER/NAME.git/…              package smarthttp: Git's listings, fetches and pushes
//	/OWNER/NAME.git/info/lfs/…     package lfs
//	/healthz, /readyz, /metrics    here
//	/peer/…                        package cluster: calls from other servers
//	/                              a redirect to the console
func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReady)
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics, promhttp.HandlerOpts{}))
	mux.Handle(cluster.PathPrefix, asPeers(s.cluster.Handler()))
	mux.Handle("GET /{$}", http.RedirectHandler(console.Prefix, http.StatusFound))
	return s.clientRoutes(mux)
}

// clientRoutes serves the first four rows of the routing table, and passes other
// requests to rest. A [Local] server has only these.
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

// peersAccount is the account of calls from other servers. No token has this subject.
const peersAccount = "\x00peers"

// asPeers charges the calls of peers to their own account, so that anonymous requests
// cannot displace them. The handler refuses an impostor without waiting for its body.
func asPeers(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seat := admit.SeatOf(r.Context())
		seat.Identify(peersAccount)
		defer seat.Identify("")
		handler.ServeHTTP(w, r)
	})
}

// newHTTPServer returns a server that applies admission control to every request.
func (s *server) newHTTPServer(handler http.Handler) *http.Server {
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
