package smarthttp

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

// writesLandingRef reports whether an update gives a value to a name under refs/for/.
func writesLandingRef(u wal.Update) bool {
	return strings.HasPrefix(u.Name, land.RefPrefix) && !u.New.IsZero()
}

func (c *commands) lands() bool {
	return !c.landing.literal && slices.ContainsFunc(c.updates, writesLandingRef)
}

// checkLanding refuses a push if it is unclear whether, or how, it is meant to land.
func (c *commands) checkLanding() error {
	var reason string
	switch o := c.landing; {
	case o.unclear != nil && slices.ContainsFunc(c.updates, writesLandingRef):
		reason = o.unclear.Error()
	case c.lands() && len(c.updates) > 1:
		reason = "a push to " + land.RefPrefix + "BRANCH can have no other refs; to store a ref of that name, add -o " + land.LiteralOption
	case c.lands() && !c.updates[0].Old.IsZero():
		reason = land.StoredRefAdvice(c.updates[0].Name)
	case c.lands():
		option, found := findReviewOption(c.updates[0].Name, c.options)
		if !found {
			return nil
		}
		reason = fmt.Sprintf("the option %.80q asks for a review, but %s", option, land.NoReviewAdvice)
	case o.dryRun:
		reason = "-o dry-run is only for a landing: push to " + land.RefPrefix + "BRANCH, or use git push --dry-run"
	case o.old != nil:
		reason = "-o old is only for a landing: push to " + land.RefPrefix + "BRANCH, or use git push --force-with-lease"
	case o.strategy != "":
		reason = "-o strategy=" + string(o.strategy) + " is only for a landing: push to " + land.RefPrefix + "BRANCH"
	default:
		return nil
	}
	return &push.Refusal{Update: push.AllUpdates, Reason: reason}
}

// land is push for one to refs/for/BRANCH.
func (x *exchange) land(c *commands, identity wal.Request, pack io.Reader, report *report) error {
	request := c.landingRequest()
	request.Identity = identity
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
	case request.Waits && !request.DryRun && result.NoChange == nil:
		source := wal.KeptRef(request.Branch, request.Source, x.caller.Grant.Holder())
		report.say(fmt.Sprintf("Not yet landed on %s. It waits for its checks since position %d, as %s\n", branch, result.Position, source))
	case result.NoChange != nil:
		report.say(sayNoChange(branch, result.NoChange))
	case request.DryRun && request.Waits:
		report.say(fmt.Sprintf("Would wait for its checks, and as things are, then land on %s with the tree %s. Nothing was changed.\n", branch, result.Tree))
	case request.DryRun:
		report.say(fmt.Sprintf("Would land on %s with the tree %s. Nothing was changed.\n", branch, result.Tree))
	default:
		report.say(fmt.Sprintf("Landed on %s as %s\n", branch, result.ID))
	}
	return err
}

func sayNoChange(branch string, why *wal.NoChange) string {
	if why.LandedAs.IsZero() {
		return fmt.Sprintf("Nothing was changed: %s already has these changes.\n", branch)
	}
	return fmt.Sprintf("Nothing was changed: this commit has already landed on %s, as %s.\n"+
		"If that has been reverted, land a new commit, such as a revert of the revert.\n", branch, why.LandedAs)
}

// landingRequest reads a push to refs/for/BRANCH. All its options are logged.
func (c *commands) landingRequest() land.Request {
	u, o := c.updates[0], c.landing
	change := land.Change{
		Branch: "refs/heads/" + strings.TrimPrefix(u.Name, land.RefPrefix), Source: u.New,
		Strategy: cmp.Or(o.strategy, land.Merge), Old: o.old, Message: o.message,
	}
	return land.Request{Change: change, PushedTo: u.Name, Options: c.options, DryRun: o.dryRun, Waits: o.waits || o.again != 0, Again: o.again}
}
