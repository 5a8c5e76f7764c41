package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/maintain"
)

// purgeCall is collectCall for a purge.
const purgeCall = "purge"

type purgeRequest struct {
	Objects []string `json:"objects"`
	// ForgetDeleted is the switch of kedge repo purge. cmd/kedge/purge.go says why it is off.
	ForgetDeleted bool `json:"forget_deleted"`
	AnyHash       bool `json:"any_hash"`
}

func purgeObjects(x *exchange) error {
	var request purgeRequest
	if err := x.decodeChange(&request); err != nil {
		return err
	}
	if n := len(request.Objects); n == 0 || n > wal.MaxBanned {
		return invalid("objects must have from 1 to %d ids", wal.MaxBanned)
	}
	purge := &maintain.PurgeRequest{ForgetDeleted: request.ForgetDeleted, AnyHash: request.AnyHash, Repos: x.grant.Repos}
	for _, text := range request.Objects {
		id, err := git.ParseID(text)
		switch {
		case err != nil || id.IsZero():
			return invalid("%.100q is not a full object id, of 40 or 64 hex digits", text)
		case id.Hash() == git.SHA256 && x.caller.Format() < wal.Format9:
			return otherHash(git.SHA1.Admit(id))
		case id == id.Hash().Sum(git.TypeBlob, nil) || id == id.Hash().Sum(git.TypeTree, nil):
			return invalid("%v is the empty file or folder, which holds no secret, and which later commits will need", id)
		}
		purge.Objects = append(purge.Objects, id)
	}
	return collect(x, collection{Repo: x.caller.Repo(), Purge: purge})
}

func (h *Handler) purge(ctx context.Context, c collection, progress func(string)) (maintain.PurgeReport, error) {
	request, doubt := *c.Purge, func() error { return nil }
	if c.Owner != "" {
		request.MayTouch, doubt = h.Gate.Visitor(ctx, c.grant())
	}
	report, err := h.Maintain.Purge(ctx, c.Repo, request, progress)
	err = cmp.Or(err, doubt())
	for cause, code := range map[error]string{maintain.ErrInUse: "in_use", maintain.ErrFormatLevel: "format_level", maintain.ErrTooManyBans: "full"} {
		if errors.Is(err, cause) {
			return report, &Error{Status: http.StatusConflict, Code: code, Message: err.Error()}
		}
	}
	return report, err
}
