// Package smarthttp speaks Git's smart HTTP protocol to stock clients.
//
// [Match] recognises a request (route.go). [Handler.Serve] checks its token, and
// then dispatches it to one of four methods:
//
//	push   GET  info/refs?service=git-receive-pack   listForPush in pushlisting.go
//	       POST git-receive-pack                     receivePush in push.go
//	fetch  GET  info/refs?service=git-upload-pack    listForFetch in fetch.go
//	       POST git-upload-pack                      fetch in fetch.go
//
// A push begins in push.go, which parses its commands (pushcommands.go), has package
// repo/push check the pack and commit it to the log, and reports the result
// (pushreport.go). A fetch begins in fetch.go, which takes a confirmed snapshot from
// the replica, filters its refs (view.go, active.go), and has package git/upload negotiate and
// send the pack. A writer's fetch may log the names or the commits that it asks for, so
// that its next push is shown them (touch.go).
//
// Each request can stand alone, so each may go to a different server. On a client's own connection,
// a fetch may instead have the snapshot of its listing (fetchlisted.go). On any other, its pack may be made while the index is read (fetchearly.go).
//
// # What clients can observe
//
// Git carries a position unless its own connection ends between the listing and the pack. libgit2 and go-git carry one if any proxy sets
// X-Forwarded-Proto or the server has a public URL. JGit needs a server that can tell its own URL, isomorphic-git needs its own connection,
// and Dulwich needs either.
//
// Where the active view may have left refs out, a push of several refs may delete only those that were written, or that a writer fetched by
// name, within the retention window. Up to 256 of them may be outside the 16,384 refs that were used last. One deletion alone always passes.
// The rule also binds forks, and repositories whose past is unknown.
//
// A request for a relative submodule can look like a view of its parent. It is refused if a branch has that submodule. So that no agent can
// block another, only a submodule of the default branch refuses LFS uploads, a view that has refs, or a token whose view or prefix covers it.
// Of other branches, 512 names are recorded, and up to 128 of each.
//
// Deepening counts from the nearest shallow commit, as Git's server has done since 2.55. It cuts nothing that the client has of the fetched
// refs, and may shorten another ref, as Git's does. A shallow fetch by date or by exclusion stops at a merge if it leaves out any parent.
//
// The filter of folders may take 16 KiB, and combines only with blob:none and blob:limit. The folder "." means the files at the top. A later
// fetch gets what changed in the folders, and every tree that changed. A history of over about 64 commits or 100,000 changes is sent as for
// blob:none. Git's own sparse:oid=REV:PATH is refused.
package smarthttp

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/reply"
)

const (
	uploadPack  = "git-upload-pack"
	receivePack = "git-receive-pack"
)

// A Handler serves the requests that [Match] accepts.
type Handler struct {
	Gate       *access.Gate
	UploadPack *upload.Server
	Limits     ingest.Limits
	Log        *slog.Logger
	// PushSeconds comes from [NewPushSeconds].
	PushSeconds *prometheus.HistogramVec
	// SealKey is secret, and the same on every server.
	SealKey []byte
	// ListingAge, unless zero, takes the place of listingAge.
	ListingAge time.Duration
}

// An exchange is one request and its answer.
type exchange struct {
	*Handler
	Route
	ctx    context.Context
	r      *http.Request
	w      *answer
	caller *access.Caller
	view   auth.View
	begun  time.Time
	// listed is nil unless the request is a fetch's, and follows its listing.
	listed *fetchListing
	// sealFailed says that the seal was made when the position could not be read.
	sealFailed bool
	// pushed says that the request named refs to change, and pushErr is why they did not.
	pushed  bool
	pushErr error
}

// Serve answers a request.
func (h *Handler) Serve(w http.ResponseWriter, r *http.Request, route Route) {
	x := &exchange{Handler: h, Route: route, ctx: r.Context(), r: r, w: newAnswer(w, route), begun: time.Now()}
	x.noticePool()
	x.listed = x.takeListing()
	defer x.listed.drop()
	err := x.serve()
	x.countPush(x.begun, err)
	if err != nil {
		x.fail(err)
		return
	}
	x.noteListed()
}

// An endpoint is one of Git's four requests.
type endpoint struct {
	service string
	listing bool
	need    auth.Access
	serve   func(*exchange) error
}

var endpoints = []endpoint{
	{receivePack, true, auth.Write, (*exchange).listForPush},
	{receivePack, false, auth.Write, (*exchange).receivePush},
	{uploadPack, true, auth.Read, (*exchange).listForFetch},
	{uploadPack, false, auth.Read, (*exchange).fetch},
}

