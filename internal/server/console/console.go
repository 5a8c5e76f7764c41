// Package console serves the web pages on which people look at repositories and
// at the cluster. It changes nothing. Start with the table of routes in this file.
//
// Its paths start with "/-/", since no owner's name can. Refs and the paths of files
// travel in the query, where any bytes are safe. The session is a cookie that
// contains a token. Only this package reads it, and passes it to [access.Gate] like
// any other token, so the console has no access rules of its own.
//
// The content of repositories is untrusted, and shares an origin with that session.
// Templates escape it, package markup is the only source of HTML that is not
// escaped, and should both fail, the content security policy lets nothing run or
// load but the files in static/.
package console

import (
	"embed"
	"log/slog"
	"net/http"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/console/survey"
	"kedge.dev/kedge/internal/server/revocation"
)

// Prefix is what every path of the console starts with.
const Prefix = "/-/"

const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

//go:embed pages static
var files embed.FS

// Config is what a Handler depends on.
type Config struct {
	Gate     *access.Gate
	Bucket   bucket.Bucket
	LFS      browse.LFS
	Surveyor *survey.Surveyor
	Log      *slog.Logger
	// Revocations has the webhooks of owners too.
	Revocations *revocation.List
}

// A Handler serves the paths under [Prefix].
type Handler struct {
	Config
	mux     *http.ServeMux
	origins http.CrossOriginProtection
}

// routes lists the pages. For each, authorize runs first, and serve only if it succeeds.
var routes = []struct {
	method, path     string
	authorize, serve func(*visit) error
}{
	{"GET", "{$}", (*visit).requireToken, (*visit).repos},
	{"GET", "sign-in", (*visit).allowAnyone, (*visit).signInForm},
	{"POST", "sign-in", (*visit).allowAnyone, (*visit).signIn},
	{"POST", "sign-out", (*visit).allowAnyone, (*visit).signOut},
	{"GET", "usage", (*visit).requireAdmin, (*visit).usage},
	{"GET", "hooks", (*visit).requireAdmin, (*visit).hooks},
	{"GET", "cluster", (*visit).requireOperator, (*visit).cluster},
	{"GET", "cluster/report", (*visit).requireOperator, (*visit).clusterReport},
	{"GET", "repos/{owner}/{name}", (*visit).requireReader, (*visit).files},
	{"GET", "repos/{owner}/{name}/raw", (*visit).requireReader, (*visit).raw},
	{"GET", "repos/{owner}/{name}/branches", (*visit).requireReader, (*visit).branches},
	{"GET", "repos/{owner}/{name}/tags", (*visit).requireReader, (*visit).tags},
	{"GET", "repos/{owner}/{name}/commits", (*visit).requireReader, (*visit).commits},
	{"GET", "repos/{owner}/{name}/commits/{id}", (*visit).requireReader, (*visit).commit},
	{"GET", "repos/{owner}/{name}/compare", (*visit).requireReader, (*visit).compare},
	{"GET", "repos/{owner}/{name}/landings", (*visit).requireReader, (*visit).landings},
	{"GET", "repos/{owner}/{name}/log", (*visit).requireReader, (*visit).timeline},
	{"GET", "repos/{owner}/{name}/log/live", (*visit).requireReader, (*visit).liveTimeline},
	{"GET", "", (*visit).allowAnyone, func(*visit) error { return errNoPage }},
}

const staticRoute = "GET " + Prefix + "static/{file}"

// Routes returns the method and pattern of every route.
func Routes() []string {
	patterns := append([]string{staticRoute}, repoURLRoutes...)
	for _, r := range routes {
		patterns = append(patterns, r.method+" "+Prefix+r.path)
	}
	return patterns
}

// New returns a Handler.
func New(config Config) *Handler {
	h := &Handler{Config: config, mux: http.NewServeMux()}
	h.mux.HandleFunc(staticRoute, serveStatic)
	for _, route := range routes {
		h.mux.HandleFunc(route.method+" "+Prefix+route.path, func(w http.ResponseWriter, r *http.Request) {
			h.serve(w, r, route.authorize, route.serve)
		})
	}
	return h
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Content-Security-Policy", contentPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Referrer-Policy", "same-origin")
	header.Set("Cache-Control", "no-store")
	h.mux.ServeHTTP(w, r)
}
