package console

import (
	"errors"
	"net/http"
	"strings"

	"kedge.dev/kedge/internal/repo/usage"
	"kedge.dev/kedge/internal/server/reply"
)

type usagePage struct {
	usage.Query
	Rows []usage.Row
	Next string
}

func (v *visit) usage() error {
	q := usage.Query{
		Repos: strings.TrimSpace(v.query.Get("repos")), ByOwner: v.query.Get("by") == "owner", After: v.query.Get("after"), Limit: pageRepos,
	}
	found, err := usage.Read(v.ctx, v.Bucket, v.grant, q)
	switch {
	case errors.Is(err, usage.ErrInvalid):
		return &reply.Refusal{Status: http.StatusBadRequest, Reason: err.Error()}
	case errors.Is(err, usage.ErrForbidden):
		return &reply.Refusal{Status: http.StatusForbidden, Reason: err.Error()}
	case err != nil:
		return err
	}
	page := usagePage{Query: q, Rows: found.Usage}
	if found.Next != "" {
		page.Next = link("usage", "repos", q.Repos, "by", v.query.Get("by"), "after", found.Next)
	}
	return v.show("usage", frame{Title: "Usage", Tab: "usage"}, page)
}

// A shownHook leaves out the secret.
type shownHook struct{ ID, Repos, URL, Ref string }

// hooks lists those of owners, and of the cluster.
func (v *visit) hooks() error {
	all, err := v.Revocations.SharedHooks(v.ctx, 0)
	if err != nil {
		return err
	}
	var shown []shownHook
	for _, h := range all {
		if v.grant.Administers(h.Repos) {
			shown = append(shown, shownHook{h.Hook.ID, h.Repos, h.Hook.URL, h.Hook.Pattern})
		}
	}
	return v.show("hooks", frame{Title: "Webhooks", Tab: "hooks"}, shown)
}
