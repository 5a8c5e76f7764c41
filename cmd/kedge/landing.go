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

	Candidates candidatesCommand `cmd:"" help:"Show the commits that a merge queue needs to have tested."`
}

type addLandingCommand struct {
	Repo     repoName `arg:"" help:"OWNER/NAME."`
	Source   string   `arg:"" help:"The branch to land."`
	Target   string   `arg:"" help:"The branch to land it on."`
	From     string   `placeholder:"OWNER/NAME" help:"The fork that has the source."`
	Strategy string   `default:"merge" enum:"merge,rebase,squash,fast-forward" help:"One of merge, rebase, squash and fast-forward."`
	Message  string   `help:"The message of a merge commit or a squash."`
	Old      string   `env:"-" placeholder:"ID" help:"Land only if the target is then at this commit."`
	Follow   bool     `short:"f" help:"Stay until it has landed, and fail if it is dropped."`
	remoteFlags
}

func (*addLandingCommand) Help() string {
	return `The servers land it, whether or not this command still runs. It is dropped if a check fails, the source moves, or the token is revoked. Example:

    kedge landing add acme/web agent/42/fix main --strategy squash --follow`
}

func (c *addLandingCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		if c.Server == "" {
			return errWaitNeedsServer
		}
		landing := client.Landing{Source: c.Source, SourceRepo: c.From, Target: c.Target, Strategy: c.Strategy, Message: c.Message, Old: c.Old}
		w, err := publicClient(r).LandAfterChecks(ctx, string(c.Repo), landing)
		if err != nil {
			return withPaths(err)
		}
		return c.tellOfWait(ctx, r, c.Repo, w, c.Follow, "Nothing was changed: this has already landed on %s. If it has been reverted, land a new commit.")
	})
}

var errWaitNeedsServer = errors.New("a landing waits on behalf of a token, and only servers land it: give --server and --token in place of --bucket")

// tellOfWait prints a landing that has begun to wait, or else its outcome. It formats unchanged with the target.
func (f *remoteFlags) tellOfWait(ctx context.Context, r *admin.Remote, repo repoName, w client.Wait, follow bool, unchanged string) error {
	target := printable(w.Target)
	if follow {
		err := admin.Outlast(ctx, progress, func() (err error) {
			w, err = publicClient(r).Outcome(ctx, string(repo), w)
			return err
		})
		if err != nil {
			return fmt.Errorf("the landing was stored, but its outcome is unknown: %w", err)
		}
	}
	switch {
	case w.State == "dropped":
		return fmt.Errorf("the landing was dropped: %s", printable(w.Reason))
	case w.Unchanged:
		return f.print(w, unchanged, target)
	case w.State == "landed":
		return f.print(w, "Landed on %s as %s.", target, w.New)
	}
	return f.print(w, "Waiting since position %d, as %s.", w.Position, printable(w.Source))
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
			if w.Candidate != "" {
				pending = "the candidate " + w.Candidate
			}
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

type candidatesCommand struct {
	Repo   repoName `arg:"" help:"OWNER/NAME."`
	Branch string   `arg:"" help:"The branch that has the queue."`
	Follow bool     `short:"f" help:"Go on to print each new one."`
	remoteFlags
}

func (*candidatesCommand) Help() string {
	return `It prints one commit's id on each line. CI must report the required checks on each. Example:

    kedge landing candidates acme/web main --follow | xargs -n1 -P50 ./test-and-report`
}

func (c *candidatesCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	return c.with(ctx, func(r *admin.Remote) error {
		var (
			commits []string
			after   uint64
		)
		read := func() (err error) {
			commits, after, err = publicClient(r).Candidates(ctx, string(c.Repo), c.Branch, after)
			return err
		}
		err := read()
		if err == nil && len(commits) == 0 {
			err = explainNoCandidates(ctx, r, c.Repo, c.Branch)
		}
		for ; ; err = admin.Outlast(ctx, progress, read) {
			for i := 0; i < len(commits) && err == nil; i++ {
				err = c.print(map[string]string{"commit": commits[i]}, "%s", commits[i])
			}
			if err != nil || !c.Follow {
				return err
			}
		}
	})
}
