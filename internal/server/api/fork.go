package api

import (
	"net/http"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

// forkBytes is the memory for the lists of a parent's files, and for its manifest.
const forkBytes = 1 << 20

// A NewFork names the repository that a fork is to be.
type NewFork struct {
	Name string `json:"name"`
}

// A Fork has the refs that its parent had at ParentPosition.
type Fork struct {
	Name           wal.Repo     `json:"name"`
	Position       wal.Position `json:"position"`
	Parent         wal.Repo     `json:"parent"`
	ParentPosition wal.Position `json:"parent_position"`
}

func createFork(x *exchange) error {
	var request NewFork
	if _, err := x.Gate.Identify(x.r.Context(), auth.FromRequest(x.r)); err != nil {
		return err
	}
	if err := x.decode(&request); err != nil {
		return err
	}
	name, err := parseRepo(request.Name)
	if err != nil {
		return err
	}
	child, err := x.Gate.Authorize(x.r.Context(), x.asked, name, auth.Write)
	if err != nil {
		return err
	}
	defer child.Close()
	if err := child.RequireCreate(); err != nil {
		return err
	}
	if err := x.bindNew(child); err != nil {
		return err
	}
	x.grant = child.Grant
	if err := x.requireAllRefs(); err != nil {
		return err
	}
	if err := cost.Of(x.ctx).Reserve("fork", forkBytes); err != nil {
		return err
	}
	result, err := x.Maintain.Forks.Fork(x.ctx, x.caller, child)
	if err != nil {
		return err
	}
	if result.Verdict.Code != wal.Accepted {
		return refusal(result.Verdict)
	}
	x.setPosition(result.Verdict.Position)
	return x.reply(http.StatusCreated, Fork{name, result.Verdict.Position, x.caller.Repo(), result.From})
}
