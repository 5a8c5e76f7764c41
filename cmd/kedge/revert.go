package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/admin"
)

type revertCommand struct {
	Repo    repoName `arg:"" help:"OWNER/NAME."`
	Commit  string   `arg:"" help:"The full id of the commit to undo."`
	Target  string   `arg:"" help:"The branch that has it."`
	Landing bool     `xor:"extent" help:"Undo the whole landing that has this commit as its result or its source."`
	Base    string   `xor:"extent" placeholder:"ID" help:"Undo all that came after this commit. The default is its parent; for a merge, the one that the branch moved from."`
	Message string   `help:"The message of the new commit."`
	Wait    bool     `help:"Land it once it has passed the required checks, as a branch that has some needs."`
	Follow  bool     `short:"f" help:"Wait, and stay until it has landed. Fail if it is dropped."`
	remoteFlags
}

func (*revertCommand) Help() string {
	return `It lands one new commit, as git revert would make it. Example:

    kedge revert acme/web "$(git rev-parse main)" main`
}

func (c *revertCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		revert := client.Revert{Commit: c.Commit, Base: c.Base, Landing: c.Landing, Target: c.Target, Message: c.Message}
		if c.Wait || c.Follow {
			return c.wait(ctx, r, revert)
		}
		done, err := publicClient(r).Revert(ctx, string(c.Repo), revert)
		switch {
		case err != nil:
			return withPaths(err)
		case done.Unchanged:
			return c.print(done, nothingToRevert, printable(c.Target))
		}
		return c.print(done, "Reverted on %s as %s.", printable(c.Target), done.ID)
	})
}

const nothingToRevert = "Nothing was changed: %s no longer has those changes."

func (c *revertCommand) wait(ctx context.Context, r *admin.Remote, revert client.Revert) error {
	if c.Server == "" {
		return errWaitNeedsServer
	}
	w, err := publicClient(r).RevertAfterChecks(ctx, string(c.Repo), revert)
	if err != nil {
		return withPaths(err)
	}
	return c.tellOfWait(ctx, r, c.Repo, w, c.Follow, nothingToRevert)
}

// withPaths adds those of a conflict to its error.
func withPaths(err error) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && len(refusal.Paths) > 0 {
		return fmt.Errorf("%w: %s", err, printable(strings.Join(refusal.Paths, ", ")))
	}
	return err
}
