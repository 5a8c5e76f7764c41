package flow

import (
	"context"

	"kedge.dev/kedge/internal/base/cost"
)

// Upkeep returns a context for work that no client asked for. It takes turns at the processors, with an
// owner's share if it is urgent and otherwise with the strangers'. Nothing else of it is counted.
// The work must end with a [cost.Meter.Pause].
func (c *Controller) Upkeep(ctx context.Context, urgent bool) context.Context {
	t := &Ticket{c: c, ctx: ctx, account: c.leisurely, arrived: now(), width: 1}
	if urgent {
		t.account = c.urgent
	}
	t.used[processors] = startRank + 1 // Nobody waits for it, so it is heavy from the start.
	return cost.With(ctx, upkeep{ticket: t})
}

// Stacking returns a context for one part of the work on an owner's landings, whose senders may be on other servers.
// It takes turns and reserves memory as a request does, and can be cut off. All such work has one owner's share,
// which the owners divide equally, and then their parts. The work must end with done.
func (c *Controller) Stacking(ctx context.Context, owner, part string) (_ context.Context, done func()) {
	t := &Ticket{c: c, large: stackMemory, arrived: now(), width: 1}
	// A wait for memory pauses the meter of this context, with the lock held. So it must have none.
	t.ctx, t.cancel = context.WithCancelCause(cost.With(ctx, cost.Free{}))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.root.leaf([]string{stackers, owner, part}).add(t, nil)
	return cost.With(t.ctx, stacking{upkeep{ticket: t}}), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		t.cancel(nil)
		t.endLocked()
	}
}

type stacking struct{ upkeep }

func (s stacking) Reserve(purpose string, bytes int64) error { return s.ticket.Reserve(purpose, bytes) }
func (s stacking) Release(purpose string)                    { s.ticket.Release(purpose) }
func (s stacking) Spare() (func(), error)                    { return s.ticket.Spare() }

type upkeep struct {
	cost.Free
	ticket *Ticket
}

// UseBucket leaves the processor to requests during the call.
func (u upkeep) UseBucket(ctx context.Context) (func(), error) {
	u.Pause()
	return u.Free.UseBucket(ctx)
}

func (u upkeep) Work(bytes int64) error { return u.ticket.Work(bytes) }
func (u upkeep) Widen(goroutines int)   { u.ticket.Widen(goroutines) }
func (u upkeep) Pause()                 { u.ticket.Pause() }
