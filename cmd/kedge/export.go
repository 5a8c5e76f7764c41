package main

import (
	"context"
	"fmt"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/log/wal"
)

type exportCommand struct {
	Repo repoName     `arg:"" help:"OWNER/NAME."`
	Dir  string       `arg:"" type:"path" help:"A new or empty folder."`
	At   wal.Position `placeholder:"POSITION" help:"Any retained position; see kedge log. Default: the latest."`
	remoteFlags
}

func (*exportCommand) Help() string {
	return `The result has every ref, what the refs reach, and its LFS objects. With --bucket it needs only permission to read. An administrator can export a deleted repository until the retention window has passed. Examples:

    kedge export acme/web web.git --bucket s3://acme-git
    kedge export acme/web before.git --at 1041`
}

func (c *exportCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		done, err := r.Export(ctx, admin.ExportOptions{Repo: wal.Repo(c.Repo), At: c.At, Dir: c.Dir, Progress: progress})
		if err != nil {
			return err
		}
		if done.LFSMissing > 0 {
			progress(fmt.Sprintf("Warning: %d LFS objects are pointed to, but were never uploaded", done.LFSMissing))
		}
		return c.print(done, "Exported %s at position %d to %s: %d refs, %s, %d LFS objects",
			done.Repo, done.Position, done.Dir, done.Refs, byteSize(done.Bytes), done.LFSObjects)
	})
}
