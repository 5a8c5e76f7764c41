package target

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// request sends a request that is not Git's, and fails unless it gets 200.
func (c *Cluster) request(ctx context.Context, method, url string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+c.Token)
	req.Header.Set("Accept-Encoding", "identity") // compressing would add to the CPU being measured
	resp, err := cmp.Or(c.web, http.DefaultClient).Do(req)
	if err != nil || resp.StatusCode == http.StatusOK {
		return resp, err
	}
	defer resp.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(resp.Body, maxLogBytes))
	return nil, fmt.Errorf("%s %s: %s: %s", method, req.URL.Path, resp.Status, message)
}

func (c *Cluster) answers(ctx context.Context, url string) bool {
	resp, err := c.request(ctx, http.MethodGet, url)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return err == nil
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
	resp, err := c.request(ctx, http.MethodPost, c.Servers[0].URL+"/api/v1/repos/"+repository+"/gc")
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
