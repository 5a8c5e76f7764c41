package access

import (
	"cmp"
	"context"
	"errors"
	"io"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/replica"
)

// ErrTooEarly ends a [Draft] that needs a confirmed snapshot, and has written nothing.
var ErrTooEarly = errors.New("the answer needs a confirmed snapshot")

// A Draft makes a pack from a snapshot that may be stale, and writes it to w alone. It must use no ref but the tags,
// change nothing, and leave the caller alone. If something is missing that a later snapshot may have, it returns [ErrTooEarly].
type Draft func(ctx context.Context, s *replica.Snapshot, w io.Writer) error

// A Sink is where an answer goes.
type Sink interface {
	io.Writer
	Flush()
}

// ServeEarly is [Caller.Serve], but in a busy repository it drafts the answer while the index is being read. No byte of a draft
// reaches the sink until the confirmed snapshot has passed the door, and has shown that it would give the same objects.
// Otherwise the answer is made from that snapshot. See "A pack beside its read" in docs/design.md.
func (c *Caller) ServeEarly(ctx context.Context, to Sink, draft Draft, answering func() bool, answer func(Confirmed) error) error {
	// As in the door, the wait for a processor comes before the checks.
	if err := cost.Of(ctx).Work(0); err != nil {
		return err
	}
	next := c.door.replica.PresentIfBusy()
	// A draft reads and borrows at the owner's cost, and the caller may have lost its access while its body was on the way.
	if next != nil && (c.door.checkPublic(next) != nil || c.door.checkToken(ctx) != nil) {
		next.Release()
		next = nil
	}
	isDraft := next != nil
	take := func(ctx context.Context) (s *replica.Snapshot, _ error) {
		if s, next = next, nil; s != nil {
			return s, nil
		}
		return c.Read(ctx)
	}
	return c.WithSnapshot(ctx, take, answering, func(s *replica.Snapshot) (err error) {
		if !isDraft {
			return answer(Confirmed{s})
		}
		isDraft = false
		if next, err = c.draftBesideRead(ctx, s, to, draft); next != nil {
			return replica.ErrOvertaken
		}
		return err
	})
}

// draftBesideRead returns a confirmed snapshot if the answer is to be made from that after all.
func (c *Caller) draftBesideRead(ctx context.Context, present *replica.Snapshot, to Sink, draft Draft) (*replica.Snapshot, error) {
	drafting, stop := context.WithCancel(ctx)
	defer stop()
	held := &heldSink{ctx: ctx, to: to, judged: make(chan struct{})}
	var confirmed *replica.Snapshot
	go func() {
		defer close(held.judged)
		held.err = guard.Run(func() (err error) {
			// The request's own context has its turn at a processor, which two goroutines cannot share.
			if confirmed, err = c.Read(phase.Aside(cost.With(ctx, cost.Free{}))); err == nil && !confirmed.Upholds(present) {
				return ErrTooEarly
			}
			return err
		})
		if held.err != nil {
			stop()
		}
	}()
	defer func() {
		<-held.judged
		if confirmed != nil {
			confirmed.Release()
		}
	}()
	err := draft(drafting, present, held)
	if err = cmp.Or(held.await(), err); errors.Is(err, ErrTooEarly) {
		return confirmed.Clone(), nil
	}
	return nil, err
}

// A heldSink passes nothing on until a draft has been upheld.
type heldSink struct {
	ctx context.Context
	to  Sink
	// err is final once judged is closed.
	judged chan struct{}
	err    error
}

func (h *heldSink) await() error {
	select {
	case <-h.judged:
	default:
		cost.Of(h.ctx).Pause()
		defer phase.Begin(h.ctx, phase.Confirming|phase.OnLog).End()
		<-h.judged
	}
	return h.err
}

func (h *heldSink) Write(p []byte) (int, error) {
	if err := h.await(); err != nil {
		return 0, err
	}
	return h.to.Write(p)
}

func (h *heldSink) Flush() {
	if h.await() == nil {
		h.to.Flush()
	}
}
