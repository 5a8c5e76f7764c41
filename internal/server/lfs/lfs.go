// Package lfs serves Git LFS: the batch API (batch.go) and the basic transfer
// (upload.go, download.go). Start with [Handler.Serve].
//
// An object is one key in the bucket (store.go), and exists once an entry has added that key to its
// repository's [wal.Catalog]. So the log orders each upload against forks and deletions.
//
// Only bytes whose hash has been checked are written. They are checked again when
// they are read, and an object that the bucket has damaged can be pushed again.
//
// An upload to a free name joins the next repository of that name, or is removed after the retention window. If another subject creates that
// repository, only the uploader sees the object, until the uploader pushes there.
package lfs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/flow"
	"kedge.dev/kedge/internal/server/reply"
)

// CodeLostTable is the code of a refusal because the bucket has lost a table of objects. Each of those may still be whole.
const CodeLostTable = "lost_table"

const (
	mediaType = "application/vnd.git-lfs+json"
	rootPath  = "/info/lfs/"

	lingerTime = 2 * time.Second
)

// A Handler serves the requests that [Match] accepts.
type Handler struct {
	Gate   *access.Gate
	Keys   *auth.Keys
	Bucket bucket.Bucket
	// MaxObjectBytes bounds one object, unless it is zero. A repository's limit
	// on pushes lowers it.
	MaxObjectBytes int64
	Log            *slog.Logger
	// SweepPurged has a purged name swept again in the background.
	SweepPurged func(wal.Repo)

	// flushing has the repositories for which an upload is writing a table.
	flushing sync.Map
	hashed   checkpointCache
}

// A Route is what a request's URL asks for.
type Route struct{ repo, view, seen, endpoint string }

// Match reports whether a request is for LFS: whether its path is
// /OWNER/NAME.git, then perhaps /only/PREFIX or /active, and then /info/lfs/. A view limits
// only listings of refs, so it matters here only if it could be a submodule.
func Match(r *http.Request) (Route, bool) {
	at := strings.LastIndex(r.URL.Path, rootPath)
	if at < 0 {
		return Route{}, false
	}
	path, mark, _ := strings.Cut(r.URL.Path[:at], "/~")
	parts := strings.SplitN(strings.TrimPrefix(path, "/"), "/", 4)
	// git-lfs adds ".git" to a remote's URL that does not end so.
	hasView := (len(parts) == 4 && parts[2] == "only") || (len(parts) == 3 && strings.TrimSuffix(parts[2], ".git") == auth.ActiveView)
	if len(parts) != 2 && !hasView {
		return Route{}, false
	}
	return Route{
		view:     strings.Join(parts[min(3, len(parts)):], ""),
		repo:     parts[0] + "/" + strings.TrimSuffix(parts[1], ".git"),
		seen:     seenIn(mark),
		endpoint: r.URL.Path[at+len(rootPath):],
	}, true
}

// An exchange is one request.
type exchange struct {
	*Handler
	w    *reply.Writer
	r    *http.Request
	repo wal.Repo
	view string
	// oid is empty in a batch, and caller until the request has been let in.
	oid    string
	caller *access.Caller
	// uploading says that the request is an upload, or a batch of them.
	uploading bool
	// hasSeen says that it is bound by [SeenParameter].
	hasSeen bool
}

