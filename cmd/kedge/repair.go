package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/verify"
)

type repairCommand struct {
	Repo repoName `arg:"" help:"OWNER/NAME."`
	From string   `required:"" placeholder:"DIR-OR-BUCKET" help:"A server's cache folder, or a copy of the bucket: its URL, or a folder with a file for each key."`
	remoteFlags
}

func (*repairCommand) Help() string {
	return `It reads all of the repository from the bucket, and puts back each file that is missing or damaged, if the copy has the right hash. It works on the bucket itself, and only reads the copy. Servers may stay up, and resume by themselves. It fails if any file is still lost. Examples:

    kedge repair acme/web --bucket s3://acme-git --from /var/cache/kedge
    kedge repair acme/web --bucket s3://acme-git --from s3://acme-git-copy

A cache has no LFS objects, and no files under 256 KiB. To repair an LFS object of over 256 MiB from a clone, first try to download it, so that the server finds the damage.

If the copy lacks a file that upkeep wrote, and the files which that replaced are still in the bucket, it is made again from them. An empty folder will do as the copy.

It also covers the name's audit trail, its deleted repositories, and files that only forks need. It cannot protect a deleted fork whose files its parent has replaced: undelete the fork, and repair again. If the table of LFS objects is lost with no copy, it writes a new one. Every pointer whose object is absent may then count as lost. For a lost index, use kedge bucket take-back.`
}

func (c *repairCommand) Run(ctx context.Context) error {
	if err := c.resolve(); err != nil {
		return err
	}
	var from verify.Source = admin.FolderSource(c.From)
	if strings.Contains(c.From, "://") {
		copied, err := openPresentBucket(ctx, c.From)
		if err != nil {
			return err
		}
		defer copied.Close()
		from = admin.BucketSource{Bucket: copied}
	} else if _, err := os.ReadDir(c.From); err != nil {
		return fmt.Errorf("--from must be a folder or a bucket's URL: %w", err)
	}
	return c.onBucket(ctx, func(store bucket.Bucket, dir string) error {
		done, err := admin.Repair(ctx, store, wal.Repo(c.Repo), from, dir, progress)
		if err == nil {
			err = c.print(done, "Put back %d files of %s", len(done.PutBack)+len(done.Remade), done.Repo)
		}
		if err == nil && len(done.Lost) > 0 {
			return fmt.Errorf("%s has no good copy of %s; try another copy, or rescue what is left with kedge export",
				c.From, strings.Join(done.Lost, ", "))
		}
		return advise(err)
	})
}
