package bucket

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

const (
	// Whatever its line's pace, a read pauses by pauseStep for each time that it has been refused, up to a bound.
	pauseStep      = 5 * time.Millisecond
	maxPause       = 500 * time.Millisecond
	maxUrgentPause = 50 * time.Millisecond
	// maxRefusals ends the read of a key that is always refused, while others are not. For a bulk read that takes over a minute.
	maxRefusals = 200
)

// ErrPutOff means that a [Turn] has read nothing, since the store is throttling. [Monitor.Pace] tries again.
var ErrPutOff = errors.New("storage is throttling")

// A Priority chooses a paced read's line.
type Priority int

const (
	// Bulk is for reads that can wait, such as a clone's.
	Bulk Priority = iota
	// Urgent is for the log's files, and for what a change needs.
	Urgent
	priorities
)

// A caller is one request. Work that no request has asked for has the nil caller.
type caller struct{ priority Priority }

type callerKey struct{}

// WithCaller returns a context whose paced reads take turns with those of other callers, however many each has.
func WithCaller(ctx context.Context, p Priority) context.Context {
	return context.WithValue(ctx, callerKey{}, &caller{p})
}

func callerOf(ctx context.Context) *caller {
	c, _ := ctx.Value(callerKey{}).(*caller)
	return c
}

// PriorityOf returns what was given to [WithCaller], or Bulk.
func PriorityOf(ctx context.Context) Priority {
	if c := callerOf(ctx); c != nil {
		return c.priority
	}
	return Bulk
}

// A Turn is the right to ask for one read of a key, from one goroutine.
type Turn struct {
	monitor *Monitor
	key     string
	place   place
	// granted says that its line has let it through, and it has sent nothing since.
	granted  bool
	refusals int
	// hopeless and mayBeOutage are what its last refusal showed.
	hopeless, mayBeOutage bool
}

// Pace calls try until that returns anything but [ErrPutOff], and waits in line between the calls.
// Try must hold nothing when it returns, so that no other read waits behind this one.
//
// A store throttles by prefix, and a repository's records have the same one as its packs. Reads that can be many come
// this way, and leave a share to the committer's few, which do not. See [throttle] for the rule.
func (m *Monitor) Pace(ctx context.Context, key string, p Priority, try func(*Turn) error) error {
	t := &Turn{monitor: m, key: key, place: place{priority: p, begun: time.Now()}}
	err := try(t)
	if !errors.Is(err, ErrPutOff) {
		return err
	}
	ctx, done := m.Wait(ctx)
	defer done()
	t.place.caller = callerOf(ctx)
	for errors.Is(err, ErrPutOff) {
		clock.Sleep(ctx, t.pause())
		t.granted = false
		if !t.hopeless && t.refusals < maxRefusals {
			t.granted = m.throttles.await(ctx, key, &t.place)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !t.granted {
			return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
		}
		err = try(t)
		if t.granted {
			m.throttles.giveBack(key, p)
		}
	}
	return err
}

func (t *Turn) pause() time.Duration {
	most := maxPause
	if t.place.priority == Urgent || t.mayBeOutage {
		most = maxUrgentPause
	}
	return min(time.Duration(t.refusals)*pauseStep, most)
}

// ReadAt is [Bucket.ReadAt], but fails with [ErrPutOff] where it would wait for a store that throttles.
func (t *Turn) ReadAt(ctx context.Context, dst []byte, offset int64, opts ...Option) error {
	throttles := &t.monitor.throttles
	if !t.granted && !throttles.admit(t.key, t.place.priority) {
		return ErrPutOff
	}
	t.granted = false
	begun := time.Now()
	err := t.monitor.ReadAt(ctx, t.key, dst, offset, append(opts, paced)...)
	switch {
	case errors.Is(err, ErrPutOff):
		t.refusals++
		t.hopeless, t.mayBeOutage = throttles.refused(t.key, &t.place, time.Since(begun))
	case IsAnswer(err):
		throttles.answered(t.key, begun)
	}
	return err
}

// IsThrottled reports whether the store is refusing most reads of a key's prefix. It counts requests, not bytes, so larger ones get further.
func (m *Monitor) IsThrottled(key string) bool { return m.throttles.shareOf(key) > 0.5 }

// Paced returns b with each ReadAt in the line for [Bulk], if b is a Monitor.
func Paced(b Bucket) Bucket {
	if m, ok := b.(*Monitor); ok {
		return pacedMonitor{m}
	}
	return b
}

type pacedMonitor struct{ *Monitor }

func (m pacedMonitor) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...Option) error {
	return m.Pace(ctx, key, Bulk, func(t *Turn) error { return t.ReadAt(ctx, dst, offset, opts...) })
}
