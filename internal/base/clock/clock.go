// Package clock waits in a way that a context can end.
package clock

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

// Sleep reports whether the time passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	cost.Of(ctx).Pause()
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
