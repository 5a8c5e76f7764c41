package reply

import (
	"errors"
	"net/http"
	"strconv"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/limit"
)

// RequestOf returns what the gate needs to know of a request.
func RequestOf(r *http.Request) access.Request {
	return access.Request{
		Token:     auth.FromRequest(r),
		OnlyReads: r.Method == http.MethodGet || r.Method == http.MethodHead,
		MayDelete: r.Method == http.MethodDelete,
	}
}

// A Refusal is an error that the client is told, with its HTTP status.
type Refusal struct {
	Status int
	Reason string
	// Limit is as in an [access.Denial].
	Limit *limit.Exceeded
}

func (r *Refusal) Error() string { return r.Reason }

var statusOf = map[access.Cause]int{
	access.Forbidden:       http.StatusForbidden,
	access.Unauthenticated: http.StatusUnauthorized,
	access.Malformed:       http.StatusBadRequest,
	access.NotFound:        http.StatusNotFound,
	access.Conflict:        http.StatusConflict,
	access.Taken:           http.StatusConflict,
	access.OverRate:        http.StatusTooManyRequests,
	access.Unavailable:     http.StatusServiceUnavailable,
}

// RefusalOf returns the refusal, or the denial, that an error wraps.
func RefusalOf(err error) (*Refusal, bool) {
	if d, ok := errors.AsType[*access.Denial](err); ok {
		return &Refusal{Status: statusOf[d.Cause], Reason: d.Reason, Limit: d.Limit}, true
	}
	return errors.AsType[*Refusal](err)
}

// SetRetryAfter sets that header, if err is a limit's refusal and waiting helps.
func SetRetryAfter(h http.Header, err error) {
	if d, ok := errors.AsType[*access.Denial](err); ok && d.Cause == access.OverRate {
		h.Set("Retry-After", strconv.Itoa(int(d.Limit.RetryAfter.Seconds())))
	}
}
