package main

import (
	"context"
	"time"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/admin"
)

type checkCommand struct {
	Report reportCommand     `cmd:"" help:"Record a check on a commit."`
	List   listChecksCommand `cmd:"" help:"Show the checks of a commit."`
}

type reportCommand struct {
	Repo       repoName `arg:"" help:"OWNER/NAME."`
	Commit     string   `arg:"" help:"The commit's full id."`
	Name       string   `arg:"" help:"The check's name."`
	State      string   `arg:"" enum:"pending,success,failure" help:"One of pending, success and failure."`
	URL        string   `env:"-" help:"A link to the details."`
	SourceRepo string   `placeholder:"OWNER/NAME" help:"The fork that has the commit."`
	remoteFlags
}

func (*reportCommand) Help() string {
	return `It needs a token from kedge token --check NAME, or an administrator's. Example:

    kedge check report acme/web "$(git rev-parse HEAD)" ci success --url https://ci.example.com/runs/7`
}

func (c *reportCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		check := client.Check{Commit: c.Commit, SourceRepo: c.SourceRepo, Name: c.Name, State: c.State, URL: c.URL}
		position, err := publicClient(r).Report(ctx, string(c.Repo), check)
		if err != nil {
			return err
		}
		return c.print(map[string]uint64{"position": position}, "Recorded at position %d.", position)
	})
}

func publicClient(r *admin.Remote) *client.Client { return (*client.Client)(&r.Client) }

type listChecksCommand struct {
	Repo   repoName `arg:"" help:"OWNER/NAME."`
	Commit string   `arg:"" help:"A commit or a ref."`
	remoteFlags
}

func (*listChecksCommand) Help() string {
	return `It shows each subject's latest word. Example:

    kedge check list acme/web agent/42/fix`
}

func (c *listChecksCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	return c.with(ctx, func(r *admin.Remote) error {
		checks, err := publicClient(r).Checks(ctx, string(c.Repo), c.Commit)
		for i := 0; i < len(checks) && err == nil; i++ {
			k := checks[i]
			err = c.print(k, "%s  %s  %s  %s  %s", k.State, printable(k.Name), k.Time.Format(time.RFC3339), who(k.Actor, k.Agent), printable(k.URL))
		}
		return err
	})
}
