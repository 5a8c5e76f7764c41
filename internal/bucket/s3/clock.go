package s3

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

// clockWitnesses is how many replies in a row must agree that a time has come, so that one wrong date changes nothing.
const clockWitnesses = 3

// A storeClock follows the dates of the store's replies.
type storeClock struct {
	mu sync.Mutex
	// latest has the newest first.
	latest [clockWitnesses]struct{ date, received time.Time }
}

func (c *storeClock) note(reply http.Header) {
	date, err := http.ParseTime(reply.Get("Date"))
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	copy(c.latest[1:], c.latest[:])
	c.latest[0].date = date
	c.latest[0].received = time.Now()
}

// Reached implements [bucket.Clock].
func (d *Driver) Reached() time.Time {
	c := &d.transport.clock
	c.mu.Lock()
	defer c.mu.Unlock()
	var times [clockWitnesses]time.Time
	for i, reply := range c.latest {
		if !reply.received.IsZero() {
			times[i] = reply.date.Add(time.Since(reply.received))
		}
	}
	return slices.MinFunc(times[:], time.Time.Compare)
}
