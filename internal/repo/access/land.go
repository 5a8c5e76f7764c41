package access

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
)

// Land lands a change in the caller's name. Its errors are those of [land.Lander.Do], or a [*Denial].
// It is bound to the request's arrival, unless its client has named an earlier position.
func (c *Caller) Land(ctx context.Context, r land.Request) (land.Result, error) {
	if err := c.MayLand(r.Branch); err != nil {
		return land.Result{}, err
	}
	if r.DryRun {
		r.Identity.ID = wal.RequestID{} // None of its copies applies.
		if c.origin.isLost() {
			c.origin = Origin{}
		}
	}
	err := cmp.Or(c.BeginUpload(ctx), c.overRate)
	if err == nil {
		err = c.door.bindToArrival(ctx)
	}
	if err != nil {
		return land.Result{}, c.copies().unlessCopiedPromptly(ctx, c.copies().sendingOfLanding(r), err)
	}
	r = c.bound(r)
	r.Grant, r.Administers = c.GrantToSend(), c.administers()
	r.Accounts = AccountsOf(c.Grant)
	var result land.Result
	err = c.copies().checkAmbiguousLanding(ctx, r)
	if err == nil {
		result, err = c.door.gate.Lander.Do(ctx, &c.door, r)
	}
	return result, c.copies().unlessCopied(ctx, c.copies().sendingOfLanding(r), err)
}

// CheckLate is [land.Lander.CheckLate] for the caller's request, which the snapshot must have come from.
func (c *Caller) CheckLate(ctx context.Context, s *replica.Snapshot, r land.Request) error {
	return c.door.gate.Lander.CheckLate(ctx, s, c.bound(r))
}

func (c *Caller) bound(r land.Request) land.Request {
	if named := c.origin.named(); named > 0 {
		r.Identity.Since = &named
	}
	r.Since = c.door.since
	if named := r.Identity.Since; named != nil {
		r.Since = min(r.Since, max(*named, 1))
	}
	r.Arrived = c.door.arrived
	return r
}

// MayLand fails unless the caller's token may write a branch, or the ref by which Git lands on it.
func (c *Caller) MayLand(branch string) error {
	if err := c.Require(auth.Write); err != nil {
		return err
	}
	if !c.Grant.MayWrite(branch) && !c.Grant.MayWrite(land.RefPrefix+strings.TrimPrefix(branch, "refs/heads/")) {
		return &Denial{Cause: Forbidden, Reason: c.Grant.OnlyWrites()}
	}
	return nil
}

// Charge is for a landing, whose entry another server makes. It leaves straight after a
// snapshot has passed the door, and that server checks the token again, and has it in flight.
func (d *door) Charge(ctx context.Context, bytes int64, send func() error) error {
	return d.storeWithinLimits(ctx, bytes, send)
}

// AccountsOf returns who is charged for a key or a turn: the subject, each token in the grant's
// lineage, and the token's own use, as opposed to its descendants'. Minting tokens thus gains nothing.
func AccountsOf(g *auth.Grant) (accounts []wal.Account) {
	var sum [sha256.Size]byte
	for _, name := range slices.Concat([]string{g.Subject}, g.Lineage(), []string{""}) {
		sum = sha256.Sum256(slices.Concat(sum[:], []byte(name)))
		accounts = append(accounts, wal.Account(binary.BigEndian.Uint64(sum[:])))
	}
	return accounts
}
