package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/log/wal"
)

type bucketPromoteCommand struct {
	URL string `arg:"" help:"A copy that kedge bucket copy has made."`
}

func (*bucketPromoteCommand) Help() string {
	return `A copy takes no server and no change until it is promoted. That ends the copying to it, for good. Stop the source's servers first, and if the source still answers, copy once more. Example:

    kedge bucket promote s3://acme-git-copy`
}

func (c *bucketPromoteCommand) Run(ctx context.Context) error {
	store, err := openPresentBucket(ctx, c.URL)
	if err != nil {
		return err
	}
	defer store.Close()
	promoted, err := bucketcopy.Promote(ctx, store)
	if err != nil {
		return advise(err)
	}
	fmt.Println("Promoted. Servers can start on it, with the source's secret.")
	if promoted.AsOf.IsZero() {
		fmt.Println("It has had no complete pass, so it may lack any repository.")
	} else {
		fmt.Printf("It has every change up to %s. Repeat any later ones.\n", promoted.AsOf.Format(time.RFC3339))
	}
	if promoted.Rehearsal {
		fmt.Println("It is a copy of a copy, so its servers post to no webhook unless they are started with --not-a-rehearsal.")
	}
	return nil
}

type bucketResumeCommand struct {
	URL  string   `arg:"" help:"The bucket, as its servers are given it."`
	Repo repoName `arg:"" optional:"" help:"A repository that is held, as OWNER/NAME. Without it, the whole cluster is resumed."`
}

func (*bucketResumeCommand) Help() string {
	return `Servers hold a repository whose index has gone back, and stop altogether if the whole bucket has. This accepts the bucket as it is: later pushes, settings, purges and revocations are lost, so a private repository may be public again. Each log goes on from a far higher position. Servers go on by themselves.

First let any restore of the bucket end, and use kedge bucket take-back for what a copy has kept. Examples:

    kedge bucket resume s3://acme-git acme/web
    kedge bucket resume s3://acme-git`
}

func (c *bucketResumeCommand) Run(ctx context.Context) error {
	store, err := openUsedBucket(ctx, c.URL, false)
	if err != nil {
		return err
	}
	defer store.Close()
	if c.Repo != "" {
		if err := bucketcopy.ResumeRepo(ctx, store, wal.Repo(c.Repo)); err != nil {
			return advise(err)
		}
		fmt.Printf("Resumed %s. Check its settings, repeat any lost purges, and run: kedge verify %[1]s\n", c.Repo)
		return nil
	}
	done, err := bucketcopy.Resume(ctx, store)
	if errors.Is(err, bucketcopy.ErrNotStopped) {
		held, errHeld := bucketcopy.Held(ctx, store)
		if errHeld != nil {
			return advise(errHeld)
		} else if len(held) == 0 {
			return fmt.Errorf("%w, and no repository is held, so nothing was changed", err)
		}
		return fmt.Errorf("%w, but these repositories are held: %s. To accept the loss in one, run: kedge bucket resume %s %s",
			err, joinRepos(held), c.URL, held[0])
	} else if err != nil {
		return advise(err)
	}
	fmt.Printf("Resumed the cluster, with %d logs. Repeat the lost revocations, or change the secret. "+
		"Repeat the lost purges, deletions and changes of settings, and verify each repository.\n", done.Logs)
	if len(done.Damaged) > 0 {
		fmt.Printf("These have a damaged index; see kedge bucket take-back: %s\n", joinRepos(done.Damaged))
	}
	return nil
}

func joinRepos(repos []wal.Repo) string { return strings.Trim(fmt.Sprint(repos), "[]") }
