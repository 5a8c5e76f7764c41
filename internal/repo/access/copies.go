package access

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

// A proxy can send a push twice, and pass on the answer to the copy that lost. A rival with the same
// change sends the same body, so only the [wal.Label] tells the two apart. Neither is acknowledged, since
// a client chooses what label it sends, and two of them could share one.

// ErrCopy takes the place of a refusal, if another copy of the request has been applied, or may have been.
var ErrCopy = fmt.Errorf("%w: another copy of the request may have been applied", replica.ErrUnknown)

// failedPatience is how long a server that has failed may put off saying so.
const failedPatience = time.Second

// neverApplies is the update with which a label is refused. No object has its old value, so every build refuses it.
// Any writer could push it, and it meets the same limits: none, unless it would begin a log.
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
	return c.unlessCopied(ctx, c.sendingOfPush(r), refusal)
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
	} else if denial, ok := errors.AsType[*Denial](err); !ok || denial.Status >= http.StatusInternalServerError {
		return c.unlessCopiedPromptly(ctx, r, err)
	}
	copied, failure := c.settle(ctx, r)
	mayBeByCopy := code == wal.Moved || code == wal.Outdated || code == wal.Conflict
	if copied || (failure != nil && mayBeByCopy) {
		return ErrCopy
	} else if failure != nil {
		return c.unlessCopiedPromptly(ctx, r, err)
	}
	return err
}

// unlessCopiedPromptly is unlessCopied for the server's own failure.
func (c *Caller) unlessCopiedPromptly(ctx context.Context, r sending, err error) error {
	if errors.Is(context.Cause(ctx), cost.ErrBusy) {
		ctx = context.WithoutCancel(ctx) // The request was cut off, but its client will be answered.
	}
	ctx, cancel := context.WithTimeout(ctx, failedPatience)
	defer cancel()
	copied, failure := c.settle(ctx, r)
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
func (c *Caller) settle(ctx context.Context, r sending) (copied bool, err error) {
	if err := c.door.bindToArrival(ctx); err != nil {
		return false, err
	}
	logged := false
	// The replica has reached the request's arrival, and whatever caused the refusal. It is not read through the door, which a deletion has shut.
	err = c.door.WithSnapshot(ctx, c.door.replica.Recent, nil, func(s *replica.Snapshot) (err error) {
		copied, err = r.wasApplied(ctx, s)
		if copied || err != nil || logged || !r.needsRefusal(s) {
			return err
		}
		entry := wal.Entry{Actor: c.Actor(), Since: s.Position, Label: r.label, Push: &wal.Push{Updates: []wal.Update{neverApplies}}}
		verdict, err := c.door.ProposeAfter(ctx, s.State, entry, nil)
		if err != nil {
			return nil //nolint:nilerr // See above.
		}
		logged = verdict.Code != wal.Stale
		return replica.ErrOvertaken
	})
	if errors.Is(err, replica.ErrOvertaken) {
		err = nil
	}
	return copied, err
}

// needsRefusal is false if the label has one, or if a deletion stops the copies anyway.
func (r sending) needsRefusal(s *replica.Snapshot) bool {
	_, refused := s.LabelRefused(r.label, r.listed)
	return !refused && s.Deleted <= r.listed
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
