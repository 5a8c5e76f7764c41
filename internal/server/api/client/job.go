package client

import (
	"context"
	"net/url"
	"strconv"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/repo/verify"
)

// GC repacks and collects a repository, and calls progress at each step. It stays in the queue until its turn comes.
func (c *Client) GC(ctx context.Context, repo string, o maintain.Options, progress func(string)) (maintain.Report, error) {
	query := url.Values{"dry_run": {strconv.FormatBool(o.DryRun)}}
	if o.BreakClones {
		query.Set("break_clones", "true")
	}
	return runJob[maintain.Report](ctx, c, "repos/"+repo+"/gc", query, progress)
}

// Verify checks a repository in the bucket.
func (c *Client) Verify(ctx context.Context, repo string, progress func(string)) (verify.Verification, error) {
	return runJob[verify.Verification](ctx, c, "repos/"+repo+"/verify", nil, progress)
}

// Sweep collects the idle repositories, visiting perSecond of them a second.
func (c *Client) Sweep(ctx context.Context, perSecond int, progress func(string)) (maintain.SweepReport, error) {
	return runJob[maintain.SweepReport](ctx, c, "sweep", url.Values{"rate": {strconv.Itoa(perSecond)}}, progress)
}

func runJob[Report any](ctx context.Context, c *Client, path string, query url.Values, progress func(string)) (Report, error) {
	return client.RunJob[Report](ctx, (*client.Client)(c), path, query, nil, progress)
}
