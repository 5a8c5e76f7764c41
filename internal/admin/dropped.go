package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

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

// warnOfDropped is for a command that takes a repository's refs elsewhere, and so leaves its dropped values behind.
// That command has done its work, so this fails nothing.
func (r *Remote) warnOfDropped(ctx context.Context, repo wal.Repo, progress func(string)) {
	const warning = "Warning: at the source, %s %s values that a mirror has dropped, and they are not copied. " +
		"An administrator there can run kedge mirror %[1]s --list-dropped, and fetch by id those that are needed."
	all, err := r.Dropped(ctx, repo)
	kept := slices.DeleteFunc(all.Dropped, func(v api.DroppedValue) bool { return v.Purged })
	if err == nil && len(kept) > 0 {
		progress(fmt.Sprintf(warning, repo, fmt.Sprint("keeps ", len(kept))))
	} else if err != nil && !isNotFound(err) { // As a rule, the token may not list them.
		if described, err := r.Describe(ctx, string(repo)); err == nil && described.Settings.Mirror != nil {
			progress(fmt.Sprintf(warning, repo, "may keep"))
		}
	}
}
