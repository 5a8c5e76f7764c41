package smarthttp

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// maxDrainBytes is how much of a refused push is read, and thrown away. A
	// client that is cut off while it sends never sees the reason.
	maxDrainBytes = 1 << 30
)

// receivePush answers POST git-receive-pack, the second request of a push.
func (x *exchange) receivePush() error {
	// If a connection closes before a byte of the answer, Git's HTTP library
	// silently sends the push again, and it could apply twice. So the headers are
	// flushed as soon as the request has ended, which is before its entry is proposed.
	raw, report := x.rawBody(), &report{w: x.w, held: x.mayRedirectPost()}
	raw.atEnd = report.begin
	defer report.stop()
	body, err := x.decodePush(raw)
	if err != nil {
		return x.refuseUnread(err, report)
	}
	c, err := x.push(bufio.NewReader(body), report)
	_, _ = io.CopyN(io.Discard, raw, maxDrainBytes)
	if ambiguous, ok := errors.AsType[*access.Ambiguous](err); ok && ambiguous.IfGivenUp && x.mayRedirectPost() {
		report.stop()
		x.redirectPost(ambiguous)
		return nil
	}
	_ = report.release() // The next write will fail too.
	x.pushed, x.pushErr = len(c.updates) > 0, err
	switch {
	case err == nil:
		return report.accept(c)
	case errors.Is(err, access.ErrCopy):
		report.say("This push may have been sent twice, as by a proxy, and its other copy applied.\n" +
			"Fetch, and see.\n")
		if ambiguous, ok := errors.AsType[*access.Ambiguous](err); ok {
			report.say(advisePosition(ambiguous))
		}
		return err
	case errors.Is(err, replica.ErrUnknown) && c.lands():
		report.say("Storage did not confirm the landing in time. It may or may not have landed, and may yet.\n" +
			"Push again: what the branch already has is not landed twice.\n")
		return err
	case errors.Is(err, replica.ErrUnknown):
		report.say("Storage did not confirm the push in time. It may or may not have been applied,\n" +
			"and may yet be until one of its refs next changes. Push again: a fetch that does not\n" +
			"show it proves nothing.\n")
		return err
	case len(c.updates) == 0:
		return x.refuseUnread(err, report)
	}
	return report.refuse(c, x.refusal(c, err, report))
}

// push parses the commands, and passes them and the pack to
// package push, which returns once the log has accepted or refused them.
func (x *exchange) push(body io.Reader, report *report) (*commands, error) {
	c, err := readCommands(cost.Reader(x.ctx, body, commandsFactor, longRequestBytes))
	report.sideband = c.wants("side-band-64k")
	if len(c.updates) == 0 {
		return c, err
	}
	report.keepAlive()
	var badOption error
	x.origin, badOption = x.originOfPost(c)
	x.caller.Begin(x.origin)
	identity := x.caller.Identity(c.updates[0])
	if err := cmp.Or(err, badOption); err != nil {
		return c, x.caller.RefusePush(x.ctx, push.Request{Updates: c.updates, Identity: identity}, err)
	}
	x.caller.AwaitRate(x.ctx, c.updates)
	if !x.origin.IsListed() {
		if err := x.Gate.CheckUnread(x.ctx); err != nil {
			return c, err
		}
	}
	if x.mayRedirectPost() && !c.lands() {
		if err := x.caller.CheckAmbiguous(x.ctx, push.Request{Updates: c.updates, Options: c.options}); err != nil {
			return c, err
		}
	}
	if err := report.release(); err != nil {
		return c, err
	}
	if c.lands() {
		return c, x.land(c, identity, body, report)
	}
	if err := cmp.Or(x.caller.BeginUpload(x.ctx), x.checkPruned(c)); err != nil {
		return c, x.caller.RefusePush(x.ctx, push.Request{Updates: c.updates, Identity: identity}, err)
	}
	_, err = x.caller.Push(x.ctx, push.Request{
		Updates: c.updates, Options: c.options, Identity: identity,
		MayWaiveChecks: true, // If the caller is an administrator, which Push checks.

		Pack: body, Limits: x.Limits, Progress: report.progress(c),
	})
	return c, err
}

// refuseUnread answers a request of which not one command could be read.
func (x *exchange) refuseUnread(err error, report *report) error {
	if !x.w.begun {
		return err
	}
	_, message := x.explain(err)
	report.abort(message)
	return nil
}

// refusal turns any error that means "not applied" into a refusal, and adds advice.
func (x *exchange) refusal(c *commands, err error, report *report) *push.Refusal {
	if ambiguous, ok := errors.AsType[*access.Ambiguous](err); ok {
		report.say(advisePosition(ambiguous))
		return &push.Refusal{Update: push.AllUpdates, Reason: ambiguous.Error()}
	}
	refusal, ok := errors.AsType[*push.Refusal](err)
	if !ok {
		status, message := x.explain(err)
		refusal = &push.Refusal{Update: push.AllUpdates, Reason: message, BadPack: status == http.StatusBadRequest}
		if status != http.StatusForbidden { // Refs that exist may have counted against a limit.
			return refusal
		}
	}
	if !c.lands() {
		x.explainUnlisted(c.updates, refusal, report)
	}
	switch code := refusal.Verdict.Code; {
	case code == wal.Moved && !c.updates[refusal.Update].Old.IsZero():
		report.say("Another push changed " + c.updates[refusal.Update].Name + " first. Fetch, and try again.\n")
	case code == wal.Clash:
		report.say("One ref cannot be the folder of another, as x would be of x/y. Delete or rename one of the two.\n")
	}
	return refusal
}

func advisePosition(a *access.Ambiguous) string {
	return fmt.Sprintf("This push came without the position of its listing. If you mean it, push again.\n"+
		"If that is refused too, add: -o %s%d-%.12s\n"+
		"A client that has no push options can end this one push's URL in /~%[2]d\n", sinceOption, a.Position, wal.NewNonce())
}

// explainUnlisted advises a client whose push may have been refused because the listing
// left out a ref. That can cause any kind of refusal: Git sends the tags that it was not
// shown, which may be too many or bring too much, and a token may not be allowed to write them.
func (x *exchange) explainUnlisted(updates []wal.Update, refusal *push.Refusal, report *report) {
	createsSome := slices.ContainsFunc(updates, func(u wal.Update) bool { return u.Old.IsZero() })
	if !createsSome {
		return
	}
	take := x.caller.ReadRecentToWrite
	if refusal.Verdict.Position == 0 {
		take = x.caller.ReadToWrite // Without a verdict, the replica may be behind or cold.
	}
	widened := false
	// The push is refused in any case, so a failure here only loses the advice.
	_ = x.caller.WithSnapshot(x.ctx, take, nil, func(s *replica.Snapshot) (err error) {
		refused := updates[max(refusal.Update, 0)]
		if !x.view.IsZero() && refusal.Verdict.Code == wal.Moved && refused.Old.IsZero() {
			if !shows(x.view, s.State, refused.Name) {
				report.say(refused.Name + " exists, but is outside this view. Push through a view that shows it.\n")
			}
		}
		if x.trims(s.State) {
			widened, err = x.toucher().widenListing(s.State, updates, errors.Is(refusal, push.ErrTooManyRefs))
		}
		return err
	})
	if widened {
		report.say("This repository has too many refs to list them all for a push, and some of\n" +
			"yours exist already. They are listed from now on, for an hour, so push again.\n")
	}
}
