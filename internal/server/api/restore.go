package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// maxBundleMemoryBytes covers the values of a few million refs. All else of a bundle goes to the disk.
const maxBundleMemoryBytes = 64 << 20

// restore gives the repository exactly the refs of the bundle in the body.
func (x *exchange) restore() error {
	request := push.RestoreRequest{DefaultBranch: x.query.Get("default_branch"), Limits: x.Limits}
	if name := request.DefaultBranch; name != "" && (!strings.HasPrefix(name, "refs/heads/") || git.CheckRefName(name) != nil) {
		return invalid("default_branch must be the full name of a branch, such as refs/heads/main")
	}
	if names := x.query.Get("admit"); names != "" {
		request.Options = []string{push.AdmitOption + names}
	}
	since, errSince := x.position("since")
	sent, errSent := x.position("sent")
	if err := cmp.Or(errSince, errSent); err != nil {
		return err
	}
	request.Exclusive, request.Sent = since > 0 && sent == 0, sent
	if err := x.Maintain.AwaitRoom(x.ctx, x.caller); err != nil {
		return err
	}
	request.Bundle = cost.Reader(x.ctx, x.r.Body, 1, maxBundleMemoryBytes)
	position, err := x.caller.Restore(x.ctx, request)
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
