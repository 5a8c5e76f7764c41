package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"

	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/redirect"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// maxRefusalBytes bounds what is read of an answer that is not a success.
const maxRefusalBytes = 4 << 10

// A Remote is a server, and a token for it.
type Remote struct{ client.Client }

// send makes a request of Git's or LFS's routes, and returns a successful answer,
// which the caller must close. A refusal is an [*api.Error].
func (r *Remote) send(ctx context.Context, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(r.Server, "/")+path, body)
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	if r.Token != "" {
		request.Header.Set("Authorization", "Bearer "+r.Token)
	}
	if file, ok := body.(*io.SectionReader); ok {
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(file.Outer())), nil }
	}
	answer, err := redirect.Do(r.HTTP, request)
	if err != nil || answer.StatusCode == http.StatusOK || (answer.StatusCode == http.StatusPartialContent && header.Get("Range") != "") {
		return answer, err
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(answer.Body, maxRefusalBytes))
	refusal := api.Error{Message: cmp.Or(strings.TrimSpace(string(text)), answer.Status)}
	_ = json.Unmarshal(text, &refusal) // LFS gives its message in JSON, and Git as it is.
	_ = json.Unmarshal(text, &api.Failure{Error: &refusal})
	refusal.Status = answer.StatusCode
	return nil, &refusal
}

// call is send for an answer with nothing to read.
func (r *Remote) call(ctx context.Context, method, path string, body io.Reader) error {
	answer, err := r.send(ctx, method, path, nil, body)
	if err != nil {
		return err
	}
	return answer.Body.Close()
}

func isNotFound(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Refusal().Status == http.StatusNotFound
}

// deleteAt deletes a repository, unless it has changed since a position.
func (r *Remote) deleteAt(ctx context.Context, repo wal.Repo, at wal.Position) error {
	_, err := client.Call[api.Logged](ctx, &r.Client, http.MethodDelete, "repos/"+string(repo), url.Values{"since": {fmt.Sprint(at)}}, nil)
	return err
}

func defaultBranchChange(name string) map[string]any {
	if exact := charset.Exact(name); exact != nil {
		return map[string]any{"default_branch_base64": exact}
	}
	return map[string]any{"default_branch": name}
}

// chosenBranch returns the exact name in a repository's setting, which may be empty.
func chosenBranch(repo api.Repo) string {
	if repo.Settings.DefaultBranch == "" {
		return ""
	}
	return cmp.Or(string(repo.ExactDefaultBranch), repo.Settings.DefaultBranch)
}

func defaultBranchOf(repo api.Repo) string {
	return cmp.Or(string(repo.ExactDefaultBranch), repo.DefaultBranch)
}

// setDefaultBranch changes the setting only if it differs, since that needs admin access.
func (r *Remote) setDefaultBranch(ctx context.Context, repo wal.Repo, name string) error {
	described, err := r.Describe(ctx, string(repo))
	if err != nil || defaultBranchOf(described) == name {
		return err
	}
	if _, err := r.Configure(ctx, string(repo), defaultBranchChange(name)); err != nil {
		return fmt.Errorf("all refs are imported, but %s is not yet the default branch: %w", name, err)
	}
	return nil
}

// reserveDefaultBranch names the default branch of a repository that has no branch yet, or does not exist.
// Without admin access it does nothing, and [Remote.setDefaultBranch] reports that later.
func (r *Remote) reserveDefaultBranch(ctx context.Context, repo wal.Repo, name string) error {
	_, err := r.Configure(ctx, string(repo), defaultBranchChange(name))
	if isNotFound(err) {
		_, err = r.Create(ctx, api.NewRepo{Name: string(repo), Settings: &api.Settings{DefaultBranch: api.Shown(name), ExactDefaultBranch: charset.Exact(name)}})
	}
	if isTransient(err) {
		return err
	}
	return nil
}
