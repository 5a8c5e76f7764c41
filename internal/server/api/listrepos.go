package api

import (
	"net/http"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/repo/browse"
)

// Repos is a page of repositories.
type Repos struct {
	Repos []browse.Listed `json:"repos"`
	// Next, unless empty, is the "after" of the next page.
	Next string `json:"next,omitempty"`
}

func listRepos(x *exchange) error {
	prefix := x.query.Get("prefix")
	if owner := x.query.Get("owner"); owner != "" {
		prefix = owner + "/" + prefix
	}
	if x.flag("purged") {
		return listPurged(x, prefix)
	}
	repos, next, err := browse.Repos(x.ctx, x.Bucket, x.grant, prefix, x.query.Get("after"), x.limitUpTo(maxPageRefs))
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Repos{list(repos), next})
}

func listPurged(x *exchange, prefix string) error {
	if !x.grant.Allows(prefix+"*", auth.Read) {
		return problem(http.StatusForbidden, "to list purged names needs read access to all of %.200s*", prefix)
	}
	names, next, err := browse.Purged(x.ctx, x.Bucket, prefix, x.query.Get("after"), x.limitUpTo(maxPageRefs))
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Repos{list(names), next})
}
