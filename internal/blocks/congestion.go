package blocks

import (
	"context"
	"sync"
	"time"
)

// Bulk that is on its way waits in the queues of links, ahead of the log and of what requests need. A large zone's
// servers share links, and may all be cold at once. So each has only as much on its way as arrives promptly.
const (
	// A lane for bulk is halved up to maxHalvings times. That leaves a stripe or two.
	maxHalvings = 4
	// After idleTime nothing is known of the links, so it has startHalvings.
	startHalvings = 3
	idleTime      = 5 * time.Second
)

// A congestion says how far the lanes for bulk are narrowed. It changes once in a round trip, as in TCP.
type congestion struct {
	mu       sync.Mutex
	halvings int
	// changed is when halvings did, and active when a read last began or ended.
	changed, active time.Time
}

// present returns the halvings for a read that is to begin.
func (c *congestion) present() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.active) > idleTime {
		c.halvings = max(c.halvings, startHalvings)
	}
	c.active = time.Now()
	return c.halvings
}

// note is told of a read that has ended, and the time in which it would have been prompt.
func (c *congestion) note(begun time.Time, prompt time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.active = time.Now()
	switch took := time.Since(begun); {
	case begun.Before(c.changed):
		return
	case took > 2*prompt:
		c.halvings = min(c.halvings+1, maxHalvings)
	case took <= prompt:
		c.halvings = max(c.halvings-1, 0)
	default:
		return
	}
	c.changed = time.Now()
}

// yields reports whether a lane's reads make way for others.
func (s *Store) yields(l lane) bool {
	return (l == forLater || l == forBulk) && len(s.config.Neighbours()) > smallZone
}

// acquire takes room in a lane for a read, and returns how much. In a narrowed lane each read takes more.
func (s *Store) acquire(ctx context.Context, l lane, bytes int64) (int64, error) {
	if s.yields(l) {
		// The rest wait at the door, so that each is weighed when its turn comes.
		if err := s.doors[l].Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer s.doors[l].Release(1)
		bytes <<= s.congestion.present()
	}
	bytes = min(bytes, s.laneBytes)
	return bytes, s.limits[l].Acquire(ctx, bytes)
}
