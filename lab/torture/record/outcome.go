package record

import (
	"cmp"
	"errors"
	"net"
	"net/http"
	"regexp"
	"strings"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
)

// Git's protocol gives a refusal's reason only in words. A push's refusal that
// matches none of these is taken to be for a wrong old value, which is the
// reading that the checker holds to the most.
var (
	saysMissing     = regexp.MustCompile(`(?i)not our ref|neither in the pack nor|neither it nor the repository|missing`)
	saysProtected   = regexp.MustCompile(`(?i)protected`)
	saysUnavailable = regexp.MustCompile(`(?i)storage|unavailable|try again|internal error|disk has no room`)
)

// errWrong marks an answer that arrived whole and is not sound.
var errWrong = errors.New("wrong answer")

// errCutBody marks an answer of the API or of LFS that ended after its status had come.
var errCutBody = errors.New("the body was cut off")

func outcome(kind history.Kind, err error) history.Outcome {
	if err == nil {
		return history.OK
	}
	if errors.Is(err, errWrong) || errors.Is(err, client.ErrPartlyAccepted) {
		return history.Wrong
	}
	if op, ok := errors.AsType[*net.OpError](err); (ok && op.Op == "dial") || errors.Is(err, errUnlisted) {
		return history.Refused
	}
	if kind == history.Fetch && notFound(err) {
		return history.Missing
	}
	if failure, ok := errors.AsType[*apiError](err); ok {
		return failure.outcome(kind)
	}
	if _, ok := errors.AsType[*client.StatusError](err); ok {
		return history.Refused
	}
	refusal, ok := errors.AsType[*client.RefusedError](err)
	switch {
	case !ok, kind == history.Push && !refusal.Reported:
		return history.Unknown
	case kind == history.Push && saysProtected.MatchString(refusal.Message):
		return history.Denied
	case saysMissing.MatchString(refusal.Message):
		return history.Missing
	case kind != history.Push || saysUnavailable.MatchString(refusal.Message):
		return history.Refused
	default:
		return history.Conflict
	}
}

// outlastedWindow reports whether a push was rightly refused for its age, which says nothing of its old values.
func outlastedWindow(e *history.Event, retain time.Duration) bool {
	saysSo := e.Outcome == history.Conflict && strings.Contains(e.Message, "began before the retention window")
	return saysSo && e.End.Sub(cmp.Or(e.Listed, e.Start)) >= retain
}

// notFound recognises "no such repository", which in protocol v2 may come after the handshake.
func notFound(err error) bool {
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok {
		return refusal.Message == "repository not found"
	}
	status, ok := errors.AsType[*client.StatusError](err)
	return ok && status.Code == http.StatusNotFound
}
