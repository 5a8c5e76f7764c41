package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/push"
)

// maxBundleMemoryBytes covers the values of a few million refs. All else of a bundle goes to the disk.
const maxBundleMemoryBytes = 64 << 20

var ticketForm = regexp.MustCompile(`^[0-9A-Za-z_-]{16,64}$`)

// Asked says whether a restore waits for its client to consent to undoing the changes up to a position.
type Asked struct {
	Position wal.Position `json:"position"`
	Asked    bool         `json:"asked"`
}

func ticketOf(x *exchange) (string, error) {
	ticket := x.query.Get("ticket")
	if !ticketForm.MatchString(ticket) {
		return "", invalid("ticket must be 16 to 64 random letters, digits, - or _")
	}
	return ticket, nil
}

// consentToRestore lets a restore undo the changes up to since, if that is given, and says whether it needs more.
func consentToRestore(x *exchange) error {
	ticket, errTicket := ticketOf(x)
	seen, errSince := x.position("since")
	if err := cmp.Or(x.decodeNothing(), errTicket, errSince); err != nil {
		return err
	}
	if x.query.Get("since") == anyPosition {
		return invalid("a consent is to the changes up to a position: give that of the last answer as since")
	}
	if seen > 0 {
		_, err := x.propose(ifAlive(func(s *wal.State) (wal.Entry, error) {
			if s.Restores.Waiting.Ticket != ticket || seen > s.Position {
				return wal.Entry{}, problem(http.StatusConflict, "no restore with that ticket is waiting, or the log has not reached that position")
			}
			return wal.Entry{Consent: &wal.Consent{Ticket: ticket, Seen: seen}}, nil
		}))
		if err != nil {
			return err
		}
	}
	return x.browse(func(r *browse.Repository) error {
		return x.reply(http.StatusOK, Asked{r.Now.Position, r.Now.NeedsConsent(ticket)})
	})
}

// restoreBundle gives the repository exactly the refs of the bundle in the body.
func restoreBundle(x *exchange) error {
	request := push.RestoreRequest{DefaultBranch: x.query.Get("default_branch"), Limits: x.Limits}
	if name := request.DefaultBranch; name != "" && (!strings.HasPrefix(name, "refs/heads/") || git.CheckRefName(name) != nil) {
		return invalid("default_branch must be the full name of a branch, such as refs/heads/main")
	}
	if names := x.query.Get("admit"); names != "" {
		request.Options = []string{push.AdmitOption + names}
	}
	since, errSince := x.position("since")
	again, errAgain := x.position("again")
	request.Again = again
	err := cmp.Or(errSince, errAgain)
	if err == nil && x.query.Has("ticket") {
		request.Ticket, err = ticketOf(x)
	}
	if err != nil {
		return err
	}
	if request.Ticket == "" { // With a ticket, the consent names the position.
		now, err := x.caller.Position(x.ctx)
		if err != nil {
			return err
		}
		if !x.namesSeen(now) { // A name with no repository gets 404 first.
			return x.browse(func(r *browse.Repository) error {
				return needsPosition(r.Now.Position, "replaces the repository's refs", fmt.Sprint("since=", r.Now.Position))
			})
		}
	}
	request.Exclusive = since > 0 && request.Ticket == ""
	if request.Ticket != "" {
		ended := make(chan struct{})
		x.consenting.Store(ended, nil)
		defer x.consenting.Delete(ended)
		defer close(ended)
	}
	if err := x.Maintain.AwaitRoom(x.ctx, x.caller); err != nil {
		return err
	}
	request.Bundle = cost.Reader(x.ctx, x.r.Body, 1, maxBundleMemoryBytes)
	position, err := x.caller.Restore(x.ctx, request)
	if before, ok := errors.AsType[push.RestoredBefore](err); ok {
		_, _ = io.Copy(io.Discard, request.Bundle) // Its client would otherwise be cut off before it has seen why.
		return &Error{Status: http.StatusPreconditionRequired, Code: CodeNeedsPosition, Position: uint64(before.Position), Message: before.Error()}
	}
	if refused, ok := errors.AsType[*push.Refusal](err); ok {
		e := problem(http.StatusUnprocessableEntity, "")
		if refused.Verdict.Code != wal.Accepted {
			e = refusal(refused.Verdict)
		}
		e.Message = refused.Reason
		if refused.Verdict.Code == wal.Moved {
			// Its client will send it again, but not if it is cut off before it has seen why.
			_, _ = io.Copy(io.Discard, request.Bundle)
		}
		return e
	}
	if errors.Is(err, replica.ErrUnknown) {
		// The usual advice is to repeat the request, which here would undo the pushes in between.
		return problem(http.StatusGatewayTimeout, "storage did not confirm the restore in time, so it may have been made, or may yet be")
	}
	if err != nil {
		return err
	}
	x.Maintain.CheckpointSoon(x.caller.Repo(), position)
	x.setPosition(position)
	return x.reply(http.StatusOK, Logged{position})
}

// AwaitRestores waits for the running restores whose clients have yet to send requests, so that a drain does not shut those out.
func (h *Handler) AwaitRestores(ctx context.Context) {
	for ended := range h.consenting.Range {
		h.Log.Info("keeping the port open for a running restore")
		select {
		case <-ended.(chan struct{}):
		case <-ctx.Done():
		}
	}
}
