// Package lfs serves Git LFS: the batch API (batch.go) and the basic transfer
// (upload.go, download.go). Start with [Handler.Serve].
//
// An object is one key in the bucket (store.go), named by its SHA-256, by the
// incarnation of the repository that it was uploaded to, and by the position of that
// repository's log at the time. Neither the log nor any replica has to know of it.
// Every request first confirms which incarnation has the name now, which hides a
// deleted repository's objects from whoever takes the name next. The position hides
// a parent's later objects from its forks.
//
// Only bytes whose hash has been checked are written. They are checked again when
// they are read, and an object that the bucket has damaged can be pushed again.
package lfs

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/admit"
	"kedge.dev/kedge/internal/server/reply"
)

const (
	mediaType = "application/vnd.git-lfs+json"
	rootPath  = "/info/lfs/"

	lingerTime = 2 * time.Second
)

// A Handler serves the requests that [Match] accepts.
type Handler struct {
	Gate   *access.Gate
	Lanes  *admit.Lanes
	Bucket bucket.Bucket
	// MaxObjectBytes bounds one object, unless it is zero. A repository's limit
	// on pushes lowers it.
	MaxObjectBytes int64
	Log            *slog.Logger
}

// A Route is what a request's URL asks for.
type Route struct{ repo, endpoint string }

// Match reports whether a request is for LFS: whether its path is
// /OWNER/NAME.git, then perhaps /only/PREFIX, and then /info/lfs/. A view limits
// only listings of refs, so it makes no difference here.
func Match(r *http.Request) (Route, bool) {
	at := strings.LastIndex(r.URL.Path, rootPath)
	if at < 0 {
		return Route{}, false
	}
	parts := strings.SplitN(strings.TrimPrefix(r.URL.Path[:at], "/"), "/", 4)
	if len(parts) != 2 && (len(parts) != 4 || parts[2] != "only") {
		return Route{}, false
	}
	return Route{
		repo:     parts[0] + "/" + strings.TrimSuffix(parts[1], ".git"),
		endpoint: r.URL.Path[at+len(rootPath):],
	}, true
}

// An exchange is one request.
type exchange struct {
	*Handler
	w    *reply.Writer
	r    *http.Request
	seat *admit.Seat
	repo wal.Repo
	// caller is set by admit.
	caller *access.Caller
}

// Serve answers a request.
func (h *Handler) Serve(w http.ResponseWriter, r *http.Request, route Route) {
	x := &exchange{Handler: h, w: reply.NewWriter(w), r: r, seat: admit.SeatOf(r.Context())}
	defer func() {
		if x.caller != nil {
			x.caller.Close()
		}
	}()
	err := x.serve(route)
	interrupted := errors.Is(err, bucket.ErrUnavailable) || errors.Is(err, scratch.ErrFull)
	switch {
	case interrupted && r.Method == http.MethodPut:
		// Answer first, since the rest of an upload may take long to arrive.
		x.w.Header().Set("Connection", "close")
		x.fail(err)
		_ = http.NewResponseController(w).Flush() // A client that has gone needs no answer.
		linger(r.Body)
	case err != nil:
		x.drain()
		x.fail(err)
	}
}

// linger keeps reading for a moment, so that a client which is still sending sees its
// answer before the connection is reset.
func linger(body io.Reader) {
	buffer := make([]byte, 32<<10)
	for begun := time.Now(); time.Since(begun) < lingerTime; {
		if _, err := body.Read(buffer); err != nil {
			return
		}
	}
}

func (x *exchange) serve(route Route) (err error) {
	if x.repo, err = wal.ParseRepo(route.repo); err != nil {
		return refuse(http.StatusBadRequest, "%v", err)
	}
	kind, rest, _ := strings.Cut(route.endpoint, "/")
	switch method := x.r.Method; {
	case kind == "locks":
		return refuse(http.StatusNotImplemented, "Kedge does not support LFS locks")
	case kind != "objects" || (rest != "batch" && !validOID(rest)):
		return refuse(http.StatusNotFound, "no such LFS endpoint")
	case rest == "batch" && method == http.MethodPost:
		return x.batch()
	case rest != "batch" && method == http.MethodPut:
		return x.upload(rest)
	case rest != "batch" && (method == http.MethodGet || method == http.MethodHead):
		return x.download(rest)
	}
	return refuse(http.StatusMethodNotAllowed, "wrong method for this path")
}

func (x *exchange) admit(need auth.Access) (err error) {
	x.caller, err = x.Gate.Authorize(x.r, x.repo, need)
	if err == nil {
		x.seat.Identify(x.caller.Account())
	}
	return err
}

func refuse(status int, format string, args ...any) error {
	return &access.Denial{Status: status, Reason: fmt.Sprintf(format, args...)}
}

func (x *exchange) fail(err error) {
	denial, byClient := errors.AsType[*access.Denial](err)
	switch {
	case byClient:
	case errors.Is(err, errDamaged):
		x.warn(err)
		denial = &access.Denial{Status: http.StatusInternalServerError, Reason: errDamaged.Error() +
			"; anyone who has it can repair it with: git lfs push --all"}
	case errors.Is(err, admit.ErrBusy):
		denial = &access.Denial{Status: http.StatusServiceUnavailable, Reason: admit.ErrBusy.Error()}
	default:
		x.warn(err)
		denial = &access.Denial{Status: http.StatusServiceUnavailable, Reason: replica.Explain(err)}
	}
	if denial.Status == http.StatusUnauthorized {
		// Unlike WWW-Authenticate, this does not make a browser ask for a password.
		x.w.Header().Set("Lfs-Authenticate", `Basic realm="Kedge"`)
	}
	x.reply(denial.Status, map[string]string{"message": denial.Reason})
}

func (x *exchange) warn(err error) {
	if ctx := x.r.Context(); ctx.Err() == nil {
		x.Log.WarnContext(ctx, "request failed", "kind", "lfs", "repo", x.repo, "error", err)
	}
}

func (x *exchange) reply(status int, body any) {
	x.w.Header().Set("Content-Type", mediaType)
	x.w.Header().Set("Cache-Control", "no-store")
	text, _ := json.Marshal(body) // It is made of strings and numbers.
	x.w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	x.w.WriteHeader(status)
	_, _ = x.w.Write(text) // A client that has gone needs no answer.
}
