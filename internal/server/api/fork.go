package api

import (
	"net/http"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/server/webhook"
)

// forkBytes is the memory for the lists of a parent's files, and for its manifest.
const forkBytes = 1 << 20

// A NewFork asks for a fork.
type NewFork struct {
	Name string `json:"name"`
	// Settings and Hooks need admin access to it.
	Settings          *Settings `json:"settings,omitempty"`
	Hooks             []NewHook `json:"hooks,omitempty"`
	DefaultBranchOnly bool      `json:"default_branch_only,omitempty"`
	// LifetimeSeconds, unless zero, is how long after it is made the fork is deleted.
	LifetimeSeconds int64 `json:"lifetime_seconds,omitempty"`
}

// A Fork has the refs that its parent had at ParentPosition.
type Fork struct {
	Name           wal.Repo     `json:"name"`
	Position       wal.Position `json:"position"`
	Parent         wal.Repo     `json:"parent"`
	ParentPosition wal.Position `json:"parent_position"`
	Settings       Settings     `json:"settings"`
	// Hooks is in the order of the request.
	Hooks []CreatedHook `json:"hooks"`
}

// options also returns the secret of each hook.
func (n NewFork) options(x *exchange, child *access.Caller) (o fork.Options, secrets []string, err error) {
	o = fork.Options{DefaultBranchOnly: n.DefaultBranchOnly, LifetimeSeconds: n.LifetimeSeconds, MarkHook: webhook.Mark}
	if n.LifetimeSeconds < 0 || n.LifetimeSeconds > wal.MaxLifetimeSeconds {
		return o, nil, invalid("lifetime_seconds must be from 1 to %d, or be left out", int64(wal.MaxLifetimeSeconds))
	}
	if n.Settings != nil {
		if o.Settings, err = x.checkSettings(*n.Settings, wal.Settings{}); err != nil {
			return o, nil, err
		}
	}
	if len(o.Settings.Protections) > 0 && !x.flag("keep_namesakes") {
		o.CheckRefs = func(inherited *refs.Map) error { return checkNamesakes(x, o.Settings, inherited) }
	}
	if len(n.Hooks) > wal.MaxHooks {
		return o, nil, invalid("more than %d hooks", wal.MaxHooks)
	}
	for _, asked := range n.Hooks {
		hook, err := asked.check()
		if err != nil {
			return o, nil, err
		}
		secrets = append(secrets, hook.Secret)
		if hook.Secret, err = x.seal(hook); err != nil {
			return o, nil, err
		}
		o.Hooks = append(o.Hooks, hook)
	}
	if (n.Settings != nil || len(n.Hooks) > 0) && child.Require(auth.Admin) != nil {
		return o, nil, problem(http.StatusForbidden, "giving settings or hooks needs admin access to the fork")
	}
	return o, secrets, nil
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
	asked := x.asked
	asked.Patient = false
	child, err := x.Gate.Authorize(x.r.Context(), asked, name, auth.Write)
	if err != nil {
		return err
	}
	made := false
	defer func() {
		child.Close()
		if made { // Its first user will probably come to another server.
			x.Gate.Replicas.DropIfHeavy(name)
		}
	}()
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
	options, secrets, err := request.options(x, child)
	if err != nil {
		return err
	}
	if err := x.checkPublishing(child, options.Settings); err != nil {
		return err
	}
	if err := cost.Of(x.ctx).Reserve("fork", forkBytes); err != nil {
		return err
	}
	result, err := x.Maintain.Forks.Fork(x.ctx, x.caller, child, options)
	if err != nil {
		return err
	}
	if result.Verdict.Code != wal.Accepted {
		return refusal(result.Verdict)
	}
	made = true
	position := result.Verdict.Position
	result.Settings.Revision = position
	answer := Fork{Name: name, Position: position, Parent: x.caller.Repo(), ParentPosition: result.From, Settings: settingsOf(result.Settings), Hooks: []CreatedHook{}}
	for i, hook := range result.Hooks {
		answer.Hooks = append(answer.Hooks, CreatedHook{position, Hook{ID: hook.ID, URL: hook.URL, Ref: hook.Pattern, Cursor: position}, secrets[i]})
	}
	awaitPublic(result.Settings)
	x.setPosition(position)
	return x.reply(http.StatusCreated, answer)
}

// Forks is a page of a repository's forks.
type Forks struct {
	Forks []fork.Listed `json:"forks"`
	// Next, unless empty, is the "after" of the next page.
	Next string `json:"next,omitempty"`
}

func listForks(x *exchange) error {
	// A fork's name is shown only to a token that covers it.
	var covered []string
	if x.grant != nil {
		covered = x.grant.Repos
	}
	snap, err := x.caller.Read(x.ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	if fork.ListIsPartial(snap.State) && !x.flag("partial") {
		return problem(http.StatusConflict, "an older build has forgotten earlier names of this repository, so some of its forks cannot be found; "+
			"to list the rest, add ?partial=true, or give kedge repo forks --partial")
	}
	if err := cost.Of(x.ctx).Reserve("forks", forkBytes); err != nil {
		return err
	}
	forks, next, err := x.Maintain.Forks.List(x.ctx, snap.State, covered, x.query.Get("after"), x.limit())
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Forks{list(forks), next})
}
