package api

import (
	"net/http"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/maintain"
)

// maxForks bounds the forks under way on one server. They have a lane of their
// own, since one may wait for seconds for a busy parent's checkpoint.
const maxForks = 128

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

func (x *exchange) fork() error {
	var request NewFork
	if _, err := x.Gate.Identify(x.r); err != nil {
		return err
	}
	if err := x.decode(&request); err != nil {
		return err
	}
	name, err := parseRepo(request.Name)
	if err != nil {
		return err
	}
	child, err := x.Gate.Authorize(x.r, name, auth.Write)
	if err != nil {
		return err
	}
	defer child.Close()
	x.grant = child.Grant
	if err := x.requireAllRefs(); err != nil {
		return err
	}
	if err := x.enter(x.forks); err != nil {
		return err
	}
	parent, err := x.caller.Read(x.ctx)
	if err != nil {
		return err
	}
	parent.Release()
	result, err := x.Maintain.Fork(x.ctx, maintain.ForkRequest{Parent: parent.Repo, Born: parent.Born, Child: name, Actor: child.Actor()})
	if err != nil {
		return err
	}
	if result.Verdict.Code != wal.Accepted {
		return refusal(result.Verdict)
	}
	x.setPosition(result.Verdict.Position)
	return x.reply(http.StatusCreated, Fork{name, result.Verdict.Position, parent.Repo, result.From})
}
