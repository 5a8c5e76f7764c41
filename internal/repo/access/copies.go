package access

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

// A proxy can send a push twice, and pass on the answer to the copy that lost. A rival with the same
// change sends the same body, so only the [wal.Label] tells the two apart. Neither is acknowledged, since
// a client chooses what label it sends, and two of them could share one.

// ErrCopy takes the place of a refusal, if another copy of the request has been applied, or may have been.
var ErrCopy = fmt.Errorf("%w: another copy of the request may have been applied", replica.ErrUnknown)

const (
	// failedPatience is how long a server that has failed may put off saying so, and how long any refusal waits to be logged.
	failedPatience = time.Second
	// crossingTime is how long a copy that has left for the log is given to get there. No verdict depends on it.
	crossingTime = 300 * time.Millisecond
	// refusalBytes is about what the log stores of a label's refusal, besides its actor.
	refusalBytes = 256
)

// neverApplies is the update with which a label is refused. No object has its old value, so every build refuses it.
var neverApplies = wal.Update{Name: "refs/refused", Old: git.ID{1}}

// A sending is a request that may have copies.
type sending struct {
	label wal.Label
	// listed is a position that the log had reached before any of them was sent.
	listed wal.Position
	lands  bool
	// madeBy reports whether an event is the request's change, by its caller.
	madeBy func(wal.Event) bool
}

func (c *Caller) sendingOfPush(r push.Request) sending {
	if r.Listed == nil {
		return sending{}
	}
	same := func(a, b wal.Update) bool { return a.Name == b.Name && a.Old == b.Old && a.New == b.New }
	return sending{label: r.Label, listed: *r.Listed, madeBy: func(e wal.Event) bool {
		return e.Actor == c.Actor() && slices.EqualFunc(e.Updates, r.Updates, same)
	}}
}

func (c *Caller) sendingOfLanding(r land.Request) sending {
	same := func(l wal.Landed) bool { return l.Actor == c.Actor() && l.Source == r.Source }
	return sending{label: r.Label, listed: r.Since, lands: true, madeBy: func(e wal.Event) bool {
		return slices.ContainsFunc(e.Landed, same) && e.Updates[0].Name == r.Branch
	}}
}

// RefusePush is for a push that is refused before [Caller.Push]. It returns the refusal, or [ErrCopy].
func (c *Caller) RefusePush(ctx context.Context, r push.Request, refusal error) error {
	return c.unlessCopiedPromptly(ctx, c.sendingOfPush(r), refusal)
}

// unlessCopied returns a request's error, or [ErrCopy] if that is a refusal which may not be true of all its copies.
// If it can, it has the log refuse the label first, which stops the copies that are yet to be sent to the log.
func (c *Caller) unlessCopied(ctx context.Context, r sending, err error) error {
	if err == nil || r.label == (wal.Label{}) || errors.Is(err, replica.ErrUnknown) {
		return err
	}
	var code wal.Code
	if refusal, ok := errors.AsType[*push.Refusal](err); ok {
		code = refusal.Verdict.Code
	} else if refusal, ok := errors.AsType[*land.Refusal](err); ok {
		code = refusal.Verdict.Code
	} else if denial, ok := errors.AsType[*Denial](err); !ok || denial.Cause == Unavailable {
		return c.unlessCopiedPromptly(ctx, r, err)
	}
	copied, failure := c.settle(ctx, r, err)
	mayBeByCopy := code == wal.Moved || code == wal.Outdated || code == wal.Conflict
	if copied || (failure != nil && mayBeByCopy) {
		return ErrCopy
	} else if failure != nil {
		return c.unlessCopiedPromptly(ctx, r, err)
	}
	return err
}

// unlessCopiedPromptly is unlessCopied for the server's own failure, and for a refusal that needed no storage.
func (c *Caller) unlessCopiedPromptly(ctx context.Context, r sending, err error) error {
	if r.label == (wal.Label{}) {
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

// settle reports whether a copy has been applied. If none has, it tries to have the label refused, and looks again.
// A failure to write is no error, since the request is refused in any case.
func (c *Caller) settle(ctx context.Context, r sending, refusal error) (copied bool, err error) {
	if err := c.door.bindToArrival(ctx); err != nil {
		return false, err
	}
	mayLog, stopped := c.mayLog(refusal), false
	// The replica has reached the request's arrival, and whatever caused the refusal. It is not read through the door, which a deletion has shut.
	err = c.door.WithSnapshot(ctx, c.door.replica.Recent, nil, func(s *replica.Snapshot) (err error) {
		copied, err = r.wasApplied(ctx, s)
		_, stopped = s.LabelRefused(r.label, r.listed)
		// A refusal begins no log, and a deletion stops the copies anyway.
		if copied || err != nil || stopped || !mayLog || s.Life != wal.Alive || s.Deleted > r.listed {
			return err
		}
		mayLog = c.logRefusal(ctx, s.State, r.label) == wal.Stale
		return replica.ErrOvertaken
	})
	if errors.Is(err, replica.ErrOvertaken) {
		err = nil
	}
	if copied || err != nil || !stopped || !isMishap(refusal) {
		return copied, err
	}
	ctx, cancel := context.WithTimeout(ctx, failedPatience)
	defer cancel()
	clock.Sleep(ctx, crossingTime)
	err = c.door.WithSnapshot(ctx, c.door.replica.Confirm, nil, func(s *replica.Snapshot) (err error) {
		copied, err = r.wasApplied(ctx, s)
		return err
	})
	return copied, err
}

// mayLog is false for a request that is past a limit, since that must spare the bucket.
func (c *Caller) mayLog(refusal error) bool {
	denial, ok := errors.AsType[*Denial](refusal)
	return c.overRate == nil && (!ok || denial.Limit == nil)
}

// logRefusal is charged as any other write is, so that a token's limit still protects its owner's room.
// The code is [wal.Void] if there is no verdict.
func (c *Caller) logRefusal(ctx context.Context, base *wal.State, label wal.Label) wal.Code {
	ctx, cancel := context.WithTimeout(ctx, failedPatience)
	defer cancel()
	entry := wal.Entry{Actor: c.Actor(), Since: base.Position, Label: label, Push: &wal.Push{Updates: []wal.Update{neverApplies}}}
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

// isMishap reports whether a refusal is for what befell one copy, and so may have spared another that came with it.
// That of a busy server is left out, since the request must give up its memory.
func isMishap(refusal error) bool {
	if errors.Is(refusal, cost.ErrBusy) {
		return false
	} else if r, ok := errors.AsType[*push.Refusal](refusal); ok {
		return r.BadPack
	} else if _, ok := errors.AsType[*land.Refusal](refusal); ok {
		return false
	} else if denial, ok := errors.AsType[*Denial](refusal); ok {
		return denial.Cause == Unavailable
	}
	return true
}

// wasApplied takes the same change for a copy, if its label has been forgotten.
func (r sending) wasApplied(ctx context.Context, s *replica.Snapshot) (bool, error) {
	if answer, found := s.Labelled(r.label, r.listed); found && answer.Code == wal.Accepted {
		return true, nil
	}
	after, forgotten := max(r.listed+1, s.Born)-1, s.LabelsForgotten(r.listed, r.lands)
	if forgotten <= after || s.Deleted > r.listed {
		return false, nil
	}
	if after < history.Oldest(s.State) {
		return true, nil // Nothing shows that it was not.
	}
	for event, err := range history.Between(ctx, s.State, s.ReadFile, after, forgotten) {
		if err != nil || r.madeBy(event) {
			return err == nil, err
		}
	}
	return false, nil
}
