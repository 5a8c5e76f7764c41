package main

import (
	"context"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/admin"
)

type usageCommand struct {
	Repos   string `arg:"" optional:"" help:"OWNER/NAME, or a prefix and a star, such as 'OWNER/*'. Default: all that the token covers."`
	ByOwner bool   `help:"Add up each owner's repositories."`
	remoteFlags
}

func (*usageCommand) Help() string {
	return `It counts packs, the log, ref tables and LFS objects, including those that await collection. It leaves out the log's index and unfinished uploads. A file that forks share counts for the repository that stored it, even if that is deleted and the forks are another owner's. It lists the bucket, so millions of files take minutes.`
}

func (c *usageCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	list := (*client.Client).Usage
	if c.ByOwner {
		list = (*client.Client).UsageByOwner
	}
	return c.with(ctx, func(r *admin.Remote) error {
		for u, err := range list((*client.Client)(&r.Client), ctx, c.Repos) {
			if err != nil {
				return err
			}
			if err := c.print(u, "%9s  %9s in LFS  %s", byteSize(u.Bytes), byteSize(u.LFSBytes), u.Name); err != nil {
				return err
			}
		}
		return nil
	})
}
