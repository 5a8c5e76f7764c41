package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// journal/decisions/mirror.md has the reasons for these flags.
type mirrorCommand struct {
	Repo string `arg:"" help:"OWNER/NAME. To take many from another Kedge, a prefix and a star, such as 'acme/*' or '*'."`
	URL  string `arg:"" name:"url" optional:"" help:"The URL or path of the other repository, or the URL of a server of another Kedge."`

	Push   bool          `xor:"finish,other" help:"Copy from Kedge to the other host, where the repository must exist."`
	Only   []string      `placeholder:"PATTERN" help:"Copy only these refs: a name, or a prefix and a star. One that does not start with refs/ is of branches."`
	Except []string      `type:"exclusion" placeholder:"PATTERN" help:"Leave these refs to the side that is copied to."`
	Follow time.Duration `placeholder:"INTERVAL" help:"Keep running, and look for changes this often, such as 1s."`
	Finish bool          `xor:"finish" env:"-" help:"Compare both sides afresh, copy what differs, and then let Kedge take pushes to every ref. Stop the pushes to the other host first."`
	// Force lets a mirror take over refs that have diverged, or follow a source that has lost many. The gain was not
	// measured. It is off because a wrong URL would then destroy work. Turn it on once you have looked at the refs
	// that a pass refused. See journal/decisions/mirror.md.
	Force      bool   `env:"-" help:"Make the first pass even if it is held back: overwrite work that the source lacks, and delete whatever it no longer lists."`
	OtherToken string `xor:"other" pasted:"" help:"A token of the other Kedge. Its repositories keep their names, and bring their settings, bans and lifetimes."`
	// Adopt makes the record that --push needs. It is off because a rollback on the other host looks like lag, and would be undone.
	// Give it once, after you have looked at the refs that a pass named. See journal/decisions/mirror-destroys-nothing.md.
	Adopt         bool `env:"-" help:"With --push and a new work folder: replace the other host's values if Kedge's retained log shows that they came from here."`
	ListDropped   bool `xor:"finish" env:"-" help:"Copy nothing, and list the values that mirrors have deleted or overwritten here. Kedge keeps them."`
	ForgetDropped bool `xor:"finish" env:"-" help:"Copy nothing, and give those values up, so that they can be collected."`
	banFlags
	sendingFlags
	remoteFlags
}

type banFlags struct {
	// SkipUnknownBans lets a repository leave a cluster that cannot be upgraded. It is off because a purged secret could then come back.
	// Turn it on if nothing was purged there, or you repeat the purges. See journal/bugs/fixed/old-release-lists-no-bans.md.
	SkipUnknownBans bool `env:"-" help:"Go ahead though the source cannot tell all that has been purged there."`
}

func (*mirrorCommand) Help() string {
	return `It copies new refs, forced updates, deletions, the default branch and LFS objects, and says how far behind it was. Kedge refuses other pushes to the refs that it copies here, which needs an administrator's token. Refs that it cannot or will not change are named, and a single pass then exits with status 1. Status 3 says that the source lacks LFS objects, or that you must set the other host's default branch. Kedge keeps each value that a mirror deletes or overwrites here. Examples:

    kedge mirror acme/web https://git.example.com/web.git --except 'agent/*' --follow 1s
    kedge mirror acme/web https://git.example.com/web.git --only 'agent/*' --follow 1s --push
    kedge mirror acme/web https://git.example.com/web.git --except 'agent/*' --finish
    kedge mirror '*' https://old-kedge.example.com --other-token "$OLD"
    kedge mirror acme/web --list-dropped

A pass is held back, and changes no ref, if:

  - the source lists nothing, has lost over half of its refs and more than four, or has lost or hides its default branch;
  - the source lists a ref that has no value, or that Git cannot read;
  - the two sides have no commit in common, or the other Kedge has another repository under that name;
  - Kedge has work that the source lacks when a mirror begins, or when its URL or patterns change;
  - the source is public, and a private repository here has a history that may not have come from it;
  - --only matches no ref, or --finish has another URL or other patterns than the mirror, or a token whose view hides refs;
  - the mirror has been finished or replaced, or its repository has been deleted.

One pass with --force overrides these, and can run beside a mirror that follows. It keeps the values that it replaces. But if another Kedge's repository is not the one that was copied, or has shed a private history, --force deletes the copy, with its webhooks and dropped values, and makes a new one. It overwrites refs that take pushes here only if you name the repository, and never with --finish under a name that has had a mirror.

--finish can be run again at any time. For a finished mirror it changes no ref: it copies late LFS objects, and fails if the source has a value that Kedge never had. Give it the first mirror's --work-dir, if that had one.

From another Kedge, --finish needs a token that can read the whole pattern, and fails while a landing waits for checks there. Finish a repository that has its own mirror first. A copy becomes private before its next refs arrive. It becomes public only once it has no history that its source may not show; to publish it anyway, set public_read. Of two names that differ only in case, mirror the second by its URL under another name.

LFS objects are copied before their refs, and one that is refused holds back the refs that need it. If the source has no LFS server, set external_lfs. A shallow source is refused, and a symbolic ref becomes a plain one. A long history arrives in slices, under temporary refs in refs/kedge.

--push never writes a symbolic ref. It copies a ref that someone else has changed only once that is back at a value that came from Kedge. Its lag grows with the number of refs, so to copy a large repository to another Kedge, run the mirror from that side.`
}

