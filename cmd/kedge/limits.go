package main

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

type limitsCommand struct {
	Account limit.Account `arg:"" optional:"" help:"One of owner:NAME, subject:NAME and token:ID. The defaults are owner:* and subject:*."`
	Changes []string      `arg:"" optional:"" name:"limit=value" help:"A limit is requests, bytes, repositories or refs. The value default takes it away."`
	remoteFlags
}

func (*limitsCommand) Help() string {
	return `Requests are limited by the second, on each server. An owner is limited in the bytes and repositories that it has, and in the refs of each repository. A subject or token is limited in what it adds in a day, together with the tokens that were narrowed from it. Examples:

    kedge limits
    kedge limits owner:acme bytes=500GB repositories=10000
    kedge limits 'subject:*' requests=200 refs=default

A client that uses eight servers gets eight times the rate of requests. Readers of a public repository who have no other access share a separate allowance.

Bytes are those of pushes, API commits, restores and LFS objects. A deleted repository counts for as long as it can be undeleted, and undeleting may go on to twice the limit of repositories. A fork counts as a repository, and its shared files count only once its parent no longer needs them. A day begins at midnight UTC, and what a token deletes is taken off what it has added that day.

Servers share these counts in the background, so a flood can exceed a limit by two seconds' worth, plus 0.1% for each server. An owner is recounted when its limits are set or reached, so the first push after a collection may still be refused. Some thousands of accounts can have limits of their own.`
}

func (c *limitsCommand) Run(ctx context.Context) error {
	c.onlyReads = len(c.Changes) == 0
	change := api.LimitChange{Account: c.Account, Limits: map[limit.Resource]*int64{}}
	for _, text := range c.Changes {
		name, value, _ := strings.Cut(text, "=")
		change.Limits[limit.Resource(name)] = nil
		if value != "default" {
			var n byteSize
			if n.UnmarshalText([]byte(value)) != nil {
				return fmt.Errorf("%q is not like refs=1000, bytes=5GB or refs=default", text)
			}
			change.Limits[limit.Resource(name)] = new(int64(n))
		}
	}
	return c.with(ctx, func(r *admin.Remote) (err error) {
		var limits api.Limits
		if len(c.Changes) == 0 {
			limits, err = client.Call[api.Limits](ctx, &r.Client, http.MethodGet, "limits", nil, nil)
		} else {
			limits, err = client.CallSince[api.Limits](ctx, &r.Client, http.MethodPatch, "limits", change)
		}
		if err != nil {
			return err
		}
		maps.DeleteFunc(limits.Accounts, func(a limit.Account, _ limit.Row) bool {
			return c.Account != "" && a != c.Account && !strings.HasSuffix(string(a), ":*")
		})
		return c.print(limits, "%s", describeLimits(limits.Accounts))
	})
}

func describeLimits(table limit.Table) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	fmt.Fprint(w, "ACCOUNT\tREQUESTS\tBYTES\tREPOSITORIES\tREFS")
	for _, account := range slices.Sorted(maps.Keys(table)) {
		fmt.Fprintf(w, "\n%s", account)
		for _, r := range limit.Resources {
			format, cell := humanize.Comma, "default"
			if r == limit.Bytes {
				format = func(n int64) string { return byteSize(n).String() }
			}
			if n, ok := table[account].Limits[r]; ok {
				cell = format(n)
			}
			if n, ok := table[account].Used[r]; ok {
				cell = format(n) + " of " + cell
			}
			fmt.Fprintf(w, "\t%s", cell)
		}
	}
	_ = w.Flush() // A builder cannot fail.
	return text.String()
}
