package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/log/wal"
)

type ownerCommand struct {
	Show    showOwnerCommand   `cmd:"" help:"Tell whether an owner is suspended."`
	Suspend suspendCommand     `cmd:"" help:"Shut all but the cluster's administrators out of an owner's repositories."`
	Resume  resumeOwnerCommand `cmd:"" help:"End a suspension."`
	Export  exportOwnerCommand `cmd:"" help:"Export all of an owner's repositories."`
	Delete  deleteOwnerCommand `cmd:"" help:"Delete all of a suspended owner's repositories."`
}

// An ownerName is the first part of a [repoName].
type ownerName string

func (o *ownerName) UnmarshalText(text []byte) error {
	*o = ownerName(text)
	if _, err := wal.ParseRepo(string(text) + "/x"); err != nil {
		return fmt.Errorf("%q is not an owner: give the part of a repository's name before the slash", text)
	}
	return nil
}

type ownerFlags struct {
	Owner ownerName `arg:"" help:"The part of its repositories' names before the slash."`
	remoteFlags
}

func (f *ownerFlags) printOwner(owner client.Owner) error {
	if owner.Suspended {
		return f.print(owner, "%s is suspended", owner.Name)
	}
	return f.print(owner, "%s is not suspended", owner.Name)
}

func (f *ownerFlags) setSuspended(ctx context.Context, suspended bool) error {
	return f.with(ctx, func(r *admin.Remote) error {
		owner, err := (*client.Client)(&r.Client).SetSuspended(ctx, string(f.Owner), suspended)
		if err != nil {
			return err
		}
		if owner.Unheard > 0 {
			err := f.print(owner, "The change is stored, and will bind every server within 30 s")
			if err == nil && suspended {
				return unheard(owner.Unheard)
			}
			return err
		}
		if page, err := r.Repos(ctx, string(f.Owner)+"/", ""); err == nil && len(page.Repos) == 0 && page.Next == "" {
			progress(fmt.Sprintf("Warning: %s has no repositories; check the name, and its case", f.Owner))
		}
		return f.printOwner(owner)
	})
}

type showOwnerCommand struct{ ownerFlags }

func (c *showOwnerCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	return c.with(ctx, func(r *admin.Remote) error {
		owner, err := (*client.Client)(&r.Client).Owner(ctx, string(c.Owner))
		if err != nil {
			return err
		}
		return c.printOwner(owner)
	})
}

type suspendCommand struct{ ownerFlags }

func (*suspendCommand) Help() string {
	return `Its repositories then refuse every read and change, public or not, unless the token has admin access to all. Its tokens can still list their names and usage. The status is 0 once every server has confirmed that no other change can still apply, and 3 if some server has not. Example:

    kedge owner suspend globex`
}

func (c *suspendCommand) Run(ctx context.Context) error { return c.setSuspended(ctx, true) }

type resumeOwnerCommand struct{ ownerFlags }

func (c *resumeOwnerCommand) Run(ctx context.Context) error { return c.setSuspended(ctx, false) }

type exportOwnerCommand struct {
	ownerFlags
	Dir string `arg:"" type:"path" help:"A new or empty folder, or that of an earlier run."`
}

func (*exportOwnerCommand) Help() string {
	return `Each repository becomes DIR/NAME.git, as kedge export writes it, and DIR/NAME.json has its position and settings. A second run exports only what is missing or has changed. The status is 3 if some export is incomplete. For a damaged repository, see kedge export --help. Example:

    kedge owner export globex globex-export`
}

func (c *exportOwnerCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	return c.with(ctx, func(r *admin.Remote) error {
		return c.withExporter(ctx, r, func(export admin.ExportFunc) error {
			done, err := r.ExportOwner(ctx, string(c.Owner), c.Dir, progress, export)
			if err == nil {
				err = c.print(done, "Exported the %d repositories of %s to %s, %d of them in an earlier run", done.Repositories, done.Owner, done.Dir, done.Kept)
			}
			if err == nil && len(done.Incomplete) > 0 {
				return incompleteRepos(done.Incomplete)
			}
			return err
		})
	})
}

// incompleteRepos names those that are exported in part.
type incompleteRepos []string

func (names incompleteRepos) Error() string {
	return "these exports are incomplete, and each NAME.json, or NAME.draft/export.json if a whole one was kept, says what is left out: " + strings.Join(names, ", ")
}

// ExitCode is that of one such export.
func (incompleteRepos) ExitCode() int { return incomplete{}.ExitCode() }

type deleteOwnerCommand struct{ ownerFlags }

func (*deleteOwnerCommand) Help() string {
	return `It also deletes the webhooks of OWNER/*, once they have had their last events. The status is 3 if one is kept for those. The owner stays suspended. Other owners' forks stay. If it is cut short, run it again. It prints each name, which kedge repo undelete takes for seven times the retention window. Example:

    kedge owner delete globex`
}

func (c *deleteOwnerCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		done, err := r.DeleteOwner(ctx, string(c.Owner), progress)
		if err != nil {
			return err
		}
		if len(done.HooksKept) > 0 {
			return cmp.Or(c.print(done, "Deleted %d repositories of %s, which has none left", done.Repositories, done.Owner), error(hooksKept(done.HooksKept)))
		}
		return c.print(done, "Deleted %d repositories and %d webhooks of %s, which has none left", done.Repositories, done.Hooks, done.Owner)
	})
}

// hooksKept has the ids of those that have events left.
type hooksKept []string

func (ids hooksKept) Error() string {
	return "these webhooks have yet to take their last events, and are kept: " + strings.Join(ids, ", ") +
		". Run this again later, or give the events up with kedge hook delete"
}

// ExitCode is that of an export that is incomplete.
func (hooksKept) ExitCode() int { return incomplete{}.ExitCode() }
