package access

import (
	"cmp"
	"context"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// Restore gives the repository the refs of a backup, in the caller's name. It needs an
// administrator of all refs. Its errors are those of [Caller.Push].
func (c *Caller) Restore(ctx context.Context, r push.RestoreRequest) (wal.Position, error) {
	if err := cmp.Or(c.Require(auth.Admin), c.BeginUpload(ctx)); err != nil {
		return 0, err
	}
	if !c.Grant.CoversAllRefs() {
		return 0, &Denial{Cause: Forbidden, Reason: "a restore needs a token that is not limited to some refs, or to a view"}
	}
	if err := c.door.bindToArrival(ctx); err != nil {
		return 0, err
	}
	r.Since = c.door.since
	r.Actor, r.Agent = c.Actor(), c.Grant.Agent
	return push.Restore(ctx, &c.door, r)
}
