package api

import (
	"context"
	"errors"
	"net/http"

	"kedge.dev/kedge/internal/base/hangup"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/server/revocation"
)

// Limits has the limits and the use of accounts.
type Limits struct {
	// Position is for the since of a change.
	Position uint64      `json:"position"`
	Accounts limit.Table `json:"accounts"`
}

// A LimitChange sets some limits of an account. Null gives a limit back to the default.
type LimitChange struct {
	Account limit.Account             `json:"account"`
	Limits  map[limit.Resource]*int64 `json:"limits"`
}

var errNotOperator = problem(http.StatusForbidden, "limits need admin access to all repositories and all refs")

func listLimits(x *exchange) error {
	if !revocation.Unlimited(x.grant) {
		return errNotOperator
	}
	table, position, err := x.Gate.Limits.Table(x.ctx)
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Limits{position, table})
}

func changeLimits(x *exchange) error {
	if !revocation.Unlimited(x.grant) {
		return errNotOperator
	}
	var request LimitChange
	if err := x.decode(&request); err != nil {
		return err
	}
	if err := hangup.Check(x.ctx); err != nil {
		return err
	}
	return x.Gate.InFlight.Send(x.ctx, func(ctx context.Context) error { return setLimits(ctx, x, request) }, x.grant)
}

func setLimits(ctx context.Context, x *exchange, request LimitChange) error {
	if err := x.Gate.Recheck(x.ctx, x.grant); err != nil {
		return err
	}
	since, _ := x.position("since") // bind has checked it.
	err := x.Gate.Limits.Set(x.ctx, request.Account, uint64(since), request.Limits)
	if err == nil {
		err = listLimits(x)
	}
	if errors.Is(err, limit.ErrInvalid) {
		return invalid("%v", err)
	} else if errors.Is(err, limit.ErrChanged) {
		return problem(http.StatusConflict, "%v", err)
	} else if err != nil {
		propose.ReportUndecided(ctx, x.Gate.Limits.Settle)
		return replica.Unknown(err)
	}
	return nil
}
