package main

import (
	"context"
	"fmt"
	"strings"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/repo/maintain"
)

type gcCommand struct {
	Repo repoName `arg:"" help:"OWNER/NAME."`
	// DryRun shows what a collection would gain before anything is destroyed. The gain was not measured. It is off
	// because it frees nothing. Turn it on to look first. No journal entry covers it.
	DryRun bool `help:"Show what there is to collect, and change nothing."`
	// BreakClones keeps a slow reader from putting a collection off. The gain was not measured. It is off because
	// running clones may then fail. Turn it on when a secret must go now, and gc says that a clone holds it back. See
	// journal/bugs/fixed/reader-delays-purge.md.
	BreakClones bool `help:"Keep nothing for clones that are being sent. They may then fail."`
	remoteFlags
}

func (*gcCommand) Help() string {
	return `It returns when all that may be deleted is deleted. What any ref reached within the servers' --retain is kept. Time counts only while a server runs. If that or a running clone keeps more, it says so, and exits with status 3. Servers do this by themselves, so it is never required. Example:

    kedge repo gc acme/web --dry-run

If it fails with 409 because the repack is too costly for a server, run it with --bucket.`
}

func (c *gcCommand) Run(ctx context.Context) error {
	c.freesRoom = true
	c.onlyReads = c.DryRun
	return c.with(ctx, func(r *admin.Remote) error {
		report, err := r.GC(ctx, string(c.Repo), maintain.Options{DryRun: c.DryRun, BreakClones: c.BreakClones}, progress)
		if err != nil {
			return err
		}
		if err := c.print(report, "%s", describeCollection(report)); err != nil || len(report.HeldBack) == 0 {
			return err
		}
		return heldBack(report.HeldBack)
	})
}

// heldBack is why a collection that did all else has kept objects whose window has passed.
type heldBack []string

// ExitCode is that of an export that is incomplete.
func (heldBack) ExitCode() int { return incomplete{}.ExitCode() }

func (e heldBack) Error() string {
	return "the collection is incomplete, and objects whose window has passed may still be stored, or fetched:\n" + strings.Join(e, "\n")
}

func describeCollection(r maintain.Report) string {
	drop, remove, purge := "Dropped", "deleted", "Purged"
	if r.DryRun {
		drop, remove, purge = "Would drop", "delete", "Would purge"
	}
	files := fmt.Sprintf("%s %d files (%s) and %d unfinished uploads", remove, r.DeletedKeys, byteSize(r.DeletedBytes), r.AbortedUploads)
	if r.Purged {
		return fmt.Sprintf("%s the deleted repository %s, and %s", purge, r.Repo, files)
	}
	return fmt.Sprintf("%s %d unreachable objects (%s), and %s\n%s has %s in %d packs, and retains positions %d to %d",
		drop, r.GarbageObjects, byteSize(r.GarbageBytes), files, r.Repo, byteSize(r.PackBytes), r.Packs, r.Oldest, r.Position)
}

type sweepCommand struct {
	Rate int `default:"1000" help:"How many repositories to visit a second."`
	remoteFlags
}

func (*sweepCommand) Help() string {
	return `A busy repository is collected as it is used. This visits the others, deleted ones included, as the cluster does by itself every --sweep-every. All servers share the work. If it is interrupted, the next sweep carries on from there. Example:

    kedge repo sweep --rate 200`
}

func (c *sweepCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		report, err := r.Sweep(ctx, c.Rate, progress)
		if err != nil {
			return err
		}
		err = c.print(report, "Visited %d repositories, collected %d, and deleted %s", report.Visited, report.Collected, byteSize(report.DeletedBytes))
		if report.Failed > 0 {
			return fmt.Errorf("%d repositories were skipped; unless it says otherwise above, run kedge verify on each", report.Failed)
		}
		return err
	})
}
