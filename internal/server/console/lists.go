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

// A search is what was typed into a list's box. With a slash it is the start of a name,
// which costs a seek. Otherwise it is any part of one, in either case, which costs a scan.
type search struct {
	Text        string
	Start, part string
}

func (v *visit) search() search {
	text := strings.TrimSpace(v.query.Get("prefix"))
	if strings.Index(text, "/") > 0 {
		return search{Text: text, Start: text}
	}
	return search{Text: text, part: strings.ToLower(text)}
}

func (s search) isIn(name string) bool { return strings.Contains(strings.ToLower(name), s.part) }

// A listPage is part of a list in order of name.
type listPage[T any] struct {
	Search search
	Items  []T
	// After is where the page before ended, and Through is where this one gave up before it was full.
	After, Through string
	Next           string
}

func (v *visit) repos() error {
	page := listPage[browse.Listed]{Search: v.search(), After: v.query.Get("after")}
	repos, after, err := browse.FindRepos(v.ctx, v.Bucket, v.grant,
		browse.RepoQuery{Prefix: page.Search.Start, Wants: page.Search.isIn, After: page.After, Limit: pageRepos})
	if err != nil {
		return err
	}
	page.Items = repos
	if after != "" {
		page.Next = link("", "prefix", page.Search.Text, "after", after)
	}
	if len(repos) < pageRepos {
		page.Through = after
	}
	return v.show("repos", frame{Title: "Repositories", Tab: "repos"}, page)
}

func (v *visit) branches() error { return v.refs("Branches", branchPrefix) }
func (v *visit) tags() error     { return v.refs("Tags", tagPrefix) }

// refs reads no object, so the size of the repository makes no difference to it.
func (v *visit) refs(title, namespace string) error {
	tab := strings.ToLower(title)
	page := listPage[refs.Ref]{Search: v.search(), After: v.query.Get("after")}
	var more bool
	err := v.read(func(r *browse.Repository) (err error) {
		page.Items, more, err = r.Refs(browse.RefQuery{
			Prefix: namespace + page.Search.Start, After: page.After, Limit: pageRefs,
			Wants: func(name string) bool { return page.Search.isIn(strings.TrimPrefix(name, namespace)) },
		})
		return err
	})
	if err != nil {
		return err
	}
	if more {
		page.Next = v.location.URL(tab, "prefix", page.Search.Text, "after", page.Items[len(page.Items)-1].Name)
	}
	return v.show("refs", frame{Title: title, Tab: tab}, page)
}

func (v *visit) landings() error {
	page := listPage[browse.Wait]{After: v.query.Get("after")}
	var more bool
	err := v.read(func(r *browse.Repository) (err error) {
		page.Items, more, err = r.Waits("", page.After, pageRefs)
		return err
	})
	if err != nil {
		return err
	}
	if more {
		page.Next = v.location.URL("landings", "after", page.Items[len(page.Items)-1].Source)
	}
	return v.show("landings", frame{Title: "Landings", Tab: "landings"}, page)
}
