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
	maxAttempts  = 6
	firstBackoff = 25 * time.Millisecond

	// How long a first attempt may be silent. Each stall doubles it, so a
	// store that is merely slow is waited for in the end.
	briefPatience = time.Second
	bulkPatience  = 5 * time.Second
)

// A finalError is an answer that asking again would not change.
type finalError struct{ error }

// retry calls attempt until it succeeds or fails for good.
func retry(ctx context.Context, patience time.Duration, attempt func(context.Context) error) error {
	for n := 1; ; n++ {
		err := attempt(withPatience(ctx, patience))
		if final, ok := errors.AsType[finalError](err); ok {
			return final.error
		}
		if err == nil || n == maxAttempts || !mayPass(err) {
			return err
		}
		if errors.Is(err, errStalled) {
			patience *= 2
		}
		if backOff(ctx, firstBackoff<<(n-1)) {
			continue
		}
		if errors.Is(err, ctx.Err()) {
			return err
		}
		return fmt.Errorf("%w, after: %w", ctx.Err(), err)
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

// mayPass reports whether err could be gone on the next attempt. That is so of
// all but a refusal: even a 200 can end in an error, or be cut short.
func mayPass(err error) bool {
	switch status := statusOf(err); status {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return true
	case http.StatusNotImplemented:
		return false
	default:
		return status < 300 || status >= 500 || codeOf(err) == "RequestTimeout"
	}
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
