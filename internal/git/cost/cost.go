// Package cost lets the code that expands objects tell the server what a request
// is about to use. A few stored or pushed kilobytes can expand to gigabytes, so the
// request itself does not show that.
package cost

import "context"

// A Meter is told of bytes before they are produced. It may wait, and its error ends
// the work. It is safe for concurrent use.
type Meter interface {
	Spend(bytes int64) error
}

type meterKey struct{}

// With returns a context whose work is reported to m.
func With(ctx context.Context, m Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

// Of returns the meter of a context. Work that no client asked for is free.
func Of(ctx context.Context) Meter {
	if m, ok := ctx.Value(meterKey{}).(Meter); ok {
		return m
	}
	return free{}
}

type free struct{}

func (free) Spend(int64) error { return nil }