func (c *mirrorCommand) Validate() error {
	switch many := strings.HasSuffix(c.Repo, "*"); {
	case c.isAboutDropped() && (many || c.Follow != 0 || c.Force || c.Adopt || len(c.Only)+len(c.Except) > 0):
		return errors.New("--list-dropped and --forget-dropped take one repository's name, and are about all its refs; they make no pass")
	case c.isAboutDropped():
	case c.URL == "":
		return errors.New("give the URL of the other repository")
	case c.Adopt && !c.Push:
		return errors.New("--adopt is only for --push")
	case c.Follow < 0:
		return errors.New("--follow must be positive")
	case c.Follow > 0 && c.Finish:
		return errors.New("--follow and --finish can't be used together")
	case many && c.OtherToken == "":
		return errors.New("only another Kedge can list its repositories: give its URL and --other-token")
	case c.OtherToken != "":
		if u, err := url.Parse(c.URL); err != nil || u.Host == "" || u.User != nil || strings.HasSuffix(u.Path, ".git") {
			return errors.New("with --other-token, the URL must be that of a server, such as http://127.0.0.1:7401")
		}
	}
	return c.check()
}

func (c *mirrorCommand) Run(ctx context.Context) error {
	firstSeen := new(admin.Sighting)
	return outlastIf(ctx, c.Follow > 0, c.isNew, func(ctx context.Context) error { return c.run(ctx, firstSeen) })
}

// isNew reports whether Kedge answers, and has no repository for the mirror to go on with.
func (c *mirrorCommand) isNew(ctx context.Context) bool {
	err := c.with(ctx, func(r *admin.Remote) error {
		_, err := r.Describe(ctx, c.Repo)
		return err
	})
	refusal, isRefused := errors.AsType[*api.Error](err)
	return !strings.HasSuffix(c.Repo, "*") && isRefused && refusal.Status == http.StatusNotFound
}

func (c *mirrorCommand) run(ctx context.Context, firstSeen *admin.Sighting) error {
	c.onlyReads = c.ListDropped
	return c.with(ctx, func(r *admin.Remote) (err error) {
		o := admin.MirrorOptions{
			URL: c.URL, Push: c.Push, Adopt: c.Adopt, Only: c.Only, Except: c.Except, SkipUnknownBans: c.SkipUnknownBans,
			WorkDir: c.WorkDir, SliceBytes: int64(c.SliceBytes), Admit: c.Admit, Progress: progress,
		}
		if c.OtherToken != "" {
			o.Other = &admin.Remote{Client: client.Client{Server: c.URL, Token: c.OtherToken}}
		}
		if prefix, many := strings.CutSuffix(c.Repo, "*"); many {
			return c.runMany(ctx, r, prefix, o)
		}
		if o.Repo, err = wal.ParseRepo(c.Repo); err != nil {
			return err
		}
		if c.isAboutDropped() {
			return c.runDropped(ctx, r, o.Repo)
		}
		o.FirstSeen = firstSeen
		m, err := r.Mirror(o)
		if err != nil {
			return err
		}
		return c.runOne(ctx, m)
	})
}

func (c *mirrorCommand) isAboutDropped() bool { return c.ListDropped || c.ForgetDropped }

func (c *mirrorCommand) runDropped(ctx context.Context, r *admin.Remote, repo wal.Repo) error {
	call, summary := r.Dropped, "%s keeps %d dropped values%s"
	if c.ForgetDropped {
		call, summary = r.ForgetDropped, "%s has forgotten %d dropped values. Once their retention window has passed, kedge repo gc removes them%s"
	}
	all, err := call(ctx, repo)
	if err != nil {
		return err
	}
	return c.print(all, summary, repo, len(all.Dropped), droppedLines(all.Dropped))
}

// maxShownDropped bounds the values that a cut-over prints.
const maxShownDropped = 50

func droppedLines(values []api.DroppedValue) string {
	var text strings.Builder
	for _, v := range values {
		fmt.Fprintf(&text, "\n  %v  %s  position %d  %s", v.ID, v.Time.Format(time.RFC3339), v.Position, v.Ref)
		if v.Purged {
			text.WriteString(" (purged)")
		}
	}
	return text.String()
}

// defaultBranchLeft is the only thing that a --push can never copy.
type defaultBranchLeft string

// ExitCode is that of an export that is incomplete.
func (defaultBranchLeft) ExitCode() int { return incomplete{}.ExitCode() }

func (d defaultBranchLeft) Error() string {
	return fmt.Sprintf("the refs are copied, but no push can set a default branch; make %s that of the other host", strings.TrimPrefix(string(d), "refs/heads/"))
}

