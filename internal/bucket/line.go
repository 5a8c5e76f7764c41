package bucket

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

// A Line is a lock that is held across calls to the store. If the store fails the holder, it fails
// those who are waiting too, or each would take as long to find that out in its turn.
type Line struct {
	turn    chan struct{}
	failure atomic.Pointer[error]
}

// NewLine returns an empty one.
func NewLine() *Line { return &Line{turn: make(chan struct{}, 1)} }

// Do runs fn in its turn.
func (l *Line) Do(ctx context.Context, fn func() error) error {
	cost.Of(ctx).Pause()
	before, begun := l.failure.Load(), time.Now()
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		Spend(ctx, begun, context.Cause(ctx))
		return context.Cause(ctx)
	}
	if failure := l.failure.Load(); failure != before {
		Spend(ctx, begun, *failure)
		return *failure
	}
	// One that has little of its budget left gives up early, which says nothing of the store.
	isHasty, err := ticksLeft(ctx) > 0, fn()
	if errors.Is(err, ErrUnavailable) && ctx.Err() == nil && !isHasty {
		l.failure.Store(&err)
	}
	return err
}
