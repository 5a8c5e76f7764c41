package access

import (
	"context"
	"errors"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

// A proxy can send a push twice, and pass on the answer to the copy that lost. A rival with the same
// change sends the same body, so only the [wal.LabelledRequest] tells the two apart. Neither is acknowledged, since
// a client chooses what label it sends, and two of them could share one.

// ErrCopy takes the place of a refusal, if another copy of the request has been applied, or may have been.
var ErrCopy = replica.Unknown(errors.New("another copy of the request may have been applied"))

// errCopyRefused is for a request that the log has refused before. Its client may have been told so, though the cause has passed.
var errCopyRefused = &push.Refusal{Update: push.AllUpdates, Reason: "another copy of this push has been refused; push again"}

const (
	// failedPatience is how long a server that has failed may put off saying so, and how long any refusal waits to be logged.
	failedPatience = time.Second
	// refusalBytes is about what the log stores of a refusal, besides its actor.
	refusalBytes = 256
)

// copies is what a caller finds out about other copies of its request, and does to stop them.
type copies struct{ *Caller }

func (c *Caller) copies() copies { return copies{c} }

// A sending is a request that may have copies.
type sending struct {
	wal.Request
	// madeBy reports whether an event is the request's change, by its caller.
	madeBy func(wal.Event) bool
	// departure is one that such an event has. It is zero if the request moves no ref.
	departure history.Departure
}

// isLabelled is false for an idempotency key, whose first answer the API repeats.
func (r sending) isLabelled() bool { return r.ID != wal.RequestID{} && r.Key == nil }

func (c copies) sendingOfPush(r push.Request) sending {
	same := func(a, b wal.Update) bool { return a.Name == b.Name && a.Old == b.Old && a.New == b.New }
	sent := sending{Request: r.Identity, madeBy: func(e wal.Event) bool {
		return e.Actor == c.Actor() && slices.EqualFunc(e.Updates, r.Updates, same)
	}}
	if i := slices.IndexFunc(r.Updates, func(u wal.Update) bool { return u.Old != u.New }); i >= 0 {
		sent.departure = history.Departure{Ref: r.Updates[i].Name, From: r.Updates[i].Old}
	}
	return sent
}

func (c copies) sendingOfLanding(r land.Request) sending {
	same := func(l wal.Landed) bool { return l.Actor == c.Actor() && l.Source == r.Source }
	return sending{
		Request: r.Identity, departure: history.Departure{Ref: r.Branch, From: r.Source},
		madeBy: func(e wal.Event) bool { return slices.ContainsFunc(e.Landed, same) },
	}
}

// RefusePush is for a push that is refused before [Caller.Push]. It returns the refusal, or [ErrCopy].
func (c *Caller) RefusePush(ctx context.Context, r push.Request, refusal error) error {
	return c.copies().unlessCopiedPromptly(ctx, c.copies().sendingOfPush(r), refusal)
}

// unlessCopied returns a request's error, or [ErrCopy] if that is a refusal which may not be true of all its copies.
// If it can, it has the log refuse the request first, which stops every copy that is not yet in the log.
func (c copies) unlessCopied(ctx context.Context, r sending, err error) error {
	if err == nil || errors.Is(err, replica.ErrUnknown) {
		return err
	} else if !r.isLabelled() {
		return c.unlessMadeAlready(ctx, r, err)
	}
	if isFailure(err) {
		return c.unlessCopiedPromptly(ctx, r, err)
	}
	copied, failure := c.settle(ctx, r, err)
	switch code := codeOf(err); {
	case copied || (failure != nil && mayBeByCopy(code)):
		return ErrCopy
	case failure != nil:
		return c.unlessCopiedPromptly(ctx, r, err)
	case code == wal.Repeated:
		return errCopyRefused
	}
	return err
}

// unlessCopiedPromptly is unlessCopied for the server's own failure, and for a refusal that needed no storage.
func (c copies) unlessCopiedPromptly(ctx context.Context, r sending, err error) error {
	if !r.isLabelled() {
		return err
	}
	reason := err
	if errors.Is(context.Cause(ctx), cost.ErrBusy) {
		ctx = context.WithoutCancel(ctx) // The request was cut off, but its client will be answered.
		reason = errors.Join(err, cost.ErrBusy)
	}
	ctx, cancel := context.WithTimeout(ctx, failedPatience)
	defer cancel()
	copied, failure := c.settle(ctx, r, reason)
	if failure != nil {
		// Even a replica that cannot be confirmed may have the copy.
		cancel()
		if s, err := c.door.replica.Await(ctx, func(*wal.State) bool { return true }); err == nil {
			copied, _ = r.wasApplied(ctx, s)
			s.Release()
		}
	}
	if copied {
		return ErrCopy
	}
	return err
}

// settle reports whether a copy has been applied. If none has, it tries to have the request refused, and looks again.
// A failure to write is no error, since the request is refused in any case.
func (c copies) settle(ctx context.Context, r sending, refusal error) (copied bool, err error) {
	if err := c.door.bindToArrival(ctx); err != nil {
		return false, err
	}
	mayLog := c.mayLog(refusal)
	// The replica has reached the request's arrival, and whatever caused the refusal. It is not read through the door, which a deletion has shut.
	err = c.door.WithSnapshot(ctx, c.door.replica.Recent, nil, func(s *replica.Snapshot) (err error) {
		copied, err = r.wasApplied(ctx, s)
		_, answered := s.Receipt(r.ID)
		// A refusal begins no log, and a deletion stops the copies anyway.
		if copied || err != nil || answered || !mayLog || s.Life != wal.Alive || s.Log.Deleted > *r.Since {
			return err
		}
		mayLog = c.logRefusal(ctx, s.State, r.Request) == wal.Stale
		return replica.ErrOvertaken
	})
	if errors.Is(err, replica.ErrOvertaken) {
		err = nil
	}
	return copied, err
}

// mayLog is false for a request that is past a limit, since that must spare the bucket.
func (c copies) mayLog(refusal error) bool {
	denial, ok := errors.AsType[*Denial](refusal)
	return c.overRate == nil && (!ok || denial.Limit == nil)
}

// logRefusal is charged as any other write is, so that a token's limit still protects its owner's room.
// The code is [wal.Void] if there is no verdict.
func (c copies) logRefusal(ctx context.Context, base *wal.State, request wal.Request) wal.Code {
	ctx, cancel := context.WithTimeout(ctx, failedPatience)
	defer cancel()
	entry := wal.Entry{Actor: c.Actor(), Since: base.Position, Request: request, Refuse: &wal.Refuse{}}
	var verdict wal.Verdict
	err := c.door.storeWithinLimits(ctx, refusalBytes+int64(len(entry.Actor)), func() (err error) {
		verdict, err = c.door.Submit(ctx, propose.Submission{Base: base, Entry: entry})
		return err
	})
	if err != nil {
		return wal.Void
	}
	return verdict.Code
}

// wasApplied takes the same change for a copy, if its answer has been forgotten.
func (r sending) wasApplied(ctx context.Context, s *replica.Snapshot) (bool, error) {
	if answer, found := s.Receipt(r.ID); found && answer.Verdict.Code == wal.Accepted {
		return true, nil
	}
	after, forgotten := max(*r.Since+1, s.Born)-1, s.AcceptancesForgotten(*r.Since)
	if forgotten <= after || s.Log.Deleted > *r.Since {
		return false, nil
	}
	if after < history.Oldest(s.State) || r.departure == (history.Departure{}) {
		return true, nil // Nothing shows that it was not.
	}
	return r.isAmongEvents(ctx, s, after, forgotten)
}

func (r sending) isAmongEvents(ctx context.Context, s *replica.Snapshot, after, through wal.Position) (bool, error) {
	for event, err := range history.Find(ctx, s.State, s.ReadFile, after, []history.Departure{r.departure}) {
		if err != nil || event.Position > through {
			return false, err
		} else if r.madeBy(event) {
			return true, nil
		}
	}
	return false, nil
}

// unlessMadeAlready is unlessCopied for a request with no label. One that has lost its label with its position may
// have been posted again by Git itself, so the same change by the same caller counts as its copy.
func (c copies) unlessMadeAlready(ctx context.Context, r sending, refusal error) error {
	if c.origin.Kind != LostWithLabel || !mayBeByCopy(codeOf(refusal)) {
		return refusal
	}
	var copied bool
	err := c.door.WithSnapshot(ctx, c.door.replica.Recent, nil, func(s *replica.Snapshot) (err error) {
		copied, err = r.isAmongEvents(ctx, s, c.origin.Since, s.Position)
		return err
	})
	if copied || err != nil {
		return ErrCopy
	}
	return refusal
}

// codeOf returns [wal.Accepted] for an error that has no verdict's code.
func codeOf(err error) wal.Code {
	if refusal, ok := errors.AsType[*push.Refusal](err); ok {
		return refusal.Verdict.Code
	} else if refusal, ok := errors.AsType[*land.Refusal](err); ok {
		return refusal.Verdict.Code
	}
	return wal.Accepted
}

// mayBeByCopy reports whether a copy that was accepted could have caused a refusal.
func mayBeByCopy(code wal.Code) bool {
	return code == wal.Repeated || code == wal.Moved || code == wal.Outdated || code == wal.Conflict
}

// isFailure reports whether an error is the server's own.
func isFailure(err error) bool {
	_, ofPush := errors.AsType[*push.Refusal](err)
	_, ofLanding := errors.AsType[*land.Refusal](err)
	denial, denied := errors.AsType[*Denial](err)
	return !ofPush && !ofLanding && (!denied || denial.Cause == Unavailable)
}