func (c *mirrorCommand) pass(ctx context.Context, m *admin.Mirror, first bool) (admin.Mirrored, error) {
	if c.Finish {
		return m.Finish(ctx, c.Force)
	}
	return m.Pass(ctx, c.Force && first)
}

// show prints what a pass did, and returns what it left out.
func (c *mirrorCommand) show(done admin.Mirrored, first bool) (err error) {
	if (first && (done.Held == "" || c.JSON)) || done.Updated+done.Deleted+done.LFSObjects > 0 {
		var dropped string
		if n := len(done.Dropped); n > 0 {
			dropped = fmt.Sprintf("\nMirrors have deleted or overwritten %d values here, which Kedge keeps; see kedge mirror %s --list-dropped%s",
				n, done.Repo, droppedLines(done.Dropped[:min(n, maxShownDropped)]))
		}
		err = c.print(done, "Mirrored %s: %d refs updated, %d deleted; sent %s and %d LFS objects; lag %.1f s%s",
			done.Repo, done.Updated, done.Deleted, byteSize(done.SentBytes), done.LFSObjects, done.LagSeconds, dropped)
	}
	if err := cmp.Or(err, done.Difference()); err != nil {
		return err
	}
	if done.DefaultBranchToSet != "" {
		err = defaultBranchLeft(done.DefaultBranchToSet)
	}
	if len(done.LFSMissing) == 0 {
		return err
	}
	if c.Push {
		return errors.Join(lfsLeftOut{done.LFSMissing, string(done.Repo) + " lacks them, or the other host does not speak Git LFS"}, err)
	}
	return lfsLeftOut{done.LFSMissing, "the source of " + string(done.Repo) + " lacks them"}
}

// repeat makes one round, or with --follow more. A failure of the first ends it, since the arguments may be wrong.
func (c *mirrorCommand) repeat(ctx context.Context, round func(first bool) (leftOut, failure error)) error {
	began := time.Now()
	leftOut, failure := round(true)
	if failure != nil || c.Follow == 0 {
		return cmp.Or(failure, leftOut)
	}
	for said := ""; ctx.Err() == nil; {
		if trouble := cmp.Or(failure, leftOut); trouble == nil {
			said = ""
		} else if trouble.Error() != said {
			said = trouble.Error()
			progress(said)
		}
		if errors.Is(failure, admin.ErrMirrorEnded) || !clock.Sleep(ctx, c.Follow-time.Since(began)) {
			break
		}
		began = time.Now()
		leftOut, failure = round(false)
	}
	return nil
}

func (c *mirrorCommand) runOne(ctx context.Context, m *admin.Mirror) error {
	return c.repeat(ctx, func(first bool) (leftOut, failure error) {
		done, err := c.pass(ctx, m, first)
		switch {
		case err == nil:
			return c.show(done, first), nil
		case first, errors.Is(err, admin.ErrMirrorEnded):
			return nil, err
		}
		return nil, fmt.Errorf("lag %v: %w", m.Behind().Round(10*time.Second), err)
	})
}

// runMany says each trouble of a repository once. A follower waits for no pass, so that a slow repository holds up no other.
func (c *mirrorCommand) runMany(ctx context.Context, r *admin.Remote, prefix string, o admin.MirrorOptions) error {
	troubles := make(map[wal.Repo]error)
	all := r.Mirrors(prefix, o, func(done admin.Mirrored, first bool, err error) {
		if err == nil {
			err = c.show(done, first)
		} else {
			err = fmt.Errorf("%s: %w", done.Repo, err)
		}
		isOver := errors.Is(err, admin.ErrMirrorEnded) && !errors.Is(err, admin.ErrCopyDeleted) && !c.Finish
		if err == nil || ctx.Err() != nil || isOver {
			delete(troubles, done.Repo)
			return
		}
		if said := troubles[done.Repo]; said == nil || said.Error() != err.Error() {
			progress(err.Error())
		}
		troubles[done.Repo] = err
	})
	defer all.Wait()
	if c.Follow > 0 {
		return c.repeat(ctx, func(first bool) (leftOut, failure error) {
			_, err := all.Start(ctx, c.Force && first)
			return nil, err
		})
	}
	round := all.Start
	if c.Finish {
		round = all.Finish
	}
	listed, err := round(ctx, c.Force)
	all.Wait()
	switch {
	case err != nil, ctx.Err() != nil:
		return cmp.Or(err, ctx.Err())
	case listed == 0:
		return fmt.Errorf("--other-token can read no repository that matches %s", c.Repo)
	}
	return sumUp(troubles)
}

// sumUp has status 3 if all that is wrong is that the sources lack LFS objects.
func sumUp(troubles map[wal.Repo]error) error {
	var lacking []string
	for _, err := range troubles {
		leftOut, ok := errors.AsType[lfsLeftOut](err)
		if !ok {
			return fmt.Errorf("%d repositories are not equal to their sources", len(troubles))
		}
		lacking = append(lacking, leftOut.oids...)
	}
	if len(lacking) == 0 {
		return nil
	}
	return lfsLeftOut{lacking, fmt.Sprintf("the sources of %d repositories lack them", len(troubles))}
}
