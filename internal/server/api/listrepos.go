package api

import (
	"net/http"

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
	repos, next, err := browse.Repos(x.ctx, x.Bucket, x.grant, prefix, x.query.Get("after"), x.limitUpTo(maxPageRefs))
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Repos{list(repos), next})
}
