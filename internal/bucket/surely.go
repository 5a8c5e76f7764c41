package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/guard"
)

const (
	// A swap that is silent is sent again after 1.5, 3.5 and 6 s, so the last follows an outage of 5 s.
	firstResend = 1500 * time.Millisecond
	resendStep  = 500 * time.Millisecond
	// One that has failed is sent again after a pause, which doubles from firstResendPause to a second.
	firstResendPause = 25 * time.Millisecond
)

// ErrReplaced means that another writer has replaced an object, either before a swap that got no answer or after it had landed.
var ErrReplaced = errors.New("a swap got no answer, and the object has been changed since")

// ErrTransient matches the failure of a Swap that may pass, and that was not repeated since it may have landed. Whoever tries again should pause first.
var ErrTransient = errors.New("the failure may pass")

// SwapSurely is a Swap that outlasts what any other call does: a hung connection, or a brief outage. It is for bytes that never recur.
// All its requests have one condition, so at most one lands, and a read tells whether one has.
// After any error other than [ErrConflict] the outcome is unknown.
func SwapSurely(ctx context.Context, b Bucket, key string, old Version, body []byte) (version Version, err error) {
	defer func(begun time.Time) { Spend(ctx, begun, err) }(time.Now())
	ctx, done := Wait(ctx, b)
	defer done()
	if m, ok := b.(*Monitor); ok && len(body) <= smallWriteBytes {
		var stop func()
		ctx, stop = m.LimitWrite(ctx) // Each request that is sent again would have that time anew.
		defer stop()
	}
	type answer struct {
		version Version
		err     error
	}
	var (
		requests sync.WaitGroup
		answers  = make(chan answer)
		last     error
		landed   atomic.Pointer[Version]
	)
	defer func() {
		requests.Wait()
		if v := landed.Load(); v != nil { // This process may have stood still, and so be late to see the answer.
			version, err = *v, nil
		}
	}()
	ctx, cancel := context.WithTimeoutCause(ctx, SwapTimeout(len(body)), ErrUnanswered)
	defer cancel()
	next := time.NewTimer(0)
	defer next.Stop()
	for sent, gap, pause := 0, firstResend, firstResendPause; ; {
		select {
		case <-next.C:
			sent++
			next.Reset(gap)
			gap += resendStep
			requests.Go(func() {
				var a answer
				a.err = guard.Run(func() (err error) {
					a.version, err = b.Swap(ctx, key, old, body)
					return err
				})
				if a.err == nil {
					landed.Store(&a.version)
				}
				select {
				case answers <- a:
				case <-ctx.Done():
				}
			})
		case a := <-answers:
			if sent > 1 && errors.Is(a.err, ErrConflict) {
				a.version, a.err = findSwapped(ctx, b, key, old, body)
			}
			if last = a.err; !errors.Is(last, ErrTransient) || errors.Is(last, ErrUnavailable) {
				return a.version, last
			}
			next.Reset(pause)
			gap, pause = firstResend, min(2*pause, time.Second)
		case <-ctx.Done():
			if last != nil {
				return Absent, fmt.Errorf("%w, after: %w", context.Cause(ctx), last)
			}
			return Absent, context.Cause(ctx)
		}
	}
}

// findSwapped follows the conflict of a swap that may have lost to its own earlier request.
func findSwapped(ctx context.Context, b Bucket, key string, old Version, body []byte) (Version, error) {
	data, info, err := b.Get(ctx, key, old)
	switch {
	case err == nil && bytes.Equal(data, body):
		return info.Version, nil
	case errors.Is(err, ErrUnchanged), errors.Is(err, ErrNotFound) && old == Absent:
		return Absent, fmt.Errorf("the store turns away a second writer: %w", ErrTransient)
	case err == nil, errors.Is(err, ErrNotFound):
		return Absent, ErrReplaced
	}
	return Absent, err
}

// SwapTimeout is how long an answer to a swap is awaited. Its body has the time that it would take on a very slow link.
func SwapTimeout(bodyBytes int) time.Duration {
	const slowBytesPerSecond = 16 << 10
	return GiveUpAfter + time.Duration(bodyBytes)*time.Second/slowBytesPerSecond
}
