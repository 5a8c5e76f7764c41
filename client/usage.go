package client

import (
	"context"
	"iter"
	"net/url"
	"path"
)

// Usage is the bytes that a repository or an owner stores. See docs/limits.md.
type Usage struct {
	Name string `json:"name"`
	// Bytes includes LFSBytes.
	Bytes    int64 `json:"bytes"`
	LFSBytes int64 `json:"lfs_bytes"`
}

// Usage yields that of one repository, or of each that matches a prefix and a star. Empty means all that the token covers. An error ends it.
func (c *Client) Usage(ctx context.Context, repos string) iter.Seq2[Usage, error] {
	query := url.Values{"limit": {"10000"}}
	if repos != "" {
		query.Set("repos", repos)
	}
	return pages[Usage](ctx, c, "usage", "usage", query)
}

// UsageByOwner adds up [Client.Usage] for each owner. The server could, but a very large owner would take it minutes in one request.
func (c *Client) UsageByOwner(ctx context.Context, repos string) iter.Seq2[Usage, error] {
	return func(yield func(Usage, error) bool) {
		var sum Usage
		for repo, err := range c.Usage(ctx, repos) {
			if err != nil {
				yield(Usage{}, err)
				return
			}
			if owner := path.Dir(repo.Name); owner != sum.Name {
				if sum.Name != "" && !yield(sum, nil) {
					return
				}
				sum = Usage{Name: owner}
			}
			sum.Bytes += repo.Bytes
			sum.LFSBytes += repo.LFSBytes
		}
		if sum.Name != "" {
			yield(sum, nil)
		}
	}
}
