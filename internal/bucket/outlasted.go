package bucket

import (
	"context"
	"time"
)

// An outage that a request has outlasted may have ended only for reads. So until a write is answered, that outage and the
// request's wait for a write have writeTime together, and the request ends within 15 s.
const (
	writeTime = 13500 * time.Millisecond
	// A call that hung in the outage is sent again within resendTime of its end.
	resendTime = 2 * time.Second
	// A silence of under pastTicks leaves every wait its whole time.
	pastTicks = 3
	// A write of over smallWriteBytes may rightly take longer.
	smallWriteBytes = 1 << 20
)

// A pastOutage is a time in which storage answered no call, and since which it has answered no write.
type pastOutage struct{ from, to time.Time }

// WaitForWrite is [Monitor.Wait] for a wait that only a write can end, this server's or another's.
func (m *Monitor) WaitForWrite(ctx context.Context) (_ context.Context, done func()) {
	return m.waitUpTo(ctx, m.writeTicksLeft(ctx))
}

// LimitWrite is WaitForWrite for a wait that has a time limit of its own. It changes nothing unless the request has outlasted an outage.
func (m *Monitor) LimitWrite(ctx context.Context) (_ context.Context, done func()) {
	if ticks := m.writeTicksLeft(ctx); ticks > 0 {
		return m.waitUpTo(ctx, ticks)
	}
	return ctx, func() {}
}

// write is [Monitor.call] for one that writes so many bytes.
func (m *Monitor) write(ctx context.Context, name, key string, bytes int64, send func(context.Context) error) error {
	writeTicks := 0
	if bytes <= smallWriteBytes {
		writeTicks = m.writeTicksLeft(ctx)
	}
	err := m.callUpTo(ctx, name, key, writeTicks, send)
	if IsAnswer(err) {
		m.past.Store(nil)
	}
	return err
}

func (m *Monitor) noteOutlastedLocked() {
	if m.unansweredTicks >= pastTicks {
		now := time.Now()
		m.past.Store(&pastOutage{now.Add(-time.Duration(m.unansweredTicks) * tick), now})
	}
}

// writeTicksLeft returns zero unless the request has outlasted an outage.
func (m *Monitor) writeTicksLeft(ctx context.Context) int {
	past := m.past.Load()
	if past == nil || time.Since(past.to) > refillAfter {
		return 0
	}
	b, ok := ctx.Value(budgetKey{}).(*budget)
	if !ok {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	outlasted := min(past.to.Sub(past.from), past.to.Sub(b.begun), past.to.Sub(b.through))
	if outlasted <= 0 || outlasted > budgetTime { // It has paid for that outage, or cannot have been waiting for storage.
		return 0
	}
	outlasted += min(time.Since(past.to), resendTime)
	b.outlasted, b.outlastedAt = outlasted, past.to
	return max(int((writeTime-outlasted)/tick), graceTicks)
}
