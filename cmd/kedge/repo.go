package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

type repoCommand struct {
	Create   createCommand   `cmd:"" help:"Create an empty repository. A first push does so too."`
	List     listCommand     `cmd:"" help:"List repositories."`
	Show     showCommand     `cmd:"" help:"Describe a repository."`
	Set      setCommand      `cmd:"" help:"Change a repository's settings."`
	Fork     forkCommand     `cmd:"" help:"Make a repository with the refs of another, sharing its packs."`
	Forks    forksCommand    `cmd:"" help:"List a repository's forks."`
	Delete   deleteCommand   `cmd:"" help:"Delete a repository."`
	Undelete undeleteCommand `cmd:"" help:"Bring a deleted repository back."`
	Restore  restoreCommand  `cmd:"" help:"Undo a force-push, or the deletion of a ref."`
	GC       gcCommand       `cmd:"" name:"gc" help:"Repack and collect a repository now."`
	Purge    purgeCommand    `cmd:"" help:"Remove a leaked secret from a repository and its forks, for good."`
	Sweep    sweepCommand    `cmd:"" help:"Collect all the repositories that are idle."`
}

type createCommand struct {
	Repo         repoName  `arg:"" help:"OWNER/NAME."`
	Settings     []string  `arg:"" optional:"" sep:"none" help:"NAME=VALUE, as for kedge repo set."`
	ObjectFormat *git.Hash `placeholder:"HASH" help:"sha1 or sha256. By default the first push chooses."`
	remoteFlags
}

func (*createCommand) Help() string {
	return `Example:

    kedge repo create acme/web default_branch=trunk public_read=true`
}

func (c *createCommand) Run(ctx context.Context) error {
	settings, err := admin.NewSettings(c.Settings)
	if err != nil {
		return err
	}
	return c.with(ctx, func(r *admin.Remote) error {
		repo, err := r.Create(ctx, api.NewRepo{Name: string(c.Repo), Settings: settings, ObjectFormat: c.ObjectFormat})
		if err != nil {
			return err
		}
		return c.print(repo, "Created %s", repo.Name)
	})
}

type listCommand struct {
	Prefix string `arg:"" optional:"" help:"Only names that start with this, such as acme/."`
	remoteFlags
}

func (*listCommand) Help() string {
	return `It prints a line for each repository that the token may read, in order. Example:

    kedge repo list acme/`
}

func (c *listCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	return c.with(ctx, func(r *admin.Remote) error {
		for after := ""; ; {
			page, err := r.Repos(ctx, c.Prefix, after)
			if err != nil {
				return err
			}
			for _, repo := range page.Repos {
				if repo.Unreadable {
					progress(fmt.Sprintf("Warning: the log of %s cannot be read; see kedge verify", repo.Name))
				}
				if err := c.print(repo, "%s", repo.Name); err != nil {
					return err
				}
			}
			after = page.Next
			if after == "" {
				return nil
			}
		}
	})
}

type showCommand struct {
	Repo repoName `arg:"" help:"OWNER/NAME."`
	remoteFlags
}

func (*showCommand) Help() string {
	return `Example:

    kedge repo show acme/web --json`
}

func (c *showCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	return c.with(ctx, func(r *admin.Remote) error {
		repo, err := r.Describe(ctx, string(c.Repo))
		if err != nil {
			return err
		}
		format, advice := "chosen by the first push", ""
		if repo.ObjectFormat != nil {
			format = repo.ObjectFormat.String()
		}
		if repo.LifetimeSeconds > 0 {
			advice = fmt.Sprintf("\nlifetime        %v", time.Duration(repo.LifetimeSeconds)*time.Second)
		}
		if repo.Advice != "" {
			advice += "\n\n" + printable(repo.Advice)
		}
		return c.print(repo, "%s\npositions       %d to %d\ndefault branch  %s\nobject format   %s\nrefs            %d\nstored          %s in %d packs\nsettings        %s%s",
			repo.Name, repo.Oldest, repo.Position, printable(repo.DefaultBranch), format, repo.Refs, byteSize(repo.Bytes), repo.Packs,
			describeSettings(repo.Settings), advice)
	})
}

func describeSettings(s api.Settings) []byte {
	text, _ := json.MarshalIndent(s, "", "  ") // It came from JSON.
	return text
}

type setCommand struct {
	Repo     repoName `arg:"" help:"OWNER/NAME."`
	Settings []string `arg:"" sep:"none" help:"NAME=VALUE. kedge repo show lists the names."`
	// KeepNamesakes protects a ref without first deleting another of the same short name. The gain was not measured.
	// It is off because Git may take that other ref for the protected one. Turn it on if such pairs are meant, as with
	// a release's branch and tag, or if a writer keeps pushing the namesake again. See
	// journal/bugs/fixed/earlier-namesake.md.
	KeepNamesakes bool `help:"Set protections even if Git would take another ref, such as a tag main, for a protected one."`
	remoteFlags
}

func (*setCommand) Help() string {
	return `A change applies to every push that is ordered after it. A list is given in JSON, and is replaced whole. Examples:

    kedge repo set acme/web default_branch=main max_push_bytes=500MiB
    kedge repo set acme/web active_by_default=true pinned='["v*"]'
    kedge repo set acme/web protections='[{"pattern": "main", "no_force": true}]'`
}

func (c *setCommand) Run(ctx context.Context) error {
	changes, err := admin.ParseSettings(c.Settings)
	if err != nil {
		return err
	}
	c.changes = wal.Repo(c.Repo)
	return c.with(ctx, func(r *admin.Remote) error {
		var flags []string
		if c.KeepNamesakes {
			flags = []string{"keep_namesakes"}
		}
		now, err := r.Configure(ctx, string(c.Repo), changes, flags...)
		if err != nil {
			return err
		}
		return c.print(now, "%s", describeSettings(now.Settings))
	})
}

