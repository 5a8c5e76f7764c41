package access

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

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

// unlessCopied returns a request's error, or [ErrCopy] if that is a refusal which may not be true of all its copies.
func (c *Caller) unlessCopied(ctx context.Context, r sending, err error) error {
	if r.label == (wal.Label{}) || errors.Is(err, replica.ErrUnknown) {
		return err
	}
	var code wal.Code
	if refusal, ok := errors.AsType[*push.Refusal](err); ok {
		code = refusal.Verdict.Code
	} else if refusal, ok := errors.AsType[*land.Refusal](err); ok {
		code = refusal.Verdict.Code
	} else if denial, ok := errors.AsType[*Denial](err); !ok || denial.Status >= http.StatusInternalServerError {
		return err // A server that has failed must say so promptly, and cannot look either.
	}
	// The replica has reached whatever caused the refusal. It is not read through the door, which a deletion has shut.
	copied := false
	failure := c.door.WithSnapshot(ctx, c.door.replica.Recent, nil, func(s *replica.Snapshot) (err error) {
		copied, err = r.wasApplied(ctx, s)
		return err
	})
	mayBeByCopy := code == wal.Moved || code == wal.Outdated || code == wal.Conflict
	if copied || (failure != nil && mayBeByCopy) {
		return ErrCopy
	}
	return err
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
