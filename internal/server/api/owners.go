package api

import (
	"context"
	"errors"
	"net/http"

	"kedge.dev/kedge/internal/base/hangup"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/revocation"
)

// An Owner is the first part of repositories' names.
type Owner struct {
	Name      string `json:"name"`
	Suspended bool   `json:"suspended"`
	// Position is for the since of a change.
	Position wal.Position `json:"position"`
	// Unheard is as in [Revoked]. Only the answer to a change has it.
	Unheard *int `json:"servers_unheard,omitempty"`
}

// An OwnerChange suspends an owner, or ends that.
type OwnerChange struct {
	Suspended *bool `json:"suspended"`
}

var errOlderWouldIgnore = &Error{Status: http.StatusConflict, Code: "format_level", Message: "nothing was changed, since servers of the last release would ignore it: " +
	"once every server runs this build, run: kedge bucket format BUCKET-URL 9"}

func namedOwner(x *exchange) (string, error) {
	owner := x.r.PathValue("owner")
	if repo, err := wal.ParseRepo(owner + "/x"); err != nil || repo.Reserved() {
		return "", invalid("%.120q is not an owner: give the part of a repository's name before the slash", owner)
	}
	return owner, nil
}

func describeOwner(x *exchange) (err error) {
	var owner Owner
	if owner.Name, err = namedOwner(x); err != nil {
		return err
	}
	if !x.grant.Administers(owner.Name + "/*") {
		return problem(http.StatusForbidden, "this needs admin access to all of %s/*, and all refs", owner.Name)
	}
	// The position comes first, so that what is shown is at least as new.
	if owner.Position, err = x.Revocations.Position(x.ctx); err != nil {
		return err
	}
	if owner.Suspended, err = x.Revocations.IsSuspended(x.ctx, owner.Name); err != nil {
		return err
	}
	return x.reply(http.StatusOK, owner)
}

func changeOwner(x *exchange) error {
	if !revocation.Unlimited(x.grant) {
		return problem(http.StatusForbidden, "to suspend or resume an owner needs admin access to all repositories and all refs")
	}
	name, err := namedOwner(x)
	if err != nil {
		return err
	}
	since, _ := x.position("since") // bind has checked it.
	if since == 0 {
		if since, err = x.Revocations.Position(x.ctx); err != nil {
			return err
		}
	}
	var request OwnerChange
	if err := x.decode(&request); err != nil {
		return err
	} else if request.Suspended == nil {
		return invalid("suspended must be true or false")
	}
	if err := hangup.Check(x.ctx); err != nil {
		return err
	}
	var result revocation.Result
	err = x.Gate.InFlight.Send(x.ctx, func(ctx context.Context) (err error) {
		if err = x.Gate.Recheck(ctx, x.grant); err == nil {
			result, err = x.Revocations.Suspend(ctx, x.grant.Subject, name, *request.Suspended, since)
		}
		return err
	}, x.grant)
	switch {
	case errors.Is(err, revocation.ErrLevel):
		return errOlderWouldIgnore
	case errors.Is(err, revocation.ErrChanged):
		return problem(http.StatusConflict, "%v", err)
	case err != nil:
		return err
	}
	return x.reply(http.StatusOK, Owner{name, *request.Suspended, result.Position, &result.Unheard})
}
