// Package api serves the JSON API, which openapi.json describes.
//
// Start with the table in routes.go. It names each route's handler and the access
// that it needs, which is checked before the handler runs.
//
// The API has the same guarantees as Git's routes: a read confirms a snapshot as a
// fetch does, and a change of refs is a push (refchange.go). Other changes, such as
// settings, are log entries of their own (propose.go).
package api

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/server/revocation"
)

// Prefix is what the path of every route starts with.
const Prefix = "/api/v1/"

// Config is what a Handler depends on.
type Config struct {
	Gate        *access.Gate
	Bucket      bucket.Bucket
	LFS         browse.LFS
	Maintain    *maintain.Service
	Revocations *revocation.List
	Limits      ingest.Limits
	Now         func() time.Time
	Log         *slog.Logger
	// DataKey seals the secrets of webhooks. It is nil outside a cluster.
	DataKey auth.Sealer
	// PrivateHooks says that the servers post to private addresses too.
	PrivateHooks bool
	// AsUpkeep returns a context whose work takes turns as the server's own upkeep does.
	AsUpkeep func(context.Context) context.Context
	// Peers is nil outside a cluster.
	Peers Peers
	// TempDir returns the folder for long bodies. If it is nil, that is the system's.
	TempDir func() string
}

// A Handler serves the paths under [Prefix].
type Handler struct {
	Config
	mux     *http.ServeMux
	origins http.CrossOriginProtection

	// watching ends when the server drains.
	watching     context.Context
	stopWatching context.CancelFunc
	// working ends when the drain has no more time for jobs.
	working     context.Context
	stopWorking context.CancelFunc
	// consenting has a channel for each running restore that needs consents, which is closed when that ends.
	consenting sync.Map
}

// New returns a Handler.
func New(config Config) *Handler {
	h := &Handler{Config: config, mux: http.NewServeMux()}
	h.watching, h.stopWatching = context.WithCancel(context.Background())
	h.working, h.stopWorking = context.WithCancel(context.Background())
	for _, route := range routes {
		h.mux.HandleFunc(route.method+" "+Prefix+route.path, func(w http.ResponseWriter, r *http.Request) {
			h.serve(w, r, route)
		})
	}
	h.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		h.newExchange(w, r).fail(problem(http.StatusNotFound, "no route for %.16s %.200s; see %sopenapi.json",
			r.Method, r.URL.Path, Prefix))
	})
	if h.Peers != nil {
		h.Peers.HandleStream(collectCall, h.collectForPeer)
		h.Peers.HandleStream(purgeCall, h.collectForPeer)
	}
	return h
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// The mux would redirect it, and the client would take its token to another repository than it named.
	if strings.Contains(r.URL.Path+"/", "/../") {
		h.newExchange(w, r).fail(invalid(`the path %.200q has ".." for a name`, r.URL.Path))
		return
	}
	h.mux.ServeHTTP(w, r)
}

// StopWatching ends long polls and event streams, so that the server can drain.
func (h *Handler) StopWatching() { h.stopWatching() }

// StopJobs ends each gc, verify and sweep, and tells its client to run it again.
func (h *Handler) StopJobs() { h.stopWorking() }
