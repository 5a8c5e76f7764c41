package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/hangup"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/server/revocation"
	"kedge.dev/kedge/internal/server/webhook"
)

// A NewSharedHook asks for the events of many repositories.
type NewSharedHook struct {
	// Repos is "OWNER/*", or "*".
	Repos string `json:"repos"`
	NewHook
}

// A SharedHook is a webhook of an owner, or of the cluster.
type SharedHook struct {
	ID    string `json:"id"`
	Repos string `json:"repos"`
	URL   string `json:"url"`
	Ref   string `json:"ref,omitempty"`
	// Secret is shown only when it is made.
	Secret string `json:"secret,omitempty"`
	// Unheard counts the servers that did not confirm a deletion.
	Unheard int `json:"unheard,omitempty"`
	// Problem is set only in a listing.
	Problem string `json:"problem,omitempty"`
}

// SharedHooks is those that a token may administer.
type SharedHooks struct {
	// Position is for the since of a new one.
	Position wal.Position `json:"position"`
	Hooks    []SharedHook `json:"hooks"`
}

var errHooksNeedAdmin = problem(http.StatusForbidden, "hooks need admin access")

func sharedHookOf(h wal.SharedHook) SharedHook {
	return SharedHook{ID: h.Hook.ID, Repos: h.Repos, URL: h.Hook.URL, Ref: h.Hook.Pattern}
}

func ownSharedHooks(x *exchange) ([]SharedHook, error) {
	if x.grant.Access != auth.Admin {
		return nil, errHooksNeedAdmin
	}
	all, err := x.Revocations.SharedHooks(x.ctx, 0)
	own := []SharedHook{}
	for _, h := range all {
		if x.grant.Administers(h.Repos) {
			own = append(own, sharedHookOf(h))
		}
	}
	return own, err
}

func share(x *exchange, since wal.Position, change wal.ShareHook, status int, answer SharedHook) error {
	if err := cmp.Or(x.Gate.Visit(x.ctx, x.grant, strings.TrimSuffix(answer.Repos, "/*")), hangup.Check(x.ctx)); err != nil {
		return err
	}
	var verdict wal.Verdict
	err := x.Gate.InFlight.Send(x.ctx, func(ctx context.Context) (err error) {
		if err = x.Gate.Recheck(ctx, x.grant); err == nil {
			verdict, answer.Unheard, err = x.Revocations.Share(ctx, x.grant.Subject, since, change)
		}
		return err
	}, x.grant)
	switch {
	case err != nil:
		return err
	case verdict.Code == wal.Full:
		return problem(http.StatusConflict, "an owner may have %d shared hooks, and the cluster %d in all", wal.MaxHooksOfScope, wal.MaxSharedHooks)
	case verdict.Code == wal.Superseded:
		return refusal(verdict)
	case verdict.Code != wal.Accepted:
		return refusal(wal.Verdict{Code: verdict.Code})
	}
	if change.Add != nil && answer.Unheard > 0 {
		// Until its list is that old, a server that did not hear logs events without the hook.
		cost.Of(x.ctx).Pause()
		if !clock.Sleep(x.ctx, revocation.MaxAge) {
			return replica.Unknown(x.ctx.Err())
		}
		answer.Unheard = 0
	}
	return x.reply(status, answer)
}

func createSharedHook(x *exchange) error {
	if x.grant.Access != auth.Admin {
		return errHooksNeedAdmin
	}
	since, err := x.position("since")
	if err == nil && since == 0 {
		since, err = x.Revocations.Position(x.ctx)
	}
	if err != nil {
		return err
	}
	var request NewSharedHook
	if err := x.decode(&request); err != nil {
		return err
	}
	owner, ofOwner := strings.CutSuffix(request.Repos, "/*")
	if repo, err := wal.ParseRepo(owner + "/x"); request.Repos != "*" && (!ofOwner || err != nil || repo.Reserved()) {
		return invalid(`repos must be "OWNER/*" or "*"; one repository has hooks of its own`)
	}
	if !x.grant.Administers(request.Repos) {
		return problem(http.StatusForbidden, "this needs admin access to all of %s, and all refs", request.Repos)
	}
	hook, err := request.check()
	if err != nil {
		return err
	}
	hook.ID = wal.NewNonce().String()
	shared := wal.SharedHook{Repos: request.Repos, Hook: hook}
	answer := sharedHookOf(shared)
	answer.Secret = hook.Secret
	if shared.Hook.Secret, err = x.seal(hook); err != nil {
		return err
	}
	return share(x, since, wal.ShareHook{Add: &shared}, http.StatusCreated, answer)
}

func listSharedHooks(x *exchange) error {
	if x.grant.Access != auth.Admin {
		return errHooksNeedAdmin
	}
	position, err := x.Revocations.Position(x.ctx)
	if err != nil {
		return err
	}
	own, err := ownSharedHooks(x)
	if err != nil {
		return err
	}
	problems := map[*string]string{}
	for i, h := range own {
		problems[&own[i].Problem] = h.URL
	}
	x.findProblems(problems)
	return x.reply(http.StatusOK, SharedHooks{position, own})
}

func checkDelivered(x *exchange, h SharedHook) error {
	if err := x.Gate.Visit(x.ctx, x.grant, strings.TrimSuffix(h.Repos, "/*")); err != nil {
		return err
	}
	cost.Of(x.ctx).Pause()
	next, err := webhook.CheckDelivered(cost.With(x.ctx, cost.Free{}), x.Bucket, x.Gate.Replicas, h.Repos, h.ID, x.query.Get("after"), x.limit())
	if _, isBehind := errors.AsType[webhook.Undelivered](err); isBehind {
		return problem(http.StatusConflict, "%v", err)
	} else if err == nil && next != "" {
		unfinished := problem(http.StatusConflict, "the hook has had all events of the repositories up to %s; give that as after, to go on", next)
		unfinished.Next = next
		return unfinished
	}
	return err
}

func deleteSharedHook(x *exchange) error {
	own, err := ownSharedHooks(x)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(own, func(h SharedHook) bool { return h.ID == x.r.PathValue("id") })
	if i < 0 {
		return problem(http.StatusNotFound, "hook not found")
	}
	if x.flag("if_delivered") {
		if err := checkDelivered(x, own[i]); err != nil {
			return err
		}
	}
	return share(x, 0, wal.ShareHook{Remove: own[i].ID}, http.StatusOK, own[i])
}
