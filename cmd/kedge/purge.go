package main

import (
	"context"
	"fmt"
	"strings"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/admin"
)

type purgeCommand struct {
	Repo    repoName `arg:"" help:"OWNER/NAME."`
	Objects []string `arg:"" name:"object-id" help:"The full id of each blob, tree, commit or tag."`
	// ForgetDeleted lets a purge go ahead without waiting out the retention of a deleted repository. The gain was not measured. It is
	// off because that repository is then lost for good. Turn it on when a refusal names one that nobody needs. See journal/decisions/purge.md.
	ForgetDeleted bool `help:"Give up the deleted repositories and forks that have the objects. They can then not be undeleted."`
	remoteFlags
}

func (*purgeCommand) Help() string {
	return `It removes the objects, and all that reaches them, from the repository and its forks, and bans them for good. An LFS pointer takes its object with it. It refuses while a ref reaches one, so rewrite or delete those refs first. If it could not reach every fork, it says so, and exits with status 3. It can be run again. Example:

    kedge repo purge acme/web $(git rev-parse OLD-COMMIT:.env)

The ban binds later repositories of the name, so a fork or an undelete that would bring an object back is refused. A value that a mirror has dropped is given up if it reaches one. Until the retention window has passed, gc may free nothing in the repository.

A repository keeps an LFS object while it stores another pointer to it. The purge names that pointer, so purge it too. If it says that a pointer with an extension was not stored, an earlier release may have collected it. Then give the LFS object's own id, and the refusal names the pointer to purge.

Builds before format 7 did not record every fork and undelete. A purge then changes only the repositories that it can show to be related, and reports the others that have the objects. Purge each of those by name.`
}

func (c *purgeCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		report, err := (*client.Client)(&r.Client).Purge(ctx, string(c.Repo), client.Purge{Objects: c.Objects, ForgetDeleted: c.ForgetDeleted}, progress)
		if err != nil {
			return err
		}
		lines := []string{"Banned " + strings.Join(c.Objects, ", ")}
		for _, id := range report.Absent {
			lines = append(lines, id+" was not stored; if it has not been purged or collected before, check the id")
		}
		for _, repo := range report.Purged {
			lines = append(lines, "Purged "+repo)
		}
		if err := c.print(report, "%s", strings.Join(lines, "\n")); err != nil || report.Complete() {
			return err
		}
		return unreached(report)
	})
}

// unreached is the report of a purge that did all that it could.
type unreached client.PurgeReport

// ExitCode is that of an export that is incomplete.
func (unreached) ExitCode() int { return incomplete{}.ExitCode() }

func (e unreached) Error() string {
	lines := []string{"the purge is incomplete, and the objects may still be stored, or fetched:"}
	for _, u := range e.Unreached {
		lines = append(lines, u.Repo+": "+u.Reason)
	}
	if e.Hidden > 0 {
		lines = append(lines, fmt.Sprintf("%d related repositories are outside this token, or their owner is suspended; purge with a token for all repositories", e.Hidden))
	}
	return strings.Join(lines, "\n")
}
