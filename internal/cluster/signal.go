package cluster

import (
	"context"
	"time"
)

// A signal wakes one goroutine. Raising it many times counts as once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait reports whether the signal was raised before ctx ended.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}

// await reports whether the time came before a wake-up or the end of ctx.
func await(ctx context.Context, wake signal, due <-chan time.Time) bool {
	select {
	case <-due:
		return true
	case <-wake:
	case <-ctx.Done():
	}
	return false
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
