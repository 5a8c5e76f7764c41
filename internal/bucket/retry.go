package bucket

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/aws/smithy-go"
)

const (
	firstBackoff = 25 * time.Millisecond
	maxBackoff   = time.Second

	// These say how long a first attempt may move no bytes. A brief call is retried after
	// 1, 3 and 7 s, and a bulk one after 6 s, so each has an attempt that begins after an
	// outage of 5 s.
	briefStallTimeout = time.Second
	bulkStallTimeout  = 6 * time.Second
	// A call is given up once it has made no progress for this long. That bounds a
	// fault of one key or one kind of request, which a [Monitor] does not see.
	giveUpAfter = downTicks * tick
)

// A finalError is an answer that asking again would not change.
type finalError struct{ error }

func (f finalError) Unwrap() error { return f.error }

type mayRetryKey struct{}

// patiently is for a caller that repeats a request at a pace of its own. An attempt may be
// silent for as long as a whole call, and another follows only if mayRetry says so.
func patiently(ctx context.Context, mayRetry func() bool) context.Context {
	return context.WithValue(ctx, mayRetryKey{}, mayRetry)
}

// retry calls attempt until it succeeds, fails for good, or has long made no
// progress. Each stall doubles the timeout, in case the store is merely slow.
func retry(ctx context.Context, firstStallTimeout time.Duration, attempt func(context.Context) error) error {
	t := &transfer{progressed: time.Now()}
	stallTimeout, limit := firstStallTimeout, max(giveUpAfter, 2*firstStallTimeout)
	mayRetry, patient := ctx.Value(mayRetryKey{}).(func() bool)
	if patient {
		stallTimeout = limit
	}
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		watched := t.attempt(ctx, stallTimeout)
		err := attempt(watched)
		if final, ok := errors.AsType[finalError](err); ok {
			return final.error
		}
		if err == nil || !isTransient(err) {
			return err
		}
		t.excuse(dueOf(watched))
		left := limit - t.sinceProgress()
		if left <= 0 {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if errors.Is(err, errStalled) {
			stallTimeout *= 2
		}
		stallTimeout = max(firstStallTimeout, min(stallTimeout, left))
		if patient && (!mayRetry() || !backOff(ctx, backoff) || !mayRetry()) {
			return err
		}
		if patient {
			stallTimeout = limit
			continue
		}
		if due := time.Now().Add(backoff); backOff(ctx, backoff) {
			t.excuse(due)
			continue
		}
		if errors.Is(err, context.Cause(ctx)) {
			return err
		}
		return fmt.Errorf("%w, after: %w", context.Cause(ctx), err)
	}
}

// backOff waits for a random half or more of d, and reports whether ctx lasted.
func backOff(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d/2 + rand.N(d/2)):
		return true
	case <-ctx.Done():
		return false
	}
}

// isTransient reports whether err could be gone on the next attempt. That is so of
// all but a refusal: even a 200 can end in an error, or be cut short.
func isTransient(err error) bool {
	switch status := statusOf(err); status {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return true
	case http.StatusNotImplemented:
		return false
	default:
		return status < 300 || status >= 500 || codeOf(err) == "RequestTimeout" || isDamaged(err)
	}
}

// isDamaged reports whether the store has refused a body that did not match its checksum.
func isDamaged(err error) bool {
	code := codeOf(err)
	return code == "XAmzContentSHA256Mismatch" || code == "BadDigest"
}

// statusOf returns the HTTP status behind err, or 0 if there was no answer.
func statusOf(err error) int {
	var answer interface{ HTTPStatusCode() int }
	if !errors.As(err, &answer) {
		return 0
	}
	return answer.HTTPStatusCode()
}

// codeOf returns S3's name for err, if it has one.
func codeOf(err error) string {
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		return api.ErrorCode()
	}
	return ""
}
