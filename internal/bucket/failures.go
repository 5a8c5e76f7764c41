package bucket

import (
	"context"
	"errors"
	"time"
)

// leftAfter is how long a caller must have waited for its leaving to count as a failure.
const leftAfter = 3 * time.Second

// Failures counts the calls that the store has failed, whatever it has answered meanwhile.
func (m *Monitor) Failures() int64 { return m.failures.Load() }

func (m *Monitor) countFailure(sent time.Time, err error) {
	left := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
	if !IsAnswer(err) && !errors.Is(err, ErrPutOff) && (!left || time.Since(sent) >= leftAfter) {
		m.failures.Add(1)
	}
}
