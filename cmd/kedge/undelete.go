package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

type undeleteCommand struct {
	Repo     repoName     `arg:"" help:"OWNER/NAME, as it was when it was deleted."`
	As       string       `placeholder:"OWNER/NEW" xor:"as" help:"Bring it back under this name. Default: its own."`
	Deletion wal.Position `placeholder:"POSITION" xor:"deletion" help:"Which deletion to undo; see --list. Default: the latest."`
	List     bool         `xor:"as,deletion" help:"Only list the deletions of the name that can be undone."`
	remoteFlags
}

func (*undeleteCommand) Help() string {
	return `It brings back the refs, objects, settings, webhooks and LFS objects of a repository that was deleted within seven times the retention window. It never replaces or merges: if the name is in use, give another. It needs an administrator of both names. Examples:

    kedge repo undelete acme/web
    kedge repo undelete acme/web --list
    kedge repo undelete acme/web --deletion 1041 --as acme/web-old

Its webhooks get new ids, its waiting landings are gone, and its branches' time to expiry starts again. After 32 undeletes, each with new LFS objects, it must be exported and imported before it can be forked.`
}

func (c *undeleteCommand) Run(ctx context.Context) error {
	c.onlyReads = c.List
	return c.with(ctx, func(r *admin.Remote) error {
		if c.List {
			return c.list(ctx, r)
		}
		done, err := r.Undelete(ctx, string(c.Repo), api.Undelete{Name: c.As, Deletion: c.Deletion})
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == "exists" {
			return fmt.Errorf("%w, and is left as it is; give a free name with --as OWNER/NEW", err)
		} else if err != nil {
			return err
		}
		if done.Settings.PublicRead {
			progress("Anyone can read it, as before it was deleted")
		}
		return c.print(done, "Undeleted %s: %s", done.Name, describeDeletion(done.Deletion))
	})
}

func (c *undeleteCommand) list(ctx context.Context, r *admin.Remote) error {
	all, err := r.Deletions(ctx, string(c.Repo))
	if err != nil {
		return err
	}
	for _, d := range all.Deletions {
		if err := c.print(d, "%-6d %s", d.Position, describeDeletion(d)); err != nil {
			return err
		}
	}
	return nil
}

func describeDeletion(d api.Deletion) string {
	return fmt.Sprintf("%d refs and %s, deleted at %s by %s", d.Refs, byteSize(d.Bytes), d.Time.Format(time.RFC3339), printable(d.Actor))
}
