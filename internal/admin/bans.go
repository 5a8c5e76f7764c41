package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	public "kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// bansKey, in an export's configuration, has the objects that were banned, a few to a value.
const bansKey = "kedge.banned"

// name returns what outlasts a name's repositories. A server of an earlier release has no such route, and so seems to keep nothing.
func (r *Remote) name(ctx context.Context, repo wal.Repo) (api.Name, error) {
	name, err := client.Call[api.Name](ctx, &r.Client, http.MethodGet, "repos/"+string(repo)+"/name", nil, nil)
	if isNotFound(err) {
		return api.Name{}, nil
	}
	return name, err
}

// notBanned returns those of some objects that a repository would still take.
func (r *Remote) notBanned(ctx context.Context, repo wal.Repo, objects []string) ([]string, error) {
	if len(objects) == 0 {
		return nil, nil
	}
	name, err := r.name(ctx, repo)
	return slices.DeleteFunc(slices.Clone(objects), func(id string) bool { return slices.Contains(name.Banned, id) }), err
}

// purge bans what the source has banned, and removes it, since the target may have copied it before then.
// It refuses while a ref reaches an object, so it follows the refs.
func (r *Remote) purge(ctx context.Context, repo wal.Repo, objects []string) error {
	if len(objects) == 0 {
		return nil
	}
	report, err := (*public.Client)(&r.Client).Purge(ctx, string(repo), public.Purge{Objects: objects}, func(string) {})
	if err == nil && !report.Complete() {
		return fmt.Errorf("the source's %s, but the purge here is incomplete", advisePurge(repo, objects, "are banned"))
	} else if err != nil {
		return fmt.Errorf("the source's %s: %w", advisePurge(repo, objects, "could not be purged here"), err)
	}
	return nil
}

// carryBans purges what the target has not banned yet. A ban does not show that its purge came to an end,
// so when much depends on that, the whole purge is repeated.
func (k *kedgeTarget) carryBans(ctx context.Context, muchDepends bool) error {
	name, err := k.from.kedge.name(ctx, k.Repo)
	if err != nil || len(name.Banned) == 0 {
		return err
	}
	objects, err := k.remote.notBanned(ctx, k.Repo, name.Banned)
	if err != nil {
		return err
	}
	if inDoubt := k.purged < 0 || (muchDepends && k.purged != len(name.Banned)); len(objects) == 0 && !inDoubt {
		return nil
	}
	k.purged = -1
	switch err := k.remote.purge(ctx, k.Repo, name.Banned); {
	case err == nil:
		k.purged = len(name.Banned)
	case isTransient(err):
		return err
	default:
		k.unequal = append(k.unequal, err.Error())
	}
	return ctx.Err()
}

// carryBans is for the import of an export.
func (m *importer) carryBans(ctx context.Context) error {
	if first, err := m.source.setting(ctx, bansKey); err != nil || first == "" {
		return err
	}
	all, err := m.source.output(ctx, nil, "config", "--local", "--get-all", bansKey)
	if err != nil {
		return err
	}
	objects, err := m.remote.notBanned(ctx, m.Repo, strings.Fields(all))
	if err == nil {
		err = m.remote.purge(ctx, m.Repo, objects)
	}
	if err != nil {
		return fmt.Errorf("the refs have arrived, but %w", err)
	}
	return nil
}

func advisePurge(repo wal.Repo, objects []string, state string) string {
	return fmt.Sprintf("%d purged objects %s (see kedge repo purge %s %s)", len(objects), state, repo, joinSome(objects))
}
