package smarthttp

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

func (c *commands) lands() bool {
	isFor := func(u wal.Update) bool { return strings.HasPrefix(u.Name, land.RefPrefix) && !u.New.IsZero() }
	return slices.ContainsFunc(c.updates, isFor) && !slices.Contains(c.options, land.LiteralOption)
}

// land is push for one to refs/for/BRANCH.
func (x *exchange) land(c *commands, pack io.Reader, report *report) error {
	request, err := c.landing()
	if err != nil {
		return &push.Refusal{Update: push.AllUpdates, Reason: err.Error()}
	}
	if x.listed != nil {
		request.Since, request.Label = max(*x.listed, 1), x.label
	}
	request.Pack = pack
	request.Progress = report.progress(c)
	result, err := x.caller.Land(x.ctx, request)
	if refused, ok := errors.AsType[*land.Refusal](err); ok {
		for _, path := range refused.Paths {
			report.say("Conflict in " + strconv.QuoteToGraphic(path) + "\n")
		}
		return &push.Refusal{Update: push.AllUpdates, Reason: refused.Reason}
	}
	switch branch := strings.TrimPrefix(request.Branch, "refs/heads/"); {
	case err != nil:
	case request.DryRun:
		report.say(fmt.Sprintf("Would land on %s with the tree %s. Nothing was changed.\n", branch, result.Tree))
	default:
		report.say(fmt.Sprintf("Landed on %s as %s\n", branch, result.ID))
	}
	return err
}

// landing reads a push to refs/for/BRANCH, and those of its options that are about landing. All are logged.
func (c *commands) landing() (r land.Request, err error) {
	if len(c.updates) > 1 {
		return r, errors.New("a push to " + land.RefPrefix + "BRANCH can have no other refs")
	}
	r.Branch = "refs/heads/" + strings.TrimPrefix(c.updates[0].Name, land.RefPrefix)
	r.Source = c.updates[0].New
	r.Strategy = land.Merge
	r.Options = c.options
	for _, option := range c.options {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "strategy":
			r.Strategy, err = land.ParseStrategy(value)
		case "message":
			r.Message = value
		case "old":
			r.Old = new(git.ID)
			*r.Old, err = git.ParseID(value)
		case "dry-run":
			r.DryRun = true
		}
		if err != nil {
			return r, fmt.Errorf("the option %.80q: %w", option, err)
		}
	}
	return r, nil
}