// Serve answers a request.
func (h *Handler) Serve(w http.ResponseWriter, r *http.Request, route Route) {
	w.Header().Set("Cache-Control", "no-store")
	x := &exchange{Handler: h, w: reply.NewWriter(w), r: r, view: route.view}
	defer func() {
		if x.caller != nil {
			x.caller.Close()
		}
	}()
	err := x.serve(route)
	interrupted := errors.Is(err, bucket.ErrUnavailable) || errors.Is(err, cost.ErrDiskFull)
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

// routes lists the endpoints, and the access that a request for each needs to begin.
var routes = []struct {
	method, path string
	need         auth.Access
	serve        func(*exchange) error
}{
	{http.MethodPost, "objects/batch", auth.Read, (*exchange).batch},
	{http.MethodPut, "objects/{oid}", auth.Write, (*exchange).upload},
	{http.MethodGet, "objects/{oid}", auth.Read, (*exchange).download},
	{http.MethodHead, "objects/{oid}", auth.Read, (*exchange).download},
}

// Routes returns the method and pattern of every route.
func Routes() (patterns []string) {
	for _, r := range routes {
		patterns = append(patterns, r.method+" /{owner}/{name}.git"+rootPath+r.path)
	}
	return patterns
}

func (x *exchange) serve(route Route) (err error) {
	if x.repo, err = wal.ParseRepo(route.repo); err != nil {
		return refuse(http.StatusBadRequest, "%v", err)
	}
	path := route.endpoint
	switch kind, rest, _ := strings.Cut(path, "/"); {
	case kind == "locks":
		return refuse(http.StatusNotImplemented, "Kedge does not support LFS locks")
	case kind != "objects" || (rest != "batch" && !wal.ValidOID(rest)):
		return refuse(http.StatusNotFound, "no such LFS endpoint")
	case rest != "batch":
		path = "objects/{oid}"
		x.oid = rest
	}
	for _, r := range routes {
		if r.method != x.r.Method || r.path != path {
			continue
		}
		if x.caller, err = x.Gate.Authorize(x.r.Context(), reply.RequestOf(x.r), x.repo, r.need); err != nil {
			return err
		}
		if err := x.bindToLink(route); err != nil {
			return err
		}
		return r.serve(x)
	}
	return refuse(http.StatusMethodNotAllowed, "wrong method for this path")
}

func refuse(status int, format string, args ...any) error {
	return &reply.Refusal{Status: status, Reason: fmt.Sprintf(format, args...)}
}

func (x *exchange) fail(err error) {
	denial, byClient := reply.RefusalOf(err)
	// A request that is cut off may only have seen its context end.
	busy := errors.Is(err, cost.ErrBusy) || errors.Is(context.Cause(x.r.Context()), cost.ErrBusy)
	switch {
	case errors.Is(err, replica.ErrUnknown):
		x.warn(err)
		denial = &reply.Refusal{Status: http.StatusServiceUnavailable, Reason: "storage did not confirm the upload, so the object may or may not have been added; try again"}
	case byClient:
	case errors.Is(err, errDamaged):
		x.warn(err)
		denial = &reply.Refusal{Status: http.StatusInternalServerError, Reason: errDamaged.Error() + repairAdvice}
	case errors.As(err, new(*catalog.Unreadable)):
		x.warn(err)
		denial = &reply.Refusal{Status: http.StatusInternalServerError, Reason: replica.Explain(err)}
	case busy:
		denial = &reply.Refusal{Status: flow.BusyStatus(x.r), Reason: cost.ErrBusy.Error()}
		x.w.Header().Set("Retry-After", "1")
	default:
		x.warn(err)
		denial = &reply.Refusal{Status: http.StatusServiceUnavailable, Reason: replica.Explain(err)}
	}
	if denial.Status == http.StatusUnauthorized {
		// Unlike WWW-Authenticate, this does not make a browser ask for a password.
		x.w.Header().Set("Lfs-Authenticate", `Basic realm="Kedge"`)
	}
	reply.SetRetryAfter(x.w.Header(), err)
	body := map[string]string{"message": denial.Reason}
	if errors.Is(err, replica.ErrUnknown) {
		body["code"] = "unknown_outcome"
	} else if errors.Is(err, errDamaged) {
		body["code"] = "damaged" // As in the API, so that an export can carry on without the object.
	} else if errors.As(err, new(*catalog.Unreadable)) {
		body["code"] = CodeLostTable
	}
	// With its length, the answer is whole even while the rest of an upload is being read.
	text, _ := json.Marshal(body) // It is made of strings.
	x.w.Header().Set("Content-Type", mediaType)
	x.w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	status := denial.Status
	if x.r.Method == http.MethodPut && x.byGitLFS() {
		status = uploadStatus(status, errors.Is(err, access.ErrDeleted))
	}
	x.w.WriteHeader(status)
	_, _ = x.w.Write(text) // A client that has gone needs no answer.
}

func (x *exchange) warn(err error) {
	if ctx := x.r.Context(); ctx.Err() == nil {
		x.Log.WarnContext(ctx, "request failed", "kind", "lfs", "repo", x.repo, "error", err)
	}
}
