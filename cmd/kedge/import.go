package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

type importCommand struct {
	Repo repoName `arg:"" help:"OWNER/NAME. It is created if need be."`
	From string   `arg:"" help:"The path or URL of a Git repository."`
	// Force lets an import go on over refs that have other values here. The gain was not measured. It is off because
	// it overwrites what was pushed here. Turn it on when the source is right and Kedge's refs are not. No journal
	// entry covers it.
	Force bool `xor:"how" help:"Replace refs that exist with other values."`
	// Replace puts a backup back as one change. The gain was not measured. It is off because it undoes every push
	// since the backup, and may pause pushes. Turn it on only to restore. See journal/bugs/fixed/late-restore.md.
	Replace bool         `xor:"how" help:"Restore a backup onto a repository that exists: give it exactly the source's refs, all at once, and delete the others. Needs an administrator's token."`
	Again   wal.Position `env:"-" placeholder:"POSITION" help:"With --replace: restore the same backup as the restore at this position did, and undo the changes since."`
	sendingFlags
	remoteFlags
}

// sendingFlags are shared by import and mirror.
type sendingFlags struct {
	SliceBytes byteSize `default:"256MiB" help:"About how much to send in one push, and so the most that an interruption wastes."`
	// Admit lets in an old history with objects that the checks refuse. The gain was not measured. It is off because
	// such objects may harm clients. Turn it on for an object that a refusal names, once you have looked at it. See
	// journal/decisions/waivers.md.
	Admit []string `sep:"," placeholder:"ID|CHECK" help:"Accept this object, or all that fail this check, although they may harm clients. A refusal names both. Needs an administrator's token."`
}

func (*importCommand) Help() string {
	return `It copies every ref by ordinary pushes, and sets the default branch. If it is interrupted, run it again: it carries on. A later run takes the fast-forwards of the source, and names the refs that have diverged. LFS objects come along from a path, but not from a URL: it lists those that are left out, and exits with status 3. For a source that is still in use, see kedge mirror. Examples:

    kedge import acme/web https://git.example.com/web.git

    git clone --mirror https://git.example.com/art.git && git -C art.git lfs fetch --all
    kedge import acme/art art.git

With --replace the servers stay up, protections apply, and it lists the refs that it changed. Their old values are kept for the retention window:

    kedge import --replace acme/web backup.git

A repeat of the last restore undoes no later push: it changes no ref, and says which --again would.

--replace can change 3 million refs on servers with --memory 2GiB, and fewer with less. A server with too little answers 503 for the repository until a larger one has written a checkpoint. A server that is stopping waits for the restore to end. It sends one pack of up to --max-push-bytes. For more, first import with --force.

Importing an export bans what had been purged from it, which needs an administrator's token. If the source's LFS objects are in an alternate, set its lfs.storage to that folder.`
}

func (c *importCommand) Validate() error {
	if c.Again != 0 && !c.Replace {
		return errors.New("--again goes with --replace")
	}
	return c.check()
}

func (c *sendingFlags) check() error {
	if c.SliceBytes <= 0 {
		return errors.New("--slice-bytes must be positive")
	}
	for _, name := range c.Admit {
		if err := new(git.Admission).Add(name); err != nil {
			return err
		}
	}
	return nil
}

func (c *importCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(r *admin.Remote) error {
		done, err := r.Import(ctx, admin.ImportOptions{
			Repo: wal.Repo(c.Repo), From: c.From, WorkDir: c.WorkDir, SliceBytes: int64(c.SliceBytes), Force: c.Force, Admit: c.Admit,
			Replace: c.Replace, Again: c.Again, Progress: progress, GitOutput: os.Stderr,
		})
		if err != nil {
			return err
		}
		return cmp.Or(c.show(done), shortfall(done))
	})
}

// shortfall returns what an import that has ended did not bring.
func shortfall(done admin.Imported) error {
	const advice = "to add them, run git lfs fetch --all in a mirror of the source, and import that folder without --replace"
	errs := []error{done.Divergence()}
	if len(done.LFSMissing) > 0 {
		errs = append(errs, lfsLeftOut{done.LFSMissing, advice})
	}
	if len(done.Reserved) > 0 {
		errs = append(errs, refsLeftOut(done.Reserved))
	}
	return errors.Join(errs...)
}

// refsLeftOut has reserved names.
type refsLeftOut []string

// ExitCode is that of an export that is incomplete.
func (refsLeftOut) ExitCode() int { return incomplete{}.ExitCode() }

func (r refsLeftOut) Error() string {
	return fmt.Sprintf("%d refs have not arrived, since %v in the source, and import it without --replace\nleft out: %s",
		len(r), wal.ErrReserved, printable(strings.Join(r, " ")))
}

type lfsLeftOut struct {
	oids   []string
	advice string
}

// ExitCode is that of an export that is incomplete.
func (lfsLeftOut) ExitCode() int { return incomplete{}.ExitCode() }

func (l lfsLeftOut) Error() string {
	return fmt.Sprintf("the refs have arrived, but not %d of their LFS objects; %s\nleft out: LFS object %s",
		len(l.oids), l.advice, strings.Join(l.oids, "\nleft out: LFS object "))
}

func (c *importCommand) show(done admin.Imported) error {
	if done.Replaced != nil {
		return c.print(done, "%s", describeReplacement(done.Repo, done.Replaced))
	}
	return c.print(done, "Imported %s: %d refs; sent %s in %d pushes, and %d LFS objects",
		done.Repo, done.Refs-len(done.Diverged), byteSize(done.SentBytes), done.Pushes, done.LFSObjects)
}

func describeReplacement(repo wal.Repo, r *admin.Replacement) string {
	var text strings.Builder
	for _, u := range r.Updates {
		fmt.Fprintln(&text, describeUpdate(u))
	}
	if r.Omitted > 0 {
		fmt.Fprintf(&text, "and %d more, which kedge log --ref shows\n", r.Omitted)
	}
	fmt.Fprintf(&text, "Restored %s at position %d: %d refs changed. For now, this has what it replaced: kedge export %[1]s DIR --at %[4]d",
		repo, r.Position, len(r.Updates)+r.Omitted, r.Position-1)
	return text.String()
}
