package api

import (
	"errors"
	"fmt"
	"net/http"

	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/server/admit"
)

// CodeUnknown is the one error after which a change may have been made.
const CodeUnknown = "unknown_outcome"

// An Error is why a request failed.
type Error struct {
	Status  int    `json:"status"`
	Code    string `json:"code"`
	Message string `json:"message"`
	// Ref is the ref at fault, if there is one.
	Ref string `json:"ref,omitempty"`
	// Paths are those in conflict, or the first of them if they are many.
	Paths []string `json:"paths,omitempty"`
	// Position is where the log refused the change, if it did.
	Position wal.Position `json:"position,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// A Failure is the body of every answer that is not a success.
type Failure struct {
	Error *Error `json:"error"`
}

var statusCodes = map[int]string{
	http.StatusBadRequest:            "invalid",
	http.StatusUnauthorized:          "unauthenticated",
	http.StatusForbidden:             "forbidden",
	http.StatusNotFound:              "not_found",
	http.StatusConflict:              "conflict",
	http.StatusGone:                  "expired",
	http.StatusRequestEntityTooLarge: "too_large",
	http.StatusUnprocessableEntity:   "refused",
	http.StatusTooManyRequests:       "too_many_keys",
	http.StatusServiceUnavailable:    "unavailable",
	http.StatusGatewayTimeout:        CodeUnknown,
}

func problem(status int, format string, args ...any) *Error {
	return &Error{Status: status, Code: statusCodes[status], Message: fmt.Sprintf(format, args...)}
}

func invalid(format string, args ...any) error {
	return problem(http.StatusBadRequest, format, args...)
}

// refusal is the error for a verdict other than acceptance.
func refusal(v wal.Verdict) *Error {
	status, code := http.StatusConflict, ""
	switch v.Code {
	case wal.NoRepository:
		status = http.StatusNotFound
	case wal.Exists:
		code = "exists"
	case wal.Moved:
		code = "moved"
	case wal.NotForward:
		code = "needs_force"
	case wal.NoRoomForKey:
		status = http.StatusTooManyRequests
	case wal.Full:
		code = "full"
	case wal.ProtectedFromWriter, wal.ProtectedFromForce, wal.ProtectedFromDelete, wal.DeletesDefault:
		status, code = http.StatusForbidden, "protected"
	case wal.Void, wal.Stale:
		status = http.StatusServiceUnavailable
	default:
	}
	e := problem(status, "%s", v.Code)
	e.Position = v.Position
	if code != "" {
		e.Code = code
	}
	return e
}

// explain returns what a client may be told of an error, and logs the server's own failures.
func (x *exchange) explain(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	if denial, ok := errors.AsType[*access.Denial](err); ok {
		return problem(denial.Status, "%s", denial.Reason)
	}
	switch {
	case errors.Is(err, browse.ErrNotFound), errors.Is(err, maintain.ErrNoRepository):
		return problem(http.StatusNotFound, "%v", err)
	case errors.Is(err, browse.ErrTooLarge):
		return problem(http.StatusRequestEntityTooLarge, "%v", err)
	case errors.Is(err, history.ErrExpired):
		return problem(http.StatusGone, "%v", err)
	case errors.Is(err, compose.ErrEdit):
		return problem(http.StatusUnprocessableEntity, "%v", err)
	case errors.Is(err, maintain.ErrTooManyForks):
		return &Error{Status: http.StatusConflict, Code: "full", Message: err.Error()}
	case errors.Is(err, admit.ErrBusy):
		return problem(http.StatusServiceUnavailable, "%v", admit.ErrBusy)
	}
	if x.ctx.Err() == nil {
		x.Log.WarnContext(x.ctx, "request failed", "route", x.r.Pattern, "path", x.r.URL.Path, "error", err)
	}
	if errors.Is(err, replica.ErrUnknown) {
		return problem(http.StatusGatewayTimeout, "storage did not confirm the change in time, so it may or may not "+
			"have been made, and may yet be: repeat the request unchanged, with its idempotency key if it has one, until it "+
			"is answered. A read that does not show the change proves nothing")
	}
	return problem(http.StatusServiceUnavailable, "%s", replica.Explain(err))
}

func (x *exchange) fail(err error) {
	e := x.explain(err)
	x.w.Retract()
	switch e.Status {
	case http.StatusUnauthorized:
		x.w.Header().Set("WWW-Authenticate", `Basic realm="Kedge"`)
	case http.StatusServiceUnavailable:
		x.w.Header().Set("Retry-After", "1")
	case http.StatusTooManyRequests:
		x.w.Header().Set("Retry-After", "60")
	}
	if e.Position > 0 {
		x.setPosition(e.Position)
	}
	_ = x.reply(e.Status, Failure{e}) // There is nobody left to tell.
}
