package api

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"strings"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/server/reply"
)

// CodeUnknown is the one error after which a change may have been made.
const CodeUnknown = "unknown_outcome"

// codeForbidden means that the token may not make the request.
const codeForbidden = "forbidden"

// CodeConflict means that another change came first.
const CodeConflict = "conflict"

// CodeDamaged means that the bucket cannot give back what was stored. Waiting does not help.
const CodeDamaged = "damaged"

// CodeOverLimit means that one of the operator's limits refused the request.
const CodeOverLimit = "over_limit"

// CodeQueued means that a collection has not begun. If it is asked for again soon, it has its old place.
const CodeQueued = "queued"

// An Error is why a request failed.
type Error = client.Error

// A Failure is the body of every answer that is not a success.
type Failure = client.Failure

var statusCodes = map[int]string{
	http.StatusBadRequest:                   "invalid",
	http.StatusUnauthorized:                 "unauthenticated",
	http.StatusForbidden:                    codeForbidden,
	http.StatusNotFound:                     "not_found",
	http.StatusConflict:                     CodeConflict,
	http.StatusGone:                         "expired",
	http.StatusRequestEntityTooLarge:        "too_large",
	http.StatusRequestedRangeNotSatisfiable: "out_of_range",
	http.StatusUnprocessableEntity:          "refused",
	http.StatusTooManyRequests:              "too_many_keys",
	http.StatusServiceUnavailable:           "unavailable",
	http.StatusGatewayTimeout:               CodeUnknown,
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
	case wal.OtherHash:
		code = "object_format"
	case wal.NotForward:
		code = "needs_force"
	case wal.NoRoomForKey:
		status = http.StatusTooManyRequests
	case wal.Full:
		code = "full"
	case wal.ProtectedFromWriter, wal.ProtectedFromForce, wal.ProtectedFromDelete, wal.ProtectedFromPush, wal.ProtectedFromShadow, wal.ProtectedFromReplacement,
		wal.DeletesDefault,
		wal.Mirrored, wal.ChecksPending, wal.ChecksFailed, wal.Queued:
		status, code = http.StatusForbidden, "protected"
	case wal.Unlandable:
		status = http.StatusUnprocessableEntity
	case wal.Void, wal.Stale, wal.Withdrawn:
		status = http.StatusServiceUnavailable
	default:
	}
	e := problem(status, "%s", v.Code)
	e.Position = uint64(v.Position)
	if code != "" {
		e.Code = code
	}
	return e
}

// otherHash is the error for an id that [git.Hash.Admit] has refused.
func otherHash(reason error) *Error {
	e := refusal(wal.Verdict{Code: wal.OtherHash})
	e.Message = reason.Error()
	return e
}

