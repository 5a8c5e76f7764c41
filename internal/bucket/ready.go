package bucket

import (
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

// Ready returns nil if storage is answering. It sends a request of its own
// only if other traffic has not just shown that.
func (m *Monitor) Ready(ctx context.Context) error {
	m.mu.Lock()
	answered := m.answered
	m.mu.Unlock()
	if time.Since(answered) < pingTicks*tick+2*m.SlowRead() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	// The ping's last attempt outlasts the wait, so that a late answer serves the next caller.
	outcome := make(chan error, 1)
	go func() {
		begun, mayRetry := time.Now(), func() bool { return ctx.Err() == nil }
		err := m.ping(context.Background(), mayRetry)
		for ; errors.Is(err, ErrPutOff); err = m.ping(context.Background(), mayRetry) { // Another is under way.
			if !clock.Sleep(ctx, readyGap) {
				return
			}
			if m.hasAnsweredSince(begun) {
				err = nil
				break
			}
		}
		outcome <- err
	}()
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.answered) < readyTimeout {
		return nil
	}
	return ErrUnavailable // No call has failed. The store may be as slow for all, and then no peer should take over.
}

func (m *Monitor) hasAnsweredSince(t time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.answered.After(t)
}
