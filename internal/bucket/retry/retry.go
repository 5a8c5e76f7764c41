package retry

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
)

const (
	firstBackoff = 25 * time.Millisecond
	maxBackoff   = time.Second

	// These say how long a first attempt may move no bytes. A brief call is retried after
	// 1, 3.5 and 7.5 s, and a bulk one after 6 s, so each has an attempt that begins after an
	// outage of 5 s. The second fits a store that has begun to take 2 s.
	briefStallTimeout = time.Second
	bulkStallTimeout  = 6 * time.Second

	// Each answer earns quickPerAnswer quick retries, and about maxQuick can be saved up.
	quickPerAnswer = 8
	maxQuick       = 256
)

// quickRetries lets a small call that was put off try again after the first backoff, and not after ever longer ones. A push
// needs several such calls in turn, each of which a throttling store may refuse ten times. A store that answers nothing is left in peace.
type quickRetries struct {
	allowed atomic.Bool
	saved   atomic.Int64
}

func (q *quickRetries) earn() {
	if q.saved.Load() < maxQuick {
		q.saved.Add(quickPerAnswer)
	}
}

func (q *quickRetries) spend() bool {
	if !q.allowed.Load() || q.saved.Load() <= 0 {
		return false
	}
	q.saved.Add(-1)
	return true
}

// retry calls send until it succeeds, fails for good, or has long made no
// progress. Each stall lengthens the timeout, in case the store is merely slow.
// MayRetry is nil, or [bucket.Options.MayRetry].
func (b *Bucket) retry(ctx context.Context, firstStallTimeout time.Duration, mayRetry func() bool, send func(*Attempt) error) error {
	stallTimeout, limit := firstStallTimeout, max(bucket.GiveUpAfter, 2*firstStallTimeout)
	t := &transfer{progressed: time.Now(), noteProgress: b.noteProgress, spares: &b.spares, limit: limit}
	patient := mayRetry != nil
	if patient {
		stallTimeout = limit
	}
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		attempt := &Attempt{transfer: t, stallTimeout: stallTimeout}
		err := b.try(ctx, attempt, patient, send)
		if final, ok := errors.AsType[finalError](err); ok {
			return final.error
		}
		if err == nil {
			return err
		}
		t.excuse(attempt.latestEnd())
		left := limit - t.sinceProgress()
		if left <= 0 {
			return fmt.Errorf("%w: %w", bucket.ErrUnavailable, err)
		}
		if errors.Is(err, ErrNotNow) && firstStallTimeout == briefStallTimeout {
			if quick := b.quick.spend(); quick {
				backoff = firstBackoff
			}
		}
		if errors.Is(err, ErrStalled) {
			stallTimeout += firstStallTimeout * 3 / 2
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

// try makes one attempt, and notes what its end shows of the store.
func (b *Bucket) try(ctx context.Context, a *Attempt, isSpare bool, send func(*Attempt) error) error {
	if isSpare && !b.spares.spend() {
		return Final(bucket.ErrPutOff)
	}
	sent := time.Now()
	err := send(a)
	if !errors.Is(err, ErrStalled) && ctx.Err() == nil {
		b.spares.noteReply(sent)
	}
	if bucket.IsAnswer(err) {
		b.quick.earn()
	}
	return err
}

// backOff waits for a random half or more of d, and reports whether ctx lasted.
func backOff(ctx context.Context, d time.Duration) bool { return clock.Sleep(ctx, d/2+rand.N(d/2)) }
