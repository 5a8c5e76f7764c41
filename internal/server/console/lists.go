package console

import (
	"strings"

	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/repo/browse"
)

const (
	pageRepos = 50
	pageRefs  = 100

	branchPrefix = "refs/heads/"
	tagPrefix    = "refs/tags/"
)

// A listPage is part of a list in order of name, narrowed to a prefix.
type listPage[T any] struct {
	Prefix string
	Items  []T
	Next   string
}

func (v *visit) repos() error {
	prefix := strings.TrimSpace(v.query.Get("prefix"))
	repos, after, err := browse.Repos(v.ctx, v.Bucket, v.grant, prefix, v.query.Get("after"), pageRepos)
	if err != nil {
		return err
	}
	page := listPage[browse.Listed]{Prefix: prefix, Items: repos}
	if after != "" {
		page.Next = link("", "prefix", prefix, "after", after)
	}
	return v.show("repos", frame{Title: "Repositories", Tab: "repos"}, page)
}

func (v *visit) branches() error { return v.refs("Branches", branchPrefix) }
func (v *visit) tags() error     { return v.refs("Tags", tagPrefix) }

// refs seeks to its page and reads no object, so the number of refs and the size
// of the repository make no difference to it.
func (v *visit) refs(title, namespace string) error {
	tab := strings.ToLower(title)
	page := listPage[refs.Ref]{Prefix: strings.TrimSpace(v.query.Get("prefix"))}
	var more bool
	err := v.read(func(r *browse.Repository) (err error) {
		page.Items, more, err = r.Refs(browse.RefQuery{Prefix: namespace + page.Prefix, After: v.query.Get("after"), Limit: pageRefs})
		return err
	})
	if err != nil {
		return err
	}
	if more {
		page.Next = v.location.URL(tab, "prefix", page.Prefix, "after", page.Items[len(page.Items)-1].Name)
	}
	return v.show("refs", frame{Title: title, Tab: tab}, page)
}
