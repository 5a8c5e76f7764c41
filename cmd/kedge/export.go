package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

type exportCommand struct {
	Repo repoName     `arg:"" help:"OWNER/NAME."`
	Dir  string       `arg:"" type:"path" help:"A new or empty folder."`
	At   wal.Position `placeholder:"POSITION" help:"Any retained position; see kedge log. Default: the latest."`
	banFlags
	remoteFlags
}

func (*exportCommand) Help() string {
	return `The result has every ref, what the refs reach, and its LFS objects. With --bucket it needs only permission to read. An administrator can export a deleted repository for as long as it can be undeleted. It is read back with git, and synced. If the bucket has lost a file or lacks an LFS object, it exports all that is whole, lists what it left out, and exits with status 3. Examples:

    kedge export acme/web web.git --bucket s3://acme-git
    kedge export acme/web before.git --at 1041

The export lists the objects that have been purged, and an import bans them again. It has no settings, webhooks, checks, or values that a mirror has dropped. To keep the settings, save the output of kedge repo show --json as web.json, and restore them with:

    jq -r '.settings | del(.revision) | to_entries[] | select(.value != null) | "\(.key)=\(.value)"' web.json |
      xargs -d '\n' kedge repo set acme/web --keep-namesakes

After a loss, an earlier --at may save more. If part of the log is lost, a refused push looks like an accepted one. So the refs that changed later are left out, and listed with their likeliest values in the file unproven-refs. That can be all of them, if the repository may have been deleted. Their other values are kept as refs/rescued/ID.`
}

func (c *exportCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	var done admin.Exported
	options := admin.ExportOptions{Repo: wal.Repo(c.Repo), At: c.At, Dir: c.Dir, SkipUnknownBans: c.SkipUnknownBans, Progress: progress}
	err := c.with(ctx, func(r *admin.Remote) error {
		return c.withExporter(ctx, r, func(export admin.ExportFunc) (err error) {
			done, err = export(ctx, options)
			return err
		})
	})
	refusal, refused := errors.AsType[*api.Error](err)
	// A server that meets a loss in mid-answer can only break off.
	if damaged := refused && refusal.Code == api.CodeDamaged; damaged || admin.BrokeOff(err) {
		const advice = "if there is no copy, export with --bucket to rescue what is left"
		switch {
		case c.Bucket == "" && damaged:
			return fmt.Errorf("%w; %s", refusal, advice)
		case c.Bucket == "":
			return fmt.Errorf("%w. If the server is up, the bucket may have lost a file, which kedge verify names; %s", err, advice)
		case damaged:
			progress("Warning: " + refusal.Message)
		}
		err = c.onBucket(ctx, func(store bucket.Bucket, dir string) (err error) {
			if options.MaxPosition, err = bucketcopy.CopiedPosition(ctx, store, options.Repo); err != nil {
				return err
			}
			done, err = admin.Rescue(ctx, store, options, dir)
			return err
		})
	}
	if err != nil {
		return err
	}
	err = c.print(done, "Exported %s at position %d to %s: %d refs, %s, %d LFS objects",
		done.Repo, done.Position, done.Dir, done.Refs, byteSize(done.Bytes), done.LFSObjects)
	if err == nil && done.LeftOut.Any() {
		return incomplete{done.LeftOut}
	}
	return err
}

// withExporter tells each export from a copy of a bucket how far its source had come.
func (f *remoteFlags) withExporter(ctx context.Context, r *admin.Remote, use func(admin.ExportFunc) error) error {
	if f.Server != "" {
		return use(r.Export)
	}
	return f.onBucket(ctx, func(store bucket.Bucket, _ string) error {
		return use(func(ctx context.Context, o admin.ExportOptions) (_ admin.Exported, err error) {
			if o.MaxPosition, err = bucketcopy.CopiedPosition(ctx, store, o.Repo); err != nil {
				return admin.Exported{}, err
			}
			return r.Export(ctx, o)
		})
	})
}

// incomplete is an export that has succeeded as far as it could.
type incomplete struct{ *admin.LeftOut }

// ExitCode tells it from a failure, after which there is no export.
func (incomplete) ExitCode() int { return 3 }

func (e incomplete) Error() string {
	lines := []string{"the export is incomplete"}
	for _, key := range e.LostFiles {
		lines = append(lines, "the bucket has lost "+key)
	}
	for _, name := range slices.Sorted(maps.Keys(e.Refs)) {
		lines = append(lines, fmt.Sprintf("left out: %s, which was %s", name, e.Refs[name]))
	}
	for _, gap := range e.Log {
		lines = append(lines, "left out: "+gap+", so some refs may be absent or have another value")
	}
	for _, name := range slices.Sorted(maps.Keys(e.Doubtful)) {
		lines = append(lines, fmt.Sprintf("unproven: %s, which may be %s", name, strings.Join(e.Doubtful[name], " or ")))
	}
	if e.Unproven > 0 {
		lines = append(lines, fmt.Sprintf("left out: %d refs that may have the value of a refused push, or be those of an earlier repository of the name. "+
			"They are in the export's file %[2]s. Compare that with a clone, correct it, and run there: git update-ref --stdin < %[2]s", e.Unproven, admin.UnprovenFile))
	}
	for _, oid := range e.LFSObjects {
		lines = append(lines, "left out: LFS object "+oid+", which is damaged")
	}
	for _, oid := range e.LFSMissing {
		lines = append(lines, "left out: LFS object "+oid+", which was never uploaded, is lost, or was deleted with the repository")
	}
	if len(e.LFSMissing) > 0 {
		lines = append(lines, "kedge verify tells whether an LFS object was lost")
	}
	if e.Fault != "" {
		lines = append(lines, "reading it back failed: "+e.Fault)
	}
	return strings.Join(lines, "\n")
}