// Routes returns the method and pattern of every route.
func Routes() (patterns []string) {
	for _, e := range endpoints {
		if e.listing {
			patterns = append(patterns, "GET /{owner}/{name}.git/info/refs?service="+e.service)
		} else {
			patterns = append(patterns, "POST /{owner}/{name}.git/"+e.service)
		}
	}
	// Under a view the routes are the same, but this one has an answer of its own.
	return append(patterns, "POST /{owner}/{name}.git/active/"+uploadPack)
}

func (x *exchange) serve() error {
	repo, err := wal.ParseRepo(x.repo)
	i := slices.IndexFunc(endpoints, func(e endpoint) bool { return e.service == x.service && e.listing == x.listing })
	switch {
	case err != nil:
		return &reply.Refusal{Status: http.StatusBadRequest, Reason: err.Error()}
	case i < 0:
		return &reply.Refusal{Status: http.StatusForbidden, Reason: "only Git's smart HTTP protocol is served"}
	case x.listing && x.r.Method != http.MethodGet, !x.listing && x.r.Method != http.MethodPost:
		return &reply.Refusal{Status: http.StatusMethodNotAllowed, Reason: "wrong method for this path"}
	case !x.listing && x.r.Header.Get("Content-Type") != "application/x-"+x.service+"-request":
		// No web page can send this type to another site, with its user's password.
		return &reply.Refusal{Status: http.StatusUnsupportedMediaType, Reason: "wrong Content-Type for " + x.service}
	case x.moved != "":
		return x.redirectToRepository(x.moved)
	}
	if x.sealer().beginsPush() && !repo.Reserved() {
		return x.sealer().redirectStranger(repo)
	}
	x.sealer().openSeal()
	if x.beside != "" {
		if meant, err := x.findSubmodule(repo); err != nil {
			return err
		} else if meant != string(repo) {
			return x.redirectToRepository(meant + ".git")
		}
	}
	asked := reply.RequestOf(x.r)
	asked.MayDelete = x.service == receivePack
	asked.AwaitsRate = x.service == uploadPack && !x.listing && isGitBetween(x.r, firstGitToRepeat, lastGitToRepeatNoPost)
	asked.Creates = x.service == receivePack && !x.listing && x.listedNoLog()
	if x.r.ContentLength == int64(len(pktline.Flush)) {
		// Git tries its token with an empty request before a long one. That names no ref, so it needs no read.
		asked.OnlyReads = true
	}
	asked.OnlyReads = asked.OnlyReads || x.listed != nil // Its listing binds it.
	if x.caller, err = x.Gate.Authorize(x.r.Context(), asked, repo, endpoints[i].need); err != nil {
		return err
	}
	defer x.caller.Close()
	x.view = newView(x.Route.view, x.caller.Grant)
	if x.listing {
		defer phase.Begin(x.ctx, phase.Listing).End()
	}
	return endpoints[i].serve(x)
}

// fail reports an error in a form that the client will show to its user.
func (x *exchange) fail(err error) {
	status, message := x.explain(err)
	reply.SetRetryAfter(x.w.Header(), err)
	switch {
	case x.w.begun:
		// Abort the connection, so that the client cannot take a part for the whole.
		x.w.Flush()
		panic(http.ErrAbortHandler)
	case x.Kind() == "fetch" && refusesInBody(x.r, status):
		x.w.sendError(message)
	case status == http.StatusUnauthorized && x.sealer().refuseAtSeal(message):
	default:
		if status == http.StatusUnauthorized {
			x.w.Header().Set("WWW-Authenticate", `Basic realm="Kedge"`)
		}
		http.Error(x.w.ResponseWriter, message, status)
	}
}

// explain returns what a client may be told of an error, and logs the server's own failures.
func (x *exchange) explain(err error) (status int, message string) {
	if denial, ok := reply.RefusalOf(err); ok {
		return denial.Status, denial.Reason
	}
	if errors.Is(err, cost.ErrBusy) || (errors.Is(err, context.Canceled) && errors.Is(context.Cause(x.ctx), cost.ErrBusy)) {
		return http.StatusServiceUnavailable, cost.ErrBusy.Error()
	}
	if x.ctx.Err() == nil {
		x.Log.WarnContext(x.ctx, "request failed", "kind", x.Kind(), "repo", x.repo, "error", err)
	}
	return http.StatusServiceUnavailable, replica.Explain(err)
}

// answering reports whether it is too late to start again with another snapshot.
func (x *exchange) answering() bool { return x.w.begun }
