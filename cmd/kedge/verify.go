package main

import (
	"context"

	"kedge.dev/kedge/internal/admin"
)

type verifyCommand struct {
	Repo repoName `arg:"" help:"OWNER/NAME."`
	remoteFlags
}

func (*verifyCommand) Help() string {
	return `It reads all that the log names from the bucket, and checks every hash, every Git and LFS object, that each retained ref value is whole, and the audit trail. It writes nothing, and fails if anything is wrong. Example:

    kedge verify acme/web --bucket s3://acme-git

Format 4 only counted its LFS uploads. So in a repository that had some, this fails for each pointer that has no object. Upload or repair those objects. If they were never uploaded, set external_lfs=true, run kedge repo gc, and set that back.`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	return c.with(ctx, func(r *admin.Remote) error {
		v, err := r.Verify(ctx, string(c.Repo), progress)
		if err != nil {
			return err
		}
		return c.print(v, "%s is sound at positions %d to %d: %d refs, %d events, %d objects in %d packs, %s in %d files, %d LFS objects",
			v.Repo, v.Oldest, v.Position, v.Refs, v.Events, v.Objects, v.Packs, byteSize(v.Bytes), v.Files, v.LFSObjects)
	})
}
