package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
)

// followedEvents is how many past events --follow shows first.
const followedEvents = 10

type logCommand struct {
	Repo  repoName      `arg:"" help:"OWNER/NAME."`
	Ref   string        `help:"Only this branch, this full ref name, or this prefix followed by a star."`
	Since *wal.Position `placeholder:"POSITION" help:"Only what came after this position."`
	Limit int           `short:"n" help:"Only the latest N events, or with --since, the first N."`
	// Follow shows changes as they happen. The gain was not measured. It is off because the command then never ends.
	// Turn it on to watch a repository. No journal entry covers it.
	Follow bool `short:"f" help:"Then show new events as they happen."`
	remoteFlags
}

func (*logCommand) Help() string {
	return `It shows the retained events, oldest first, with the positions that export --at and repo restore --at take. Examples:

    kedge log acme/web --ref main -n 20
    kedge log acme/web --ref 'agent/42/*' --follow --json`
}

func (c *logCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	if c.Follow && c.Limit == 0 {
		c.Limit = followedEvents
	}
	o := admin.LogOptions{Repo: wal.Repo(c.Repo), Ref: c.Ref, Since: c.Since, Limit: c.Limit, Follow: c.Follow, Progress: progress}
	return c.with(ctx, func(r *admin.Remote) error {
		shown := 0
		err := r.Log(ctx, o, func(e browse.Event) error {
			shown++
			return c.print(e, "%s", describeEvent(e))
		})
		if c.Follow && ctx.Err() != nil {
			return nil
		} else if err == nil && shown == 0 {
			return explainNoEvents(ctx, r, c.Repo, c.Ref)
		}
		return err
	})
}

// describeEvent gives each update a whole line, so that grep can be used.
func describeEvent(e browse.Event) string {
	start := fmt.Sprintf("%-6d %s  %s  ", e.Position, e.Time.Format(time.RFC3339), who(e.Actor, e.Agent))
	var lines []string
	if c := e.Check; c != nil {
		lines = append(lines, fmt.Sprintf("%scheck %s of %s: %s", start, printable(c.Name), c.Commit, c.State))
	} else if e.Kind == "lost" {
		lines = append(lines, start+"the bucket has lost some changes up to this position")
	} else if e.Kind != "push" && e.Kind != "check" && e.Kind != "wait" {
		lines = append(lines, start+e.Kind)
	}
	for _, u := range e.Updates {
		lines = append(lines, start+describeUpdate(u))
	}
	for _, l := range e.Landings {
		lines = append(lines, fmt.Sprintf("%slanded by %s as %s", start, who(l.Actor, l.Agent), l.New))
	}
	for _, w := range e.Waits {
		line := fmt.Sprintf("%s%s -> %s  %s", start, printable(w.Source), printable(w.Target), w.State)
		if w.Reason != "" {
			line += ": " + printable(w.Reason)
		} else if w.Unchanged {
			line += " before: nothing was changed"
		}
		lines = append(lines, line)
	}
	if e.Omitted > 0 {
		lines = append(lines, fmt.Sprintf("%sand %d more, which --ref shows", start, e.Omitted))
	}
	return strings.Join(lines, "\n")
}

func who(actor, agent string) string {
	if agent == "" {
		return printable(actor)
	}
	return printable(actor) + " (" + printable(agent) + ")"
}

func describeUpdate(u browse.Update) string {
	how := fmt.Sprintf("%s..%s", u.Old, u.New)
	switch {
	case u.New.IsZero():
		how = fmt.Sprintf("deleted, was %s", u.Old)
	case u.Old.IsZero():
		how = fmt.Sprintf("created at %s", u.New)
	case u.Forced:
		how = fmt.Sprintf("forced %s...%s", u.Old, u.New)
	}
	return printable(u.Ref) + "  " + how
}

// printable quotes a name that has control characters, which a terminal would obey.
func printable(name string) string {
	if quoted := strconv.Quote(name); quoted[1:len(quoted)-1] != name {
		return quoted
	}
	return name
}
