package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/server/api"
)

// Long work gives up after maxStalledAttempts in a row that made no progress.
// The pause between them starts at firstPause, and doubles.
const (
	maxStalledAttempts = 5
	firstPause         = 500 * time.Millisecond
)

const outagePause = 2 * time.Second

// errInterrupted marks an answer that was cut short.
var errInterrupted = errors.New("interrupted")

// BrokeOff reports whether the last answer was cut short, with no reason given.
func BrokeOff(err error) bool { return errors.Is(err, errInterrupted) }

// isTransient reports whether an error is a failure of the network, a server or storage.
func isTransient(err error) bool {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		refusal = refusal.Refusal()
		return refusal.Status >= http.StatusInternalServerError && refusal.Code != api.CodeDamaged
	}
	_, unanswered := errors.AsType[*url.Error](err)
	return unanswered || errors.Is(err, errInterrupted) || errors.Is(err, io.ErrUnexpectedEOF) || isRefusedForNow(err)
}

// isRefusedForNow reports whether a push was refused for a reason that may pass. Git's protocol has only words for that.
func isRefusedForNow(err error) bool {
	if !errors.Is(err, errRefused) {
		return false
	}
	advice := err.Error()[strings.LastIndex(err.Error(), ";")+1:]
	return slices.Contains([]string{" try again shortly", " try again", " push again", " tell the server's operator if this lasts"}, advice)
}

// retry repeats attempt while it fails with a transient error. workDone counts
// the steps completed so far.
func retry(ctx context.Context, progress func(string), workDone func() int, attempt func(context.Context) error) error {
	for stalled := 0; ; {
		before := workDone()
		err := attempt(ctx)
		if ctx.Err() != nil || !isTransient(err) {
			return err
		}
		stalled++
		if workDone() > before {
			stalled = 1
		}
		if stalled == maxStalledAttempts {
			return fmt.Errorf("%w; run the same command again once the server is back", err)
		}
		progress(fmt.Sprintf("Trying again (%v)", err))
		select {
		case <-time.After(firstPause << (stalled - 1)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// hostDown matches what Git says if it gets no connection, or one ends before its answer has.
var hostDown = regexp.MustCompile(`returned error: (5\d\d|429)|Failed to connect|Could not resolve host|Connection (refused|reset|timed out|closed)|` +
	`early EOF|unexpected disconnect|Empty reply from server|transfer closed|RPC failed; (curl \d+|HTTP (5\d\d|429))`)

// isHostDown reports whether Git or Git LFS has failed for want of an answer.
func isHostDown(err error) bool {
	failure, ok := errors.AsType[*gitError](err)
	return (ok && hostDown.MatchString(failure.said)) || errors.Is(err, errLFSDown)
}

// noConnection matches what Git or Git LFS says if nothing listens at an address, or a name is unknown.
var noConnection = regexp.MustCompile(`Failed to connect|Could not resolve host|dial tcp`)

// IsUnreached reports whether an error says that no connection could be made.
func IsUnreached(err error) bool {
	if failure, ok := errors.AsType[*gitError](err); ok {
		return noConnection.MatchString(failure.said)
	}
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
}

// Outlast repeats a read, or other work that is safe to repeat, through outages and refusals for a rate, until ctx ends.
func Outlast(ctx context.Context, progress func(string), read func() error) error {
	for {
		err := read()
		refusal, isRefusal := errors.AsType[*api.Error](err)
		isOverRate := isRefusal && refusal.Status == http.StatusTooManyRequests
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		isOutage := (isTransient(err) && !isUntrusted) || isHostDown(err) || (errors.Is(err, bucket.ErrUnavailable) && bucket.Mistake(err) == "")
		if ctx.Err() != nil || (!isOutage && !isOverRate) {
			return err
		}
		progress(fmt.Sprintf("Trying again (%v)", err))
		clock.Sleep(ctx, outagePause)
	}
}