// explain returns what a client may be told of an error, and logs the server's own failures.
func (x *exchange) explain(err error) *Error {
	if errors.Is(err, replica.ErrUnknown) {
		x.logFailure(err)
		return problem(http.StatusGatewayTimeout, "storage did not confirm the change in time, so it may or may not "+
			"have been made, and may yet be: repeat the request unchanged, with its idempotency key if it has one, until it "+
			"is answered. A read that does not show the change proves nothing")
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	if denial, ok := reply.RefusalOf(err); ok {
		e := problem(denial.Status, "%s", denial.Reason)
		if denial.Limit != nil {
			e.Code = CodeOverLimit
		}
		d, ok := errors.AsType[*access.Denial](err)
		if ok && d.Cause == access.Taken {
			e.Code = "exists"
		}
		e.Suspended = ok && d.Suspended
		return e
	}
	switch {
	case errors.Is(err, browse.ErrNotFound), errors.Is(err, jobs.ErrNoRepository), errors.Is(err, fork.ErrNotRecoverable), errors.Is(err, fork.ErrNoDefaultBranch):
		return problem(http.StatusNotFound, "%v", err)
	case errors.Is(err, browse.ErrTooLarge):
		return problem(http.StatusRequestEntityTooLarge, "%v", err)
	case errors.Is(err, browse.ErrOtherHash), errors.Is(err, maintain.ErrOtherHash):
		return otherHash(err)
	case errors.Is(err, browse.ErrOutOfRange):
		return problem(http.StatusRequestedRangeNotSatisfiable, "%v", err)
	case errors.Is(err, history.ErrExpired):
		return problem(http.StatusGone, "%v", err)
	case errors.Is(err, compose.ErrPatch), errors.Is(err, maintain.ErrGarbageKept):
		return problem(http.StatusConflict, "%v", err)
	case errors.Is(err, compose.ErrEdit), errors.Is(err, fork.ErrBanned):
		return problem(http.StatusUnprocessableEntity, "%v", err)
	case errors.Is(err, fork.ErrTooManyAncestors):
		return &Error{Status: http.StatusConflict, Code: "full", Message: err.Error()}
	case errors.Is(err, cluster.ErrOlderServer), errors.Is(err, maintain.ErrFormatLevel):
		return &Error{Status: http.StatusConflict, Code: "format_level", Message: err.Error()}
	case errors.Is(err, maintain.ErrQueued):
		return &Error{Status: http.StatusServiceUnavailable, Code: CodeQueued, Message: err.Error()}
	case errors.Is(err, jobs.ErrDamaged):
		return &Error{Status: http.StatusInternalServerError, Code: CodeDamaged, Message: x.hideAncestors(err.Error())}
	case errors.Is(err, cost.ErrBusy):
		return problem(http.StatusServiceUnavailable, "%v", cost.ErrBusy)
	}
	x.logFailure(err)
	if loss.Is(err) || errors.Is(err, wal.ErrLostIndex) || errors.Is(err, wal.ErrHeld) || errors.As(err, new(*catalog.Unreadable)) {
		return &Error{Status: http.StatusInternalServerError, Code: CodeDamaged, Message: x.hideAncestors(replica.Explain(err))}
	}
	return problem(http.StatusServiceUnavailable, "%s", replica.Explain(err))
}

func (x *exchange) logFailure(err error) {
	if x.ctx.Err() == nil {
		x.Log.WarnContext(x.ctx, "request failed", "route", x.r.Pattern, "path", x.r.URL.Path, "error", err)
	}
}

var keyInText = regexp.MustCompile(wal.DataPrefix + `[\w.-]+/[\w.-]+/[\w./-]*\w`)

// hideAncestors cuts other repositories' keys in a text to their last part, and takes out those repositories'
// names. Whoever can read a fork can administer a fork of it, so only an administrator of all gets them whole.
// So does a peer, which has no caller here, and hides them as it relays the text.
func (x *exchange) hideAncestors(text string) string {
	if x.caller == nil || (x.grant != nil && x.grant.Allows("*", auth.Admin)) {
		return text
	}
	for _, key := range keyInText.FindAllString(text, -1) {
		if owner := wal.OwnerOf(key); owner != x.caller.Repo() && wal.IsDataKey(key) {
			name := " " + string(owner)
			text = strings.NewReplacer(key, path.Base(key), name+" ", " ANCESTOR ", name+":", " ANCESTOR:").Replace(text)
		}
	}
	return text
}

func (x *exchange) fail(err error) {
	e := x.explain(err)
	x.w.Retract()
	if e.Status != http.StatusRequestedRangeNotSatisfiable {
		x.w.Header().Del("Content-Range")
	}
	switch e.Status {
	case http.StatusUnauthorized:
		x.w.Header().Set("WWW-Authenticate", `Basic realm="Kedge"`)
	case http.StatusServiceUnavailable:
		x.w.Header().Set("Retry-After", "1")
	case http.StatusTooManyRequests:
		x.w.Header().Set("Retry-After", "60")
	}
	reply.SetRetryAfter(x.w.Header(), err)
	if e.Position > 0 {
		x.setPosition(wal.Position(e.Position))
	}
	_ = x.reply(e.Status, Failure{Error: e}) // There is nobody left to tell.
}
