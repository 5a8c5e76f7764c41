package bucket

import (
	"context"
	"errors"
	"sync"
	"time"
)

// Each call has [GiveUpAfter] to make progress. A request that goes on after one has given up, because it can do
// without that file or tries again, would have as long for each of the next. So its failed waits spend one budget.
const (
	// budgetTime leaves room for the last waits, and for the answer, in the 15 s within which a request ends in an outage.
	budgetTime = 12 * time.Second
	// Any wait has over leastTicks, which is enough for a store that works.
	leastTicks = 1
	// A long request has its whole budget again once nothing has failed for refillAfter.
	refillAfter = 15 * time.Second
)

type budgetKey struct{}

type budget struct {
	begun time.Time

	mu    sync.Mutex
	spent time.Duration
	// outlasted is the time of an outage that seemed to have ended. It is paid for if a wait fails soon after outlastedAt.
	outlasted   time.Duration
	outlastedAt time.Time
	// through is the end of the last failed wait. Waits that overlap are paid for once.
	through time.Time
}

// WithBudget gives a request, or a piece of work for which requests wait, its own budget for waits that fail.
func WithBudget(ctx context.Context) context.Context {
	return context.WithValue(ctx, budgetKey{}, &budget{begun: time.Now()})
}

// WithoutBudget is for a long job of many parts, of which one must not fail because another has.
func WithoutBudget(ctx context.Context) context.Context {
	return context.WithValue(ctx, budgetKey{}, nil)
}

// Spend charges the budget of ctx, if it has one, for a wait that has ended with [ErrUnavailable].
// A [Monitor] does that for its calls. Whoever waits for another's call must do it too.
func Spend(ctx context.Context, begun time.Time, err error) {
	if !errors.Is(err, ErrUnavailable) {
		return
	}
	b, ok := ctx.Value(budgetKey{}).(*budget)
	if !ok {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if begun.Sub(b.through) > refillAfter {
		b.spent = 0
	}
	if begun.Sub(b.outlastedAt) <= refillAfter {
		b.spent += b.outlasted
	}
	now := time.Now()
	b.spent += min(now.Sub(begun), now.Sub(b.through))
	b.through, b.outlasted = now, 0
}

// SpendOver is [Spend] for a wait on others' small calls. If that has outlasted a limit, one of them has failed, however it has ended.
func SpendOver(ctx context.Context, limit time.Duration, begun time.Time, err error) {
	if time.Since(begun) > limit {
		err = ErrUnavailable
	}
	Spend(ctx, begun, err)
}

// SpendIfFailed is [Spend] for a wait on others' work, which may rightly be long. It is paid for if any call has given up meanwhile.
func SpendIfFailed(ctx context.Context, b Bucket, begun time.Time) {
	if m, ok := b.(*Monitor); ok && m.gaveUpSince(begun) {
		Spend(ctx, begun, ErrUnavailable)
	}
}

// ticksLeft returns for how long the next wait may last, or zero if the budget asks no more of it than of any.
func ticksLeft(ctx context.Context) int {
	b, ok := ctx.Value(budgetKey{}).(*budget)
	if !ok {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	left := budgetTime - b.spent
	if left >= GiveUpAfter || time.Since(b.through) > refillAfter {
		return 0
	}
	return max(int(left/tick), leastTicks)
}
