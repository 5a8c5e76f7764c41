package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/admin"
)

type landingCommand struct {
	Add    addLandingCommand    `cmd:"" help:"Have a branch landed once its checks pass."`
	List   listLandingsCommand  `cmd:"" help:"Show the landings that are waiting."`
	Cancel cancelLandingCommand `cmd:"" help:"Drop a landing that is waiting."`
}

type addLandingCommand struct {
	Repo     repoName `arg:"" help:"OWNER/NAME."`
	Source   string   `arg:"" help:"The branch to land."`
	Target   string   `arg:"" help:"The branch to land it on."`
	Strategy string   `default:"merge" enum:"merge,rebase,squash,fast-forward" help:"One of merge, rebase, squash and fast-forward."`
	Message  string   `help:"The message of a merge commit or a squash."`
	Old      string   `placeholder:"ID" help:"Land only if the target is then at this commit."`
	Follow   bool     `short:"f" help:"Stay until it has landed, and fail if it is dropped."`
	remoteFlags
}

func (*addLandingCommand) Help() string {
	return `The servers land it, whether or not this command still runs. It is dropped if a check fails, the source moves, or the token has ended. Example:

    kedge landing add acme/web agent/42/fix main --strategy squash --follow`
}

func (c *addLandingCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		if c.Server == "" {
			return errors.New("a landing waits on behalf of a token, and only servers land it: give --server and --token in place of --bucket")
		}
		landing := client.Landing{Source: c.Source, Target: c.Target, Strategy: c.Strategy, Message: c.Message, Old: c.Old}
		w, err := publicClient(r).LandAfterChecks(ctx, string(c.Repo), landing)
		if err == nil && c.Follow {
			err = admin.Outlast(ctx, progress, func() (err error) {
				w, err = publicClient(r).Outcome(ctx, string(c.Repo), w)
				return err
			})
			if err != nil {
				return fmt.Errorf("the landing was stored, but its outcome is unknown: %w", err)
			}
		}
		switch {
		case err != nil:
			return err
		case w.State == "dropped":
			return fmt.Errorf("the landing was dropped: %s", printable(w.Reason))
		case w.Unchanged:
			return c.print(w, "Nothing was changed: this has already landed on %s. If it has been reverted, land a new commit.", printable(c.Target))
		case w.State == "landed":
			return c.print(w, "Landed on %s as %s.", printable(c.Target), w.New)
		}
		return c.print(w, "Waiting since position %d.", w.Position)
	})
}

type listLandingsCommand struct {
	Repo repoName `arg:"" help:"OWNER/NAME."`
	remoteFlags
}

func (*listLandingsCommand) Help() string {
	return `For those that have landed or been dropped, see kedge log. Example:

    kedge landing list acme/web`
}

func (c *listLandingsCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	return c.with(ctx, func(r *admin.Remote) error {
		for w, err := range publicClient(r).Waiting(ctx, string(c.Repo)) {
			if err != nil {
				return err
			}
			pending := cmp.Or(strings.Join(w.Pending, ", "), "its turn")
			if err := c.print(w, "%-6d %s -> %s  waits for %s", w.Position, printable(w.Source), printable(w.Target), pending); err != nil {
				return err
			}
		}
		return nil
	})
}

type cancelLandingCommand struct {
	Repo   repoName `arg:"" help:"OWNER/NAME."`
	Source string   `arg:"" help:"The branch that is waiting."`
	remoteFlags
}

func (*cancelLandingCommand) Help() string {
	return `The branch stays as it is. Example:

    kedge landing cancel acme/web agent/42/fix`
}

func (c *cancelLandingCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		if err := publicClient(r).CancelLanding(ctx, string(c.Repo), c.Source); err != nil {
			return err
		}
		return c.print(struct{}{}, "Cancelled.")
	})
}
