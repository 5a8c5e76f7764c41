// Package age tells how old a position is, at least, without believing any wall clock.
//
// The bucket has one counter. A server raises it by as long as it has itself known the present version, in
// monotonic time, so the counter never runs fast, and stands still while no server runs. A position
// is dated by a value that was read after it was logged, and is older than that value's end.
package age

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// Key is where the bucket has the counter.
	Key = "maintain/ticks"

	// The counter is raised ticksPerWindow times in a retention window, within these bounds.
	ticksPerWindow = 100
	minInterval    = 200 * time.Millisecond
	maxInterval    = 10 * time.Second

	// No bucket repeats a swap that may have landed.
	maxFailedStarts = 8
)

// A Clock is one process's view of the counter. It starts no goroutine.
type Clock struct {
	bucket   bucket.Bucket
	interval time.Duration

	mu   sync.Mutex
	last reading
}

// A reading is one version of the counter. If that is absent or damaged, its value is zero.
type reading struct {
	counter counter
	version bucket.Version
	// seen is when this process learned of the version. Its value had been worked out by counted, which is
	// earlier only for its author. So the time that writes take is lost only when the author changes.
	seen, counted time.Time
	own           bool
}

func (r reading) at(t time.Time) Moment {
	value := r.counter.Value
	if value == 0 {
		return Moment{}
	}
	return Moment{counter: r.counter, landed: value + ticks(r.seen.Sub(r.counted)) + 1, at: value + ticks(t.Sub(r.counted))}
}

// NewClock returns a clock whose ticks suit a retention window.
func NewClock(b bucket.Bucket, retain time.Duration) *Clock {
	return &Clock{bucket: b, interval: min(max(retain/ticksPerWindow, minInterval), maxInterval)}
}

// CheckStored fails if the stored bytes are not a counter.
func CheckStored(data []byte) error {
	_, err := decode(data)
	return err
}

// Interval returns how often a server should call [Clock.Read] and then [Clock.RaiseIfDue].
func (c *Clock) Interval() time.Duration { return c.interval }

// Lag returns by how much an age can fall short while servers do so.
func (c *Clock) Lag() time.Duration { return 3 * c.interval }

// Now returns the present moment by the last read. Its tick may be stale, and so must date nothing.
func (c *Clock) Now() Moment { return c.latest().at(time.Now()) }

// Read returns the present moment by a new read. It starts the counter if there is none.
func (c *Clock) Read(ctx context.Context) (now Moment, err error) {
	err = bucket.AgainIfUnanswered(func() (err error) {
		now, err = c.readOrStart(ctx)
		return err
	})
	return now, err
}

func (c *Clock) readOrStart(ctx context.Context) (Moment, error) {
	for failures := 0; ; {
		r, err := c.read(ctx)
		// One bad answer is no proof of damage.
		isLost := (err == nil && r.version == bucket.Absent) || (errors.Is(err, errDamaged) && c.isAbandoned(r))
		if !isLost {
			return r.at(time.Now()), err
		}
		// Any start is safe, since lower ticks are then dated by it. This one is likely to be above those of a lost counter.
		r, err = c.swap(ctx, r, counter{Value: wal.Tick(max(1, time.Now().UnixMilli())), Start: rand.Uint64()}, time.Now())
		if !errors.Is(err, bucket.ErrConflict) {
			failures++
		}
		if err == nil || errors.Is(err, bucket.ErrUnavailable) || failures == maxFailedStarts {
			return r.at(time.Now()), err
		}
	}
}

// Peek is Read for a caller who may not write. Its tick must date nothing.
func (c *Clock) Peek(ctx context.Context) (Moment, error) {
	r, err := c.read(ctx)
	return r.at(time.Now()), err
}

// RaiseIfDue raises the counter if this process did so an interval ago, or if nobody has for two.
func (c *Clock) RaiseIfDue(ctx context.Context) error {
	r, now := c.latest(), time.Now()
	isDue := c.isAbandoned(r) || (r.own && now.Sub(r.counted) >= c.interval/2)
	if r.counter.Value == 0 || !isDue {
		return nil
	}
	next := r.at(now).raised(ticks(c.interval * 3 / 2))
	counted := r.counted.Add(time.Duration(next.Value-r.counter.Value) * time.Millisecond)
	if _, err := c.swap(ctx, r, next, counted); !errors.Is(err, bucket.ErrConflict) {
		return err
	}
	return nil
}

func (c *Clock) isAbandoned(r reading) bool { return time.Since(r.seen) >= c.interval*7/4 }

func (c *Clock) latest() reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last
}

func (c *Clock) read(ctx context.Context) (reading, error) {
	known := c.latest()
	data, info, err := c.bucket.Get(ctx, Key, bucket.Absent)
	now := time.Now()
	if errors.Is(err, bucket.ErrNotFound) {
		return reading{}, nil
	} else if err != nil {
		return reading{}, fmt.Errorf("read %s: %w", Key, err)
	}
	got := reading{version: info.Version, seen: now, counted: now}
	got.counter, err = decode(data)
	return c.adopt(known, got), err
}

func (c *Clock) swap(ctx context.Context, old reading, next counter, counted time.Time) (reading, error) {
	known := c.latest()
	version, err := c.bucket.Swap(ctx, Key, old.version, next.encode())
	if err != nil {
		return reading{}, fmt.Errorf("raise %s: %w", Key, err)
	}
	return c.adopt(known, reading{counter: next, version: version, seen: time.Now(), counted: counted, own: true}), nil
}

// adopt takes the result of a call that was sent when known was the last reading, and returns the best reading of that version.
func (c *Clock) adopt(known, got reading) reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	if got.version == c.last.version && got.counter.Value == c.last.counter.Value && !got.own {
		return c.last
	}
	// A lower value is a late answer, unless nothing was learned meanwhile. Then the counter was begun anew.
	if got.counter.Value >= c.last.counter.Value || c.last.version == known.version {
		c.last = got
	}
	return got
}
