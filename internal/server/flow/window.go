package flow

import (
	"time"

	"kedge.dev/kedge/internal/base/trial"
)

// When a link is full, all that its connections have on their way beyond its capacity waits in its queue, and a small answer
// waits behind that. The link may be the clients', and be filled by many servers with one answer each, so link.go cannot see it.
// So a long answer that meets a queue has only as much on its way as its client has lately taken in a round trip and a little
// more. While the queue is short, that lets it go ever faster. See journal/decisions/windows.md.
const (
	// The first unboundBytes of an answer are left to the kernel, so the fetch of a large push overtakes the clones.
	unboundBytes = 4 << 20
	// A window lasts for one and a half of the shortest round trip, and windowSlack. It has at least leastWindowBytes and leastSegments.
	windowSlack      = 5 * time.Millisecond
	leastWindowBytes = 128 << 10
	leastSegments    = 4
	// It is fitted once in windowPeriod, until no queue has shown for windowHold. A small buffer costs more wake-ups.
	windowPeriod = 20 * time.Millisecond
	windowHold   = time.Second
	// A client beyond maxNearTrip may have a line with delays and losses of its own. But a connection that began behind a queue
	// seems farther than it is, and segments over internetBytes do not cross the internet. So with those it may be twice as far.
	maxNearTrip   = 10 * time.Millisecond
	internetBytes = 1500
)

// A progress is what the kernel knows of a connection.
type progress struct {
	acknowledged       int64
	segmentBytes       int
	trip, shortestTrip time.Duration
}

func (p progress) isNear() bool {
	return p.shortestTrip <= maxNearTrip || (p.segmentBytes > internetBytes && p.shortestTrip <= 2*maxNearTrip)
}

// A window bounds the bytes that a connection has sent or queued, and that are not yet acknowledged.
type window struct {
	// bytes is zero while there is no bound.
	bytes int
	// The period began at began, unless that is zero, when so many bytes had been acknowledged.
	began        time.Duration
	acknowledged int64
	// until is when the bound ends, unless a queue shows again.
	until time.Duration
}

// next ends a period, and begins another.
func (w window) next(at time.Duration, p progress) window {
	next := window{began: at, acknowledged: p.acknowledged, until: w.until}
	if p.trip-p.shortestTrip > maxQueueDelay {
		next.until = at + windowHold
	}
	if w.began != 0 && at < next.until && p.isNear() {
		rate := float64(p.acknowledged-w.acknowledged) / (at - w.began).Seconds()
		lasting := p.shortestTrip*3/2 + time.Duration(trial.Int("windowms", int(windowSlack/time.Millisecond)))*time.Millisecond
		next.bytes = max(int(rate*lasting.Seconds()), leastWindowBytes, trial.Int("windowsegs", leastSegments)*p.segmentBytes)
	}
	return next
}

// fitWindow comes before each write, which will bring the answer to so many bytes.
func (c *Conn) fitWindow(sent int64) {
	var next window
	if trial.On("window") && sent > int64(trial.Int("windowafter", unboundBytes>>10))<<10 {
		if c.window.began != 0 && now()-c.window.began < windowPeriod {
			return
		}
		if p, known := c.progress(); known {
			next = c.window.next(now(), p)
		}
	}
	if next.bytes != c.window.bytes {
		c.setWindow(next.bytes)
	}
	c.window = next
}
