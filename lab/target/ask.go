package target

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"kedge.dev/kedge/lab/wire"
)

// request sends a request that is not Git's, and fails unless it gets 200 or 201.
func (c *Cluster) request(ctx context.Context, method, url string, body io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+c.Token)
	req.Header.Set("Accept-Encoding", "identity") // compressing would add to the CPU being measured
	resp, err := cmp.Or(c.Web, http.DefaultClient).Do(req)
	if err != nil || resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusCreated {
		return resp, err
	}
	defer resp.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(resp.Body, maxLogBytes))
	return nil, fmt.Errorf("%s %s: %s: %s", method, req.URL.Path, resp.Status, message)
}

func (c *Cluster) answers(ctx context.Context, url string) bool { return c.Probe(ctx, url) == nil }

// Probe says why a URL does not answer 200, if it does not.
func (c *Cluster) Probe(ctx context.Context, url string) error {
	resp, err := c.request(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return err
}

// Fork asks a server to fork a repository.
func (c *Cluster) Fork(ctx context.Context, server int, parent, child string) error {
	body := strings.NewReader(fmt.Sprintf(`{"name": %q}`, child))
	resp, err := c.request(ctx, http.MethodPost, c.Servers[server].URL+"/api/v1/repos/"+parent+"/forks", body)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return err
}

// Alive reports whether a server answers its cheapest request.
func (c *Cluster) Alive(ctx context.Context, server int) bool {
	return c.answers(ctx, c.Servers[server].URL+"/healthz")
}

// Ready reports whether a load balancer would send a server requests.
func (c *Cluster) Ready(ctx context.Context, server int) bool {
	return c.answers(ctx, c.Servers[server].URL+"/readyz")
}

// StartTime returns when a server's process began, in Unix seconds.
func (c *Cluster) StartTime(ctx context.Context, server int) (float64, error) {
	samples, err := c.Scrape(ctx, server)
	return samples["process_start_time_seconds"], err
}

// Repack is kedge repo gc, of any build. It returns the server's report.
func (c *Cluster) Repack(ctx context.Context, repository string) (string, error) {
	resp, err := c.request(ctx, http.MethodPost, c.Servers[0].URL+"/api/v1/repos/"+repository+"/gc", nil)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	for lines := json.NewDecoder(resp.Body); ; {
		var line struct{ Report, Error json.RawMessage }
		switch err := lines.Decode(&line); {
		case err != nil:
			return "", fmt.Errorf("gc: %w", err)
		case line.Error != nil:
			return "", fmt.Errorf("gc: %s", line.Error)
		case line.Report != nil:
			return string(line.Report), nil
		}
	}
}

// ActiveToken narrows the cluster's token to a new one that carries the active view.
func (c *Cluster) ActiveToken(ctx context.Context) (string, error) {
	return c.mint(ctx, `{"view": "active", "access": "write"}`)
}

// ReadToken narrows the cluster's token to a new one that only reads, and may carry the active view.
func (c *Cluster) ReadToken(ctx context.Context, active bool) (string, error) {
	if active {
		return c.mint(ctx, `{"view": "active", "access": "read"}`)
	}
	return c.mint(ctx, `{"access": "read"}`)
}

// AgentToken narrows the cluster's token to a new one for an agent.
func (c *Cluster) AgentToken(ctx context.Context, agent string) (string, error) {
	return c.mint(ctx, fmt.Sprintf(`{"agent": %q, "access": "write"}`, agent))
}

func (c *Cluster) mint(ctx context.Context, scope string) (string, error) {
	resp, err := c.request(ctx, http.MethodPost, c.Servers[0].URL+"/api/v1/tokens", strings.NewReader(scope))
	if err != nil {
		return "", fmt.Errorf("mint a token: %w", err)
	}
	defer resp.Body.Close()
	var minted struct{ Token string }
	err = json.NewDecoder(resp.Body).Decode(&minted)
	return minted.Token, err
}

// Head returns the commit that a ref names, and its tree.
func (c *Cluster) Head(ctx context.Context, repository, ref string) (commit, tree wire.ID, err error) {
	resp, err := c.request(ctx, http.MethodGet, c.Servers[0].URL+"/api/v1/repos/"+repository+"/commits/"+ref, nil)
	if err != nil {
		return commit, tree, err
	}
	defer resp.Body.Close()
	var answer struct{ ID, Tree string }
	err = json.NewDecoder(resp.Body).Decode(&answer)
	commit, errCommit := wire.ParseID([]byte(answer.ID))
	tree, errTree := wire.ParseID([]byte(answer.Tree))
	return commit, tree, cmp.Or(err, errCommit, errTree)
}
