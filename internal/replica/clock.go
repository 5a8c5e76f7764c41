package replica

import (
	"context"
	"sync"
	"time"

	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A clock has been set if it differs by minClockStep from what the time that has passed would make it.
	minClockStep     = time.Minute
	maxClockSettings = 64
)

// A wallClock remembers how the server's clock stood before it was set. Timers count the time that passes whatever
// the clock says, so a server that has run through a jump is not deceived by it.
type wallClock struct {
	mu sync.Mutex
	// settings is oldest first. Each had ended by the time that the next was noticed.
	settings []clockSetting
}

type clockSetting struct{ noticed, reading time.Time }

// at returns what the clock would read if it had not been set since.
func (s clockSetting) at(t time.Time) time.Time { return s.reading.Add(t.Sub(s.noticed)) }

func (c *wallClock) note(reading time.Time) {
	s := clockSetting{noticed: time.Now(), reading: reading.Round(0)} // Round leaves only the date.
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.settings); n == 0 || s.reading.Sub(c.settings[n-1].at(s.noticed)).Abs() >= minClockStep {
		c.settings = append(c.settings[max(0, n+1-maxClockSettings):], s)
	}
}

// Now returns the time by the clock that dates this server's entries.
func (s *Set) Now() time.Time {
	now := s.config.Now()
	s.clock.note(now)
	return now
}

// LeastAge returns how far a date lies from now, before or after, by the clock that dates this server's entries. If that
// has been set within some time, it is also asked as it stood before, and the least answer counts.
func (s *Set) LeastAge(date time.Time, within time.Duration) time.Duration {
	least, c := s.Now().Sub(date).Abs(), &s.clock
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, next := range c.settings[1:] {
		if time.Since(next.noticed) < within {
			least = min(least, c.settings[i].at(time.Now()).Sub(date).Abs())
		}
	}
	return least
}

// DatedHead is [confirm.Reader.SurelyDated].
func (r *Replica) DatedHead(ctx context.Context, marked wal.Position) (commit.Head, error) {
	return r.log.index.SurelyDated(ctx, marked)
}
