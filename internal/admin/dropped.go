package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// pageDropped is the most that a server gives.
const pageDropped = 1000

// Dropped returns the values that mirrors have taken from a repository's refs. The list has all up to its position.
func (r *Remote) Dropped(ctx context.Context, repo wal.Repo) (all api.DroppedValues, _ error) {
	all.Dropped = []api.DroppedValue{}
	for after := ""; ; {
		query := url.Values{"after": {after}, "limit": {fmt.Sprint(pageDropped)}}
		page, err := client.Call[api.DroppedValues](ctx, &r.Client, http.MethodGet, "repos/"+string(repo)+"/dropped", query, nil)
		if err != nil {
			return all, fmt.Errorf("list what mirrors have dropped in %s: %w", repo, err)
		}
		all.Position = page.Position
		all.Dropped = append(all.Dropped, page.Dropped...)
		if after = page.Next; after == "" {
			return all, nil
		}
	}
}

// ForgetDropped gives up the values that it returns, and no other.
func (r *Remote) ForgetDropped(ctx context.Context, repo wal.Repo) (api.DroppedValues, error) {
	all, err := r.Dropped(ctx, repo)
	if err == nil && len(all.Dropped) > 0 {
		query := url.Values{"through": {fmt.Sprint(all.Position)}}
		_, err = client.Call[api.Logged](ctx, &r.Client, http.MethodDelete, "repos/"+string(repo)+"/dropped", query, nil)
	}
	return all, err
}
