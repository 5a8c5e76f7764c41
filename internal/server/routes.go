package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/console"
	"kedge.dev/kedge/internal/server/flow"
	"kedge.dev/kedge/internal/server/lfs"
	"kedge.dev/kedge/internal/server/reply"
	"kedge.dev/kedge/internal/server/smarthttp"
)

// routes returns the handler of the server's one port. This is the routing table,
// in the order in which paths are tried:
//
//	/api/v1/…                      package api, whose routes.go lists its endpoints
//	/-/…                           package console, whose console.go lists its pages
//	/OWNER/NAME.git/…              package smarthttp: Git's listings, fetches and pushes
//	/OWNER/NAME.git/info/lfs/…     package lfs
//	/OWNER/NAME                    package console: a redirect to its page, or the answer to `go get`
//	/healthz, /readyz, /metrics    here
//	/peer/…                        package cluster: connections from other servers
//	/                              a redirect to the console
func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReady)
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics, promhttp.HandlerOpts{}))
	mux.Handle(cluster.PathPrefix, *s.startup.peers.Load())
	mux.Handle("GET /{$}", http.RedirectHandler(console.Prefix, http.StatusFound))
	return s.refuseWhileStopped(s.clientRoutes(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A proxy that blocks these paths may compare them as they are spelled.
		if first, _, _ := strings.Cut(strings.TrimPrefix(r.URL.EscapedPath(), "/"), "/"); strings.Contains(first, "%") {
			http.NotFound(w, r)
			return
		}
		// Peers only post, so a GET of /peer/NAME is for that owner's repository.
		if r.URL.Path+"/" == api.Prefix || !console.ServeRepoURL(w, r) {
			mux.ServeHTTP(w, r)
		}
	})))
}

// isPeersPath tells the path of a peer's call from those of the repositories whose owner is named "peer".
func isPeersPath(path string) bool {
	name, ok := strings.CutPrefix(path, cluster.PathPrefix)
	return ok && !strings.Contains(name, "/")
}

// Routes returns the method and pattern of every route that clients can reach. Tests that must
// cover all routes are made from it.
func Routes() []string {
	own := []string{"GET /healthz", "GET /readyz", "GET /metrics", "GET /{$}"}
	return slices.Concat(smarthttp.Routes(), lfs.Routes(), api.Routes(), console.Routes(), own)
}

// clientRoutes serves the first four rows of the routing table, and passes other
// requests to rest. A [Local] server has only these.
func (s *server) clientRoutes(rest http.Handler) http.Handler {
	observer := newObserver(s.metrics, s.bucket, s.Log)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.draining.Load() {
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

// serve answers on a listener, with flow control for every request, until the server is closed.
func (s *server) serve(listener net.Listener, handler http.Handler) (web *http.Server, failed <-chan error) {
	web = &http.Server{Handler: handler, MaxHeaderBytes: maxHeaderBytes, ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelWarn)}
	own, _ := url.Parse(s.Self.URL) // Without it, no name is known to be this server's.
	web.BaseContext = reply.Site{Public: s.PublicURL, Own: own}.Context
	s.flow = flow.New(s.flowConfig())
	s.conns = s.flow.Guard(web, s.identify)
	if counted := web.ConnContext; s.OwnConnections {
		pools := new(smarthttp.Pools)
		web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
			return pools.OwnConnection(counted(ctx, conn), conn.RemoteAddr())
		}
	}
	web.Handler = guard.Handler(web.Handler)
	if s.AccessLog != nil || s.Traces != nil {
		web.Handler = s.logAccess(web.Handler)
	}
	web.Handler = s.withOneToken(web.Handler)
	listener = s.flow.Listener(listener)
	if s.TLS != nil {
		listener = tls.NewListener(listener, s.TLS)
	}
	ended := make(chan error, 1)
	go func() { ended <- web.Serve(flow.LimitHeaders(listener)) }()
	return web, ended
}

func (s *server) flowConfig() flow.Config {
	pushListing := "/info/refs?service=git-receive-pack"
	if s.AccessLog != nil {
		pushListing = "" // The log has every request.
	}
	return flow.Config{
		MemoryBytes: s.memoryBytes(), DiskBytes: s.diskBytes, Shrink: s.shrink, CachedBytes: s.cachedBytes, RestoringBytes: s.restoringBytes,
		Wait: s.bucket.Wait, SinceOutage: s.bucket.SinceOutage, Metrics: s.metrics,
		Credit: s.credit, PushListing: pushListing, OnOverload: s.noteOverload,
	}
}

// identify is the [flow.Identifier]. A token is charged to one owner, whichever repository
// it is used on, so that reading others' public repositories gains no share of theirs.
func (s *server) identify(r *http.Request) (account []string, stage flow.Stage) {
	path, token := r.URL.Path, auth.FromRequest(r)
	switch {
	case path == "/healthz" || path == "/readyz" || isPeersPath(path):
		stage = flow.Urgent
	case strings.HasPrefix(path, console.Prefix): // A page's path may end as Git's paths do.
	case strings.HasPrefix(path, api.Prefix): // A file's path in it may end as Git's paths do.
		if isSmallPost(r) && (strings.HasSuffix(path, "/commits") || strings.HasSuffix(path, "/refs")) {
			stage = flow.StartsPush
		}
	case isSmallPost(r) && r.Header.Get("Content-Type") == "application/x-git-receive-pack-request":
		stage = flow.ContinuesPush
	case r.Method == http.MethodPost && r.Header.Get("Content-Type") == "application/x-git-receive-pack-request":
		stage = flow.ContinuesLargePush
	case r.Method == http.MethodPost && strings.HasPrefix(r.Header.Get("Content-Type"), "application/x-git-"):
		stage = flow.Continues
	case token == "" && smarthttp.IsKnock(r):
		stage = flow.Knocks
	case smarthttp.ListsForPush(r):
		stage = flow.StartsPush
	}
	grant, err := s.Keys.Verify(token)
	if err != nil {
		return nil, stage
	}
	account = append([]string{"owner " + grant.Payer(), grant.Subject}, grant.Lineage()...)
	if path == api.Prefix+"tokens/revoke" {
		// Beside the token's account and not in it, where its thief could keep the request waiting.
		account[len(account)-1] += " revokes"
		stage = flow.Continues
	}
	return account, stage
}

// credit is [flow.Config.Credit].
func (s *server) credit(path string) credit.Credit {
	if !s.assembled.Load() {
		return credit.Full
	}
	return s.replicas.Credit(pushedRepo(path))
}

func (s *server) noteOverload() {
	if s.assembled.Load() {
		_, watchdog := s.replicas.Peers()
		watchdog.NoteOverload()
	}
}

// pushedRepo returns the name in the path of a push or an API commit, unchecked.
func pushedRepo(path string) wal.Repo {
	owner, rest, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(path, api.Prefix+"repos"), "/"), "/")
	name, _, _ := strings.Cut(rest, "/")
	return wal.Repo(owner + "/" + strings.TrimSuffix(name, ".git"))
}

// isSmallPost reports whether a request has a body of the size that Git sends at once.
func isSmallPost(r *http.Request) bool {
	return r.Method == http.MethodPost && r.ContentLength >= 0 && r.ContentLength <= 1<<20
}
