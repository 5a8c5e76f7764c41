// Package client is a Go client for the JSON API. Start with [Client].
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"kedge.dev/kedge/internal/server/api"
)

// maxFailureBytes bounds what is read of an answer that is not a success.
const maxFailureBytes = 64 << 10

// A Client calls one server. A refusal by the server is an [*api.Error]. After
// any other error, as after [api.CodeUnknown], a change may have been made.
type Client struct {
	// Server is a URL with no path, such as http://127.0.0.1:7401.
	Server string
	Token  string
}

// Open sends a request to a path under [api.Prefix], with a body in JSON unless
// it is nil, and returns a successful answer, which the caller must close.
func (c *Client) Open(ctx context.Context, method, path string, query url.Values, body any) (*http.Response, error) {
	var data []byte
	if body != nil {
		var err error
		if data, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	target := url.URL{Path: api.Prefix + path, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.Server, "/")+target.String(), bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	var failure api.Failure
	if json.NewDecoder(io.LimitReader(response.Body, maxFailureBytes)).Decode(&failure) != nil || failure.Error == nil {
		return nil, &url.Error{Op: method, URL: request.URL.Redacted(), Err: fmt.Errorf("not the API's answer: %s", response.Status)}
	}
	return nil, failure.Error
}

// Call is [Client.Open] for an answer in JSON.
func Call[T any](ctx context.Context, c *Client, method, path string, query url.Values, body any) (answer T, err error) {
	response, err := c.Open(ctx, method, path, query, body)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&answer)
	return answer, err
}

// Repos returns a page of repositories.
func (c *Client) Repos(ctx context.Context, prefix, after string) (api.Repos, error) {
	return Call[api.Repos](ctx, c, http.MethodGet, "repos", url.Values{"prefix": {prefix}, "after": {after}}, nil)
}

// Create makes an empty repository. The settings may be nil.
func (c *Client) Create(ctx context.Context, repo string, settings *api.Settings) (api.Repo, error) {
	return Call[api.Repo](ctx, c, http.MethodPost, "repos", nil, api.NewRepo{Name: repo, Settings: settings})
}

// Describe returns a repository.
func (c *Client) Describe(ctx context.Context, repo string) (api.Repo, error) {
	return Call[api.Repo](ctx, c, http.MethodGet, "repos/"+repo, nil, nil)
}

// Delete deletes a repository.
func (c *Client) Delete(ctx context.Context, repo string) (api.Logged, error) {
	return Call[api.Logged](ctx, c, http.MethodDelete, "repos/"+repo, nil, nil)
}

// Configure changes the settings that are given, by their names in JSON.
func (c *Client) Configure(ctx context.Context, repo string, changes map[string]any) (api.SettingsAt, error) {
	return Call[api.SettingsAt](ctx, c, http.MethodPatch, "repos/"+repo+"/settings", nil, changes)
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
func (c *Client) Fork(ctx context.Context, parent, child string) (api.Fork, error) {
	return Call[api.Fork](ctx, c, http.MethodPost, "repos/"+parent+"/forks", nil, api.NewFork{Name: child})
}
