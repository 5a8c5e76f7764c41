package maintain

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

// The store's clock may be wrong, so the servers' clocks are a second witness. Each change has the time of the
// server that took it. They can only keep a change for longer, so nothing is lost unless they are wrong too.

// clockSlack is by how much the two witnesses may differ.
const clockSlack = time.Minute

// heldByClocks is one of [Report.HeldBack].
const heldByClocks = "by the servers' clocks their window has not passed; if the store's clock is right and has been, add --trust-store-clock"

// isYoung reports whether something that a server has dated is short of an age, by this server's clock, even as that stood before a jump. A date
// that lies as far ahead shows only that one of the two is wrong. So nothing is kept for more than twice that age longer.
func (c collector) isYoung(date time.Time, age time.Duration) bool {
	return !c.trustsStoreClock && c.config.Replicas.LeastAge(date, age) < age-clockSlack
}

func (c collector) anyIsYoung(age time.Duration, unixDates ...int64) bool {
	return slices.ContainsFunc(unixDates, func(unix int64) bool { return c.isYoung(time.Unix(unix, 0), age) })
}

// heedingClocks returns a collector whose time is so early that no change leaves the window while the servers' clocks call it young.
func (c collector) heedingClocks(ctx context.Context, s *wal.State) (collector, error) {
	due := s.Timeline.Reached(c.now.Add(-c.retain))
	if c.retain <= clockSlack || due == 0 {
		return c, nil
	}
	first := due + 1
	for e, err := range history.Back(ctx, s, c.replica.ReadFile, due) {
		if err != nil && !loss.Is(err) { // Lost events must be able to expire.
			return c, err
		}
		if err != nil || !c.isYoung(time.UnixMilli(e.UnixMillis), c.retain) {
			break // All before it were logged earlier still.
		}
		first = e.Position
	}
	for _, d := range s.Recoverable {
		if c.isYoung(time.UnixMilli(d.UnixMillis), c.retain) {
			first = min(first, d.Position)
		}
	}
	if first > due {
		return c, nil
	}
	c.progressf("The store's clock and the servers' disagree on the age of position %d, so all from there on is kept", first)
	c.now, c.disputed = s.Timeline.DateOf(first).Add(c.retain), due
	return c, nil
}

// sparingLater keeps a horizon from passing what has been logged during the collection, whatever date the store gives that.
func (c collector) sparingLater(horizon wal.Position) wal.Position {
	if c.began == 0 || c.retain <= clockSlack {
		return horizon
	}
	return min(horizon, c.began)
}
