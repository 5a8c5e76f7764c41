package access

import (
	"cmp"
	"context"
	"fmt"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// Checks is a caller as a reporter of those.
type Checks struct{ *Caller }

// Checks returns that side of the caller.
func (c *Caller) Checks() Checks { return Checks{c} }

// MayReport fails unless the caller's token may report a check.
func (c Checks) MayReport(name string) error {
	if err := c.Require(auth.Read); err != nil {
		return err
	}
	if !c.Grant.MayReport(name) {
		return &Denial{Cause: Forbidden, Reason: fmt.Sprintf("the token may not report the check %q: mint one that has it among its checks", name)}
	}
	return nil
}

// Report logs a check in the caller's name. Base must have come from this caller, within [Caller.WithSnapshot].
func (c Checks) Report(ctx context.Context, base *wal.State, check wal.Check) (wal.Verdict, error) {
	if err := c.MayReport(check.Name); err != nil {
		return wal.Verdict{}, err
	}
	// The log judges this again, from format 7 on.
	check.Actor = c.Actor()
	if code, original, err := base.Checks().JudgeReport(check, c.door.since); err != nil || code != wal.Accepted || original > 0 {
		return wal.Verdict{Code: code, Position: cmp.Or(original, base.Position)}, err
	}
	check.Actor = ""
	// A restore makes every earlier entry stale, and changes no check.
	e := wal.Entry{
		Actor: c.Actor(), Agent: c.Grant.Agent, Check: &check,
		Since: max(c.door.since, base.Restores.Last), Request: wal.Request{Since: new(c.door.since)},
	}
	verdict, err := c.door.Submit(ctx, propose.Submission{Base: base, Entry: e})
	if err == nil && (verdict.Code == wal.Stale || verdict.Code == wal.Outdated) {
		err = replica.ErrOvertaken
	}
	return verdict, err
}
