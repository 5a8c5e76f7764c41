package standin

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// Go's timers fire up to this late, which is half of a fast store's read.
const timerSlack = time.Millisecond

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return true
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

// sleepUntil returns at due, as precisely as it can, unless ctx ends first. It
// leaves the last millisecond to the kernel's finer timers.
func sleepUntil(ctx context.Context, due time.Time) {
	if !sleep(ctx, time.Until(due)-timerSlack) {
		return
	}
	if rest := time.Until(due); rest > 0 {
		timeout := unix.NsecToTimeval(rest.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // a signal may end it early
	}
	sleep(ctx, time.Until(due))
}
