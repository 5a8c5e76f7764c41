package cost

import (
	"context"
	"sync/atomic"
)

// A Tallier is a [Meter] that tells a person how far long work has come.
type Tallier interface {
	Tally(what string, total int) *atomic.Int64
}

// Tally returns a counter for some items that are about to be done, such as "objects written". Total is zero if it is not known.
func Tally(ctx context.Context, what string, total int) *atomic.Int64 {
	if t, ok := Of(ctx).(Tallier); ok {
		return t.Tally(what, total)
	}
	return new(atomic.Int64)
}
