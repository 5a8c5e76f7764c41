package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
	"kedge.dev/kedge/internal/server/revocation"
)

type hookCommand struct {
	Add    addHookCommand    `cmd:"" help:"Send later events to a URL, and print the secret that signs them."`
	List   listHooksCommand  `cmd:"" help:"List webhooks."`
	Delete deleteHookCommand `cmd:"" help:"Delete a webhook."`
}

type hookFlags struct {
	Repos string `arg:"" help:"OWNER/NAME, or 'OWNER/*' for all of an owner's repositories, or '*' for the cluster's."`
	remoteFlags
}

// onHooks calls fn with the API's path for the hooks, and whether they are shared ones.
func (f *hookFlags) onHooks(ctx context.Context, fn func(c *client.Client, path string, shared bool) error) error {
	path, shared := "hooks", strings.HasSuffix(f.Repos, "*")
	if !shared {
		repo, err := wal.ParseRepo(f.Repos)
		if err != nil {
			return err
		}
		path = "repos/" + string(repo) + "/hooks"
	}
	return f.with(ctx, func(r *admin.Remote) error { return fn(&r.Client, path, shared) })
}

type addHookCommand struct {
	hookFlags
	URL string `arg:"" name:"url" help:"Where to post the events."`
	Ref string `placeholder:"PATTERN" help:"Only pushes to this ref, or to those with a prefix and a star."`
}

func (c *addHookCommand) Run(ctx context.Context) error {
	return c.onHooks(ctx, func(k *client.Client, path string, shared bool) error {
		hook := api.NewHook{URL: c.URL, Ref: c.Ref}
		request := any(hook)
		if shared {
			request = api.NewSharedHook{Repos: c.Repos, NewHook: hook}
		}
		made, err := client.CallSince[api.SharedHook](ctx, k, http.MethodPost, path, request)
		if err != nil {
			return err
		}
		made.Repos = c.Repos
		sayUnheard(made.Unheard, "may leave it out of the changes that they take") // A server of format 9 does not wait for them.
		return c.print(made, "Added hook %s, whose secret is %s", made.ID, made.Secret)
	})
}

// sayUnheard is no failure, since a script that added the hook again would have two.
func sayUnheard(servers int, effect string) {
	if servers > 0 {
		progress(fmt.Sprintf("Not confirmed by %d of the servers, which for up to %v %s.", servers, revocation.MaxAge, effect))
	}
}

type listHooksCommand struct{ hookFlags }

func (c *listHooksCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	return c.onHooks(ctx, func(k *client.Client, path string, shared bool) error {
		listed, err := client.Call[struct{ Hooks []map[string]any }](ctx, k, http.MethodGet, path, nil, nil)
		outside := func(h map[string]any) bool { return shared && !wal.Matches(c.Repos, fmt.Sprint(h["repos"])) }
		for _, h := range slices.DeleteFunc(listed.Hooks, outside) {
			if !shared {
				h["repos"] = c.Repos
			}
			if err := c.print(h, "%s %s %s", h["id"], h["repos"], h["url"]); err != nil {
				return err
			}
			if problem, ok := h["problem"]; ok {
				progress(fmt.Sprintf("Hook %s: %s.", h["id"], problem))
			}
		}
		return err
	})
}

type deleteHookCommand struct {
	hookFlags
	ID string `arg:"" name:"id" help:"As kedge hook list shows it."`
}

func (c *deleteHookCommand) Run(ctx context.Context) error {
	return c.onHooks(ctx, func(k *client.Client, path string, _ bool) error {
		answer, err := client.Call[map[string]any](ctx, k, http.MethodDelete, path+"/"+url.PathEscape(c.ID), nil, nil)
		if err != nil {
			return err
		}
		unheard, _ := answer["unheard"].(float64)
		sayUnheard(int(unheard), "may still post to it")
		return c.print(answer, "Deleted hook %s", c.ID)
	})
}
