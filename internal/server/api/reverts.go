package api

import (
	"errors"
	"net/http"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/land"
)

// A NewRevert asks for a commit that undoes another, or a whole landing.
type NewRevert struct {
	// Commit is no ref's name, since a ref may have moved by the time that the request arrives.
	Commit git.ID `json:"commit"`
	Target string `json:"target"`
	// Base and Landing are as in a [land.Undo].
	Base    git.ID `json:"base,omitzero"`
	Landing bool   `json:"landing,omitempty"`
	// The rest is as in a [NewMerge].
	Message        string         `json:"message,omitempty"`
	Author         *browse.Person `json:"author,omitempty"`
	Committer      *browse.Person `json:"committer,omitempty"`
	DryRun         bool           `json:"dry_run,omitempty"`
	WaitForChecks  bool           `json:"wait_for_checks,omitempty"`
	Options        []string       `json:"options,omitempty"`
	IdempotencyKey string         `json:"idempotency_key,omitempty"`

	ExactTarget []byte `json:"target_base64,omitzero"`
}

func createRevert(x *exchange) error {
	var request NewRevert
	if err := x.decode(&request); err != nil {
		return err
	}
	if err := takeExact("target", &request.Target, request.ExactTarget); err != nil {
		return err
	}
	key := request.IdempotencyKey
	request.Target, request.IdempotencyKey = git.FullRefName(request.Target), ""
	switch {
	case request.Commit.IsZero():
		return invalid("a revert needs the full id of its commit")
	case request.Landing && !request.Base.IsZero():
		return invalid("give base or landing, not both")
	}
	landing, err := landingOf(x, NewMerge{
		Source: request.Commit.String(), Target: request.Target, Message: request.Message,
		Author: request.Author, Committer: request.Committer, DryRun: request.DryRun, Options: request.Options, WaitForChecks: request.WaitForChecks,
	})
	if err != nil {
		return err
	}
	if err := x.caller.MayLand(request.Target); err != nil {
		return err
	}
	var result land.Result
	c := change{refs: []string{request.Target}, key: key, request: request, mayBeSentAnew: true}
	c.apply = func(r *browse.Repository, identity wal.Request) (_ *wal.Receipt, err error) {
		landing.Identity = identity
		if landing.Undo, err = undoOf(r, request); err != nil {
			return nil, err
		}
		result, err = x.caller.Land(x.ctx, landing)
		if refused, ok := errors.AsType[*land.Refusal](err); ok && refused.Verdict.Code == wal.ChecksPending {
			refused.Reason += "; a revert is a new commit, so it must wait for checks"
		}
		return accepted(result.Position, result.ID), c.explain(err)
	}
	if request.DryRun {
		if _, err := applyOrReplay(x, c, wal.Request{}); err != nil {
			return err
		}
		x.setPosition(result.Position)
		return x.reply(http.StatusOK, Mergeable{result.Position, request.Target, result.Tree, NoChange{Unchanged: result.NoChange != nil}})
	}
	receipt, err := answerChange(x, c)
	if err != nil {
		return err
	}
	unchanged := NoChange{Unchanged: receipt.NoChange != nil || result.NoChange != nil}
	if request.WaitForChecks {
		return x.replyWaiting(landing, receipt, unchanged)
	}
	return x.reply(http.StatusCreated, Committed{receipt.Verdict.Position, request.Target, receipt.New, unchanged})
}

// undoOf finds a request's commits. A landing's source need not be stored.
func undoOf(r *browse.Repository, n NewRevert) (*land.Undo, error) {
	if err := r.Hash().Admit(n.Commit, n.Base); err != nil {
		return nil, otherHash(err)
	}
	u := &land.Undo{Commit: n.Commit, Base: n.Base, Landing: n.Landing}
	for _, id := range []*git.ID{&u.Commit, &u.Base} {
		if id.IsZero() || u.Landing {
			continue
		}
		commit, err := r.Resolve(id.String())
		if err != nil {
			return nil, err
		}
		*id = commit.ID
	}
	return u, nil
}
