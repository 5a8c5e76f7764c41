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
// the replica, filters its refs (view.go), and has package git/upload negotiate and
// send the pack. In a repository with too many refs to list for a push, a writer's
// fetch by name first logs those names, so that its next push is shown them (touch.go).
//
// Each request stands alone, so each may go to a different server. A server whose
// replica is cold relays the request to one that has it warm (relay*.go). That
// changes no answer. Its only trace in push.go is that a relayed push comes with an id
// (pushID in relaypush.go), so that it applies once however many servers get it.
package smarthttp

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/admit"
)

const (
	uploadPack  = "git-upload-pack"
	receivePack = "git-receive-pack"
)

// Peers is what relaying needs of a [cluster.Cluster].
type Peers interface {
	Forward(cluster.Member) http.RoundTripper
}

// A Handler serves the requests that [Match] accepts.
type Handler struct {
	Gate       *access.Gate
	Lanes      *admit.Lanes
	UploadPack *upload.Server
	Peers      Peers
	Limits     ingest.Limits
	Log        *slog.Logger

	bufferBlocks atomic.Int64
}

// An exchange is one request and its answer.
type exchange struct {
	*Handler
	Route
	ctx    context.Context
	r      *http.Request
	w      *answer
	seat   *admit.Seat
	caller *access.Caller
	view   view
}

// Serve answers a request.
func (h *Handler) Serve(w http.ResponseWriter, r *http.Request, route Route) {
	x := &exchange{Handler: h, Route: route, ctx: r.Context(), r: r, w: newAnswer(w, route), seat: admit.SeatOf(r.Context())}
	if err := x.serve(); err != nil {
		x.fail(err)
	}
}

func (x *exchange) serve() error {
	repo, err := wal.ParseRepo(x.repo)
	switch {
	case err != nil:
		return &access.Denial{Status: http.StatusBadRequest, Reason: err.Error()}
	case x.service != uploadPack && x.service != receivePack:
		return &access.Denial{Status: http.StatusForbidden, Reason: "only Git's smart HTTP protocol is served"}
	case x.listing && x.r.Method != http.MethodGet, !x.listing && x.r.Method != http.MethodPost:
		return &access.Denial{Status: http.StatusMethodNotAllowed, Reason: "wrong method for this path"}
	case !x.listing && x.r.Header.Get("Content-Type") != "application/x-"+x.service+"-request":
		// No web page can send this type to another site, with its user's password.
		return &access.Denial{Status: http.StatusUnsupportedMediaType, Reason: "wrong Content-Type for " + x.service}
	}
	need := auth.Read
	if x.service == receivePack {
		need = auth.Write
	}
	if x.caller, err = x.Gate.Authorize(x.r, repo, need); err != nil {
		return err
	}
	defer x.caller.Close()
	x.seat.Identify(x.caller.Account())
	x.view = newView(x.Route.view, x.caller.Grant)

	return x.relayOr(x.dispatch)
}

// dispatch answers the request on this server.
func (x *exchange) dispatch() error {
	switch {
	case x.service == receivePack && x.listing:
		return x.listForPush()
	case x.service == receivePack:
		return x.receivePush()
	case x.listing:
		return x.listForFetch()
	}
	return x.fetch()
}

// fail reports an error in a form that the client will show to its user.
func (x *exchange) fail(err error) {
	status, message := x.explain(err)
	unavailable := status == http.StatusServiceUnavailable && !cluster.Relayed(x.r)
	switch {
	case x.w.begun:
		// Abort the connection, so that the client cannot take a part for the whole.
		x.w.Flush()
		panic(http.ErrAbortHandler)
	case x.Kind() == "fetch" && (status == http.StatusNotFound || unavailable):
		// Git does not show the body of a failed POST. A server that relays needs
		// the status, to know that it should ask elsewhere.
		x.w.sendError(message)
	default:
		if status == http.StatusUnauthorized {
			x.w.Header().Set("WWW-Authenticate", `Basic realm="Kedge"`)
		}
		http.Error(x.w.ResponseWriter, message, status)
	}
}

// explain returns what a client may be told of an error, and logs the server's own failures.
func (x *exchange) explain(err error) (status int, message string) {
	if denial, ok := errors.AsType[*access.Denial](err); ok {
		return denial.Status, denial.Reason
	}
	if errors.Is(err, admit.ErrBusy) {
		return http.StatusServiceUnavailable, admit.ErrBusy.Error()
	}
	if x.ctx.Err() == nil {
		x.Log.WarnContext(x.ctx, "request failed", "kind", x.Kind(), "repo", x.repo, "error", err)
	}
	return http.StatusServiceUnavailable, replica.Explain(err)
}

// withSnapshot answers from a snapshot, and may start again until the answer has begun.
func (x *exchange) withSnapshot(take replica.Source, answer func(*replica.Snapshot) error) error {
	return x.caller.WithSnapshot(x.ctx, take, func() bool { return x.w.begun }, answer)
}

// listingLane returns the lane for a listing of the refs with the prefixes.
func (x *exchange) listingLane(repo viewedRepo, prefixes ...string) *admit.Lane {
	if repo.hasManyRefs(prefixes...) {
		return x.Lanes.Listing
	}
	return x.Lanes.Light
}

// inLane runs work once the caller has a place in the lane.
func (x *exchange) inLane(lane *admit.Lane, work func() error) error {
	if err := x.seat.Take(x.ctx, lane); err != nil {
		return err
	}
	defer x.seat.Leave()
	return work()
}
