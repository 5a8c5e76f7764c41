// Package client adds the calls that only the administrative commands make to the public client. They use the server's own types.
package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

// A Client calls one server.
type Client client.Client

// Open is [client.Client.Open].
func (c *Client) Open(ctx context.Context, method, path string, query url.Values, body any) (*http.Response, error) {
	return (*client.Client)(c).Open(ctx, method, path, query, body)
}

// Call is [client.Call].
func Call[T any](ctx context.Context, c *Client, method, path string, query url.Values, body any) (T, error) {
	return client.Call[T](ctx, (*client.Client)(c), method, path, query, body)
}

// CallSince is [client.CallSince].
func CallSince[T any](ctx context.Context, c *Client, method, path string, body any, flags ...string) (T, error) {
	return client.CallSince[T](ctx, (*client.Client)(c), method, path, body, flags...)
}

// Repos returns a page of repositories.
func (c *Client) Repos(ctx context.Context, prefix, after string) (api.Repos, error) {
	return Call[api.Repos](ctx, c, http.MethodGet, "repos", url.Values{"prefix": {prefix}, "after": {after}, "limit": {"10000"}}, nil)
}

// Create makes an empty repository. The settings may be nil.
func (c *Client) Create(ctx context.Context, repo api.NewRepo) (api.Repo, error) {
	return create[api.Repo](ctx, c, repo.Name, "repos", repo)
}

// Skip has a log use no position of an earlier one, which had reached at least above.
func (c *Client) Skip(ctx context.Context, repo string, above wal.Position) error {
	_, err := client.Call[api.Logged](ctx, (*client.Client)(c), http.MethodPost, "repos/"+repo+"/skip", nil, api.Skip{Above: above})
	return err
}

// Position is [client.Client.Position].
func (c *Client) Position(ctx context.Context, repo string) (uint64, error) {
	return (*client.Client)(c).Position(ctx, repo)
}

func create[T any](ctx context.Context, c *Client, name, path string, body any) (T, error) {
	return client.CallToCreate[T](ctx, (*client.Client)(c), name, http.MethodPost, path, body)
}

// Describe returns a repository.
func (c *Client) Describe(ctx context.Context, repo string) (api.Repo, error) {
	return Call[api.Repo](ctx, c, http.MethodGet, "repos/"+repo, nil, nil)
}

// Delete deletes a repository. Flags are parameters to turn on.
func (c *Client) Delete(ctx context.Context, repo string, flags ...string) (api.Logged, error) {
	return CallSince[api.Logged](ctx, c, http.MethodDelete, "repos/"+repo, nil, flags...)
}

// Deletions returns the deleted repositories of a name that can be undeleted.
func (c *Client) Deletions(ctx context.Context, repo string) (api.Deletions, error) {
	return Call[api.Deletions](ctx, c, http.MethodGet, "repos/"+repo+"/deletions", nil, nil)
}

// Undelete brings a deleted repository back.
func (c *Client) Undelete(ctx context.Context, repo string, request api.Undelete) (api.Undeleted, error) {
	return create[api.Undeleted](ctx, c, cmp.Or(request.Name, repo), "repos/"+repo+"/undelete", request)
}

// Configure changes the settings that are given, by their names in JSON. Flags are parameters to turn on.
func (c *Client) Configure(ctx context.Context, repo string, changes map[string]any, flags ...string) (api.SettingsAt, error) {
	return CallSince[api.SettingsAt](ctx, c, http.MethodPatch, "repos/"+repo+"/settings", changes, flags...)
}

// At returns a query that reads at a position, or at the latest if that is zero.
func At(position wal.Position, query url.Values) url.Values {
	if position > 0 {
		query.Set("at", fmt.Sprint(position))
	}
	return query
}

// Refs returns a page of refs.
func (c *Client) Refs(ctx context.Context, repo string, query url.Values) (api.Refs, error) {
	return Call[api.Refs](ctx, c, http.MethodGet, "repos/"+repo+"/refs", query, nil)
}

// Events returns a page of the change feed.
func (c *Client) Events(ctx context.Context, repo string, query url.Values) (api.Events, error) {
	return Call[api.Events](ctx, c, http.MethodGet, "repos/"+repo+"/events", query, nil)
}

// Fork makes a repository with the refs of another.
func (c *Client) Fork(ctx context.Context, parent string, child api.NewFork) (api.Fork, error) {
	return create[api.Fork](ctx, c, child.Name, "repos/"+parent+"/forks", child)
}

// Forks returns a page of a repository's forks.
func (c *Client) Forks(ctx context.Context, parent, after string, partial bool) (api.Forks, error) {
	query := url.Values{"after": {after}}
	if partial {
		query.Set("partial", "true")
	}
	return Call[api.Forks](ctx, c, http.MethodGet, "repos/"+parent+"/forks", query, nil)
}
