package main

import (
	"context"
	"errors"
	"os"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

type importCommand struct {
	Repo       repoName `arg:"" help:"OWNER/NAME. It is created if need be."`
	From       string   `arg:"" help:"The path or URL of a Git repository."`
	SliceBytes byteSize `default:"256MiB" placeholder:"SIZE" help:"About how much to send in one push, and so the most that an interruption wastes."`
	Force      bool     `help:"Replace refs that exist with other values."`
	Admit      []string `placeholder:"ID|CHECK" help:"Accept this object, or all that fail this check, although they may harm clients. A refusal names both. Needs an administrator's token."`
	remoteFlags
}

func (*importCommand) Help() string {
	return `It copies every ref by ordinary pushes, and sets the default branch. If it is interrupted, run it again: it carries on. LFS objects come along from a path, but not from a URL. Examples:

    kedge import acme/web https://git.example.com/web.git

    git clone --mirror https://git.example.com/art.git && git -C art.git lfs fetch --all
    kedge import acme/art art.git`
}

func (c *importCommand) Validate() error {
	if c.SliceBytes <= 0 {
		return errors.New("--slice-bytes must be positive")
	}
	for _, name := range c.Admit {
		if err := new(git.Admission).Add(name); err != nil {
			return err
		}
	}
	return nil
}

func (c *importCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		done, err := r.Import(ctx, admin.ImportOptions{
			Repo: wal.Repo(c.Repo), From: c.From, WorkDir: c.WorkDir, SliceBytes: int64(c.SliceBytes), Force: c.Force, Admit: c.Admit,
			Progress: progress, GitOutput: os.Stderr,
		})
		if err != nil {
			return err
		}
		return c.print(done, "Imported %s: %d refs; sent %s in %d pushes, and %d LFS objects",
			done.Repo, done.Refs, byteSize(done.SentBytes), done.Pushes, done.LFSObjects)
	})
}
