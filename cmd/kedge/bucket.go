package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/fitness"
)

type bucketCommand struct {
	Check      bucketCheckCommand      `cmd:"" help:"Say whether a store is fit for Kedge, and how fast it is."`
	Copy       bucketCopyCommand       `cmd:"" help:"Keep a second bucket, on which servers can start."`
	TakeBack   bucketTakeBackCommand   `cmd:"" help:"Put an index or another key back from a copy of the bucket."`
	BeginAgain bucketBeginAgainCommand `cmd:"" help:"Give up a repository whose index is lost, and free its name."`
	Promote    bucketPromoteCommand    `cmd:"" help:"End a copy's life as a backup, so that servers can start on it."`
	Resume     bucketResumeCommand     `cmd:"" help:"Let a cluster, or one repository, go on after a rollback of the bucket."`
	Audit      bucketAuditCommand      `cmd:"" help:"Show or set how long the audit trail is kept."`
	Format     bucketFormatCommand     `cmd:"" help:"Show or raise the bucket's format level."`
}

type bucketCheckCommand struct {
	URL    string        `arg:"" help:"s3://NAME/PREFIX, or http(s)://HOST/NAME/PREFIX for another store."`
	Within time.Duration `default:"35s" help:"Give up on the checks after this long. They upload 32 MiB, and download a little more."`
}

func (*bucketCheckCommand) Help() string {
	return `It writes only under cluster/probe/, and removes what it wrote, so the bucket may be in use. Run it where the servers will run, with their credentials. For a store outside AWS, the machine's role is tried only if AWS_PROFILE or AWS_EC2_METADATA_SERVICE_ENDPOINT is set. Example:

    kedge bucket check s3://acme-git`
}

func (c *bucketCheckCommand) Run(ctx context.Context) error {
	store, err := openBucket(ctx, c.URL, "admin")
	if err != nil {
		return err
	}
	defer store.Close()
	checking, cancel := context.WithTimeoutCause(ctx, c.Within, errors.New("time ran out (see --within)"))
	defer cancel()
	results, failed := fitness.Check(checking, store), 0
	if !slices.ContainsFunc(results, func(r fitness.Result) bool { return r.Err == nil }) && bucket.Mistake(results[0].Err) != "" {
		return fmt.Errorf("the store could not be checked: %w", results[0].Err)
	}
	for _, r := range results {
		if r.Err == nil {
			fmt.Printf("passed  %s\n", r.Promise)
			continue
		}
		failed++
		fmt.Printf("FAILED  %s\n            %v\n", r.Promise, r.Err)
	}
	if rules, err := bucket.ReadRules(checking, store); err == nil { // Otherwise a check has failed.
		for _, remark := range rules.Remarks() {
			fmt.Printf("%-8s%s\n", map[bool]string{false: "note", true: "WARNING"}[remark.Warns], remark.Text)
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d checks failed: do not use this bucket for Kedge until they pass", failed)
	}
	speed, err := fitness.Measure(ctx, store)
	if err != nil {
		return fmt.Errorf("the checks passed, but timing the store failed: %w", err)
	}
	row := func(name string, l fitness.Latencies) {
		fmt.Printf("%-8s%8.1f%8.1f%8.1f\n", name, l.Percentile(50).Seconds()*1e3, l.Percentile(90).Seconds()*1e3, l.Percentile(100).Seconds()*1e3)
	}
	fmt.Printf("\n%-8s%8s%8s%8s\n", "ms", "median", "p90", "slowest")
	row("read", speed.Read)
	row("write", speed.Write)
	row("swap", speed.Swap)
	fmt.Printf("\nOne key takes %.0f swaps a second. Each commits all the pushes that wait for one repository.\n", speed.Swap.PerSecond())
	fmt.Printf("The floor of a push and the fetch after it is %.0f ms: three reads, a write and a swap.\n", speed.Floor().Seconds()*1e3)
	fmt.Println("\nThis store is fit for Kedge. No short check shows that it keeps its data when its own machines fail.")
	return nil
}