type forkCommand struct {
	Parent   repoName `arg:"" help:"OWNER/NAME of the repository to fork."`
	Repo     repoName `arg:"" help:"OWNER/NAME of the new one."`
	Settings []string `arg:"" optional:"" sep:"none" help:"NAME=VALUE, as for kedge repo set."`
	// DefaultBranchOnly keeps the fork's listings short. The gain was not measured. It is off because a fork is
	// expected to have its parent's refs. Turn it on for an agent's fork of a repository with very many. No journal
	// entry covers the choice.
	DefaultBranchOnly bool `help:"Leave out every other ref."`
	// Lifetime keeps abandoned forks from piling up. The gain was not measured. It is off because it deletes work.
	// Set it for a fork that serves one task. See journal/decisions/pins.md.
	Lifetime time.Duration `help:"Delete it after this long, such as 2h."`
	Hook     []string      `sep:"none" placeholder:"URL" help:"Send its events there, signed with a new secret. Repeat it for more."`
	remoteFlags
}

func (*forkCommand) Help() string {
	return `No history is copied, and the fork outlives its parent. Example:

    kedge repo fork acme/web ann/web --default-branch-only max_push_bytes=1000000`
}

func (c *forkCommand) Run(ctx context.Context) error {
	settings, err := admin.NewSettings(c.Settings)
	if err != nil {
		return err
	}
	request := api.NewFork{Name: string(c.Repo), Settings: settings, DefaultBranchOnly: c.DefaultBranchOnly}
	request.LifetimeSeconds = int64(c.Lifetime / time.Second)
	if c.Lifetime != 0 && request.LifetimeSeconds < 1 {
		return errors.New("--lifetime must be at least 1s")
	}
	for _, url := range c.Hook {
		request.Hooks = append(request.Hooks, api.NewHook{URL: url})
	}
	return c.with(ctx, func(r *admin.Remote) error {
		fork, err := r.Fork(ctx, string(c.Parent), request)
		if err != nil {
			return err
		}
		var secrets strings.Builder
		for _, hook := range fork.Hooks {
			fmt.Fprintf(&secrets, "\nThe secret for %s is %s", hook.URL, hook.Secret)
		}
		return c.print(fork, "Created %s from %s at position %d%s", fork.Name, fork.Parent, fork.ParentPosition, &secrets)
	})
}

type forksCommand struct {
	Repo    repoName `arg:"" help:"OWNER/NAME."`
	Partial bool     `help:"Accept a list that may lack forks, if an older build has forgotten the repository's earlier names."`
	remoteFlags
}

func (*forksCommand) Help() string {
	return `Only those that the token covers are listed, and no forks of those. Example:

    kedge repo forks acme/web`
}

func (c *forksCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	return c.with(ctx, func(r *admin.Remote) error {
		for after, more := "", true; more; more = after != "" {
			page, err := r.Forks(ctx, string(c.Repo), after, c.Partial)
			for i := 0; i < len(page.Forks) && err == nil; i++ {
				line := string(page.Forks[i].Name)
				if page.Forks[i].Doubtful {
					line += " (doubtful)"
				}
				err = c.print(page.Forks[i], "%s", line)
			}
			if err != nil {
				return err
			}
			after = page.Next
		}
		return nil
	})
}

type deleteCommand struct {
	Repo repoName `arg:"" help:"OWNER/NAME."`
	// FreeName saves a creation before the name's next use. It is off because an agent that is still running would
	// take the name, and block an undelete. See journal/decisions/safe-deletions.md.
	FreeName bool `help:"Let any writer's push make a new repository of the name."`
	remoteFlags
}

func (*deleteCommand) Help() string {
	return `It is gone for clients at once. kedge repo undelete brings it back for seven times the retention window, even if the name is used again. Until then, only an administrator's push makes a new one of the name. Example:

    kedge repo delete acme/scratch`
}

func (c *deleteCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		var flags []string
		if c.FreeName {
			flags = []string{"free_name"}
		}
		logged, err := r.Delete(ctx, string(c.Repo), flags...)
		if err != nil {
			return err
		}
		return c.print(logged, "Deleted %s. For seven times the retention window, this brings it back: kedge repo undelete %[1]s", c.Repo)
	})
}

type restoreCommand struct {
	Repo repoName     `arg:"" help:"OWNER/NAME."`
	Ref  string       `arg:"" help:"A branch, or a full ref name such as refs/tags/v1."`
	At   wal.Position `placeholder:"POSITION" help:"Take the value at this position. Default: just before the ref was last force-pushed or deleted."`
	remoteFlags
}

func (*restoreCommand) Help() string {
	return `It makes a new push, which protections apply to. Without --at, a second run changes nothing, unless the ref has been force-pushed or deleted again. With --at, a second run undoes no later push. To undo a restore, give --at. Examples:

    kedge repo restore acme/web main
    kedge repo restore acme/web refs/tags/v1 --at 1041`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		done, err := r.Restore(ctx, wal.Repo(c.Repo), c.Ref, c.At)
		if err != nil {
			return err
		}
		was := fmt.Sprint("it was ", done.Old)
		switch {
		case done.Earlier != 0:
			return c.print(done, "Nothing was changed: %s was restored at position %d, and has lost nothing since. To choose a value, give --at", done.Ref, done.Earlier)
		case done.Old == done.New:
			was = "nothing had to change"
		case done.Old.IsZero():
			was = "it was deleted"
		}
		return c.print(done, "%s is %s, as at position %d; %s", done.Ref, done.New, done.From, was)
	})
}
