package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// Candidates returns commits that a branch's merge queue needs to have tested, and the position to give to the next call.
// From zero it returns those that there are. From a later position it blocks until there are new ones. After an error it may be called again.
func (c *Client) Candidates(ctx context.Context, repo, branch string, after uint64) (commits []string, next uint64, _ error) {
	folder := "refs/queue/" + strings.TrimPrefix(branch, "refs/heads/") + "/"
	add := func(ref, id string) {
		if ref == folder+id {
			commits = append(commits, id)
		}
	}
	if after == 0 {
		type listing struct {
			Refs     []struct{ Name, ID string }
			Position uint64
		}
		page, err := Call[listing](ctx, c.about(repo), http.MethodGet, "repos/"+repo+"/refs", url.Values{"prefix": {folder}, "limit": {"1000"}}, nil)
		for _, ref := range page.Refs {
			add(ref.Name, ref.ID)
		}
		return commits, page.Position, err
	}
	type feed struct {
		Events []struct{ Updates []struct{ Ref, New string } }
		Cursor uint64
	}
	for len(commits) == 0 {
		query := url.Values{"ref": {folder + "*"}, "after": {strconv.FormatUint(after, 10)}, "limit": {"1000"}, "wait": {"30"}}
		page, err := Call[feed](ctx, c.about(repo), http.MethodGet, "repos/"+repo+"/events", query, nil)
		if err != nil {
			return nil, after, err
		}
		for _, event := range page.Events {
			for _, u := range event.Updates {
				add(u.Ref, u.New)
			}
		}
		after = page.Cursor
	}
	return commits, after, nil
}
