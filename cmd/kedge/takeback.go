package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/log/wal"
)

type bucketTakeBackCommand struct {
	Copy   string `arg:"" help:"A copy that kedge bucket copy has made. It is only read."`
	Bucket string `arg:"" help:"The bucket, as its servers are given it."`
	Key    string `arg:"" help:"The key that a pass has named, such as index/acme/web or keys/data."`

	Force       bool   `help:"Do it even though the key has been changed since it went wrong. Those changes are lost."`
	CopyProfile string `placeholder:"NAME" help:"The AWS profile for COPY, if that needs other credentials than BUCKET."`
	WorkDir     string `type:"path" placeholder:"DIR" help:"For the logs and ref tables that it reads. Default: in your cache folder."`
}

func (*bucketTakeBackCommand) Help() string {
	return `It is for a key that the bucket has lost, or has damaged or in an older version. An index comes with the files that it needs. Changes that are later than the copy are not brought back. Servers may stay up. Example:

    kedge bucket take-back s3://acme-git-copy s3://acme-git index/acme/web

Given one of the empty keys under forks/, expiring/, hooks/, revoked/ or erased/, it puts back all that are lost of that kind. After you take back an index of the owner _kedge, repeat the later revocations. If the key has changed since it went wrong, export those changes before you give --force. A damaged limits/table that no copy has must be deleted, and the limits set again.`
}

func (c *bucketTakeBackCommand) Run(ctx context.Context) error {
	from, err := openBucketAs(ctx, c.Copy, "copy", c.CopyProfile)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := openBucket(ctx, c.Bucket, "admin")
	if err != nil {
		return err
	}
	defer to.Close()
	dir, err := newWorkDir(cmp.Or(c.WorkDir, defaultWorkDir()))
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	config := bucketcopy.Config{From: from, To: to, Dir: dir, Log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	asOf, err := bucketcopy.TakeBack(ctx, config, c.Key, c.Force)
	if errors.Is(err, bucketcopy.ErrNeedsForce) {
		return fmt.Errorf("%w; save them, as with kedge export, and then add --force", err)
	} else if err != nil {
		return advise(err)
	}
	fmt.Printf("Took back %s.\n", c.Key)
	if !asOf.IsZero() {
		fmt.Printf("It has every change up to %s. Repeat any later ones.\n", asOf.Format(time.RFC3339))
	}
	if repo, isIndex := strings.CutPrefix(c.Key, wal.IndexPrefix); isIndex && !wal.Repo(repo).Reserved() {
		fmt.Printf("Check the rest of the repository with: kedge verify %s\n", repo)
	}
	return nil
}

type bucketBeginAgainCommand struct {
	Bucket string   `arg:"" help:"The bucket, as its servers are given it."`
	Repo   repoName `arg:"" help:"OWNER/NAME."`
}

func (*bucketBeginAgainCommand) Help() string {
	return `A name whose index is lost or damaged takes no push. If a copy of the bucket has the index, use kedge bucket take-back instead. This gives the repository up for good, so that you can push or import it again. Its files are then collected. Example:

    kedge bucket begin-again s3://acme-git acme/web`
}

func (c *bucketBeginAgainCommand) Run(ctx context.Context) error {
	store, err := openBucket(ctx, c.Bucket, "admin")
	if err != nil {
		return err
	}
	defer store.Close()
	if err := bucketcopy.BeginAgain(ctx, store, wal.Repo(c.Repo)); err != nil {
		return advise(err)
	}
	fmt.Printf("Gave up %s. The name is free.\n", c.Repo)
	return nil
}
