package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	public "kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// bansKey, in an export's configuration, has the objects that were banned, a few to a value.
const bansKey = "kedge.banned"

// name returns what outlasts a name's repositories. Told is false for a server with no such route, as those of formats 1 and 2 are.
func (r *Remote) name(ctx context.Context, repo wal.Repo) (_ api.Name, told bool, _ error) {
	name, err := client.Call[api.Name](ctx, &r.Client, http.MethodGet, "repos/"+string(repo)+"/name", nil, nil)
	if isNotFound(err) {
		return api.Name{}, !isNoRoute(err), nil
	}
	return name, true, err
}

func isNoRoute(err error) bool {
	return isNotFound(err) && strings.Contains(err.Error(), "no route for")
}

// notBanned returns those of some objects that a repository would still take.
func (r *Remote) notBanned(ctx context.Context, repo wal.Repo, objects []string) ([]string, error) {
	if len(objects) == 0 {
		return nil, nil
	}
	name, _, err := r.name(ctx, repo)
	return slices.DeleteFunc(slices.Clone(objects), func(id string) bool { return slices.Contains(name.Banned, id) }), err
}

// purge bans what the source has banned, and removes it, since the target may have copied it before then.
// It refuses while a ref reaches an object, so it follows the refs.
func (r *Remote) purge(ctx context.Context, repo wal.Repo, objects []string) error {
	if len(objects) == 0 {
		return nil
	}
	report, err := (*public.Client)(&r.Client).Purge(ctx, string(repo), public.Purge{Objects: objects}, func(string) {})
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Refusal().Code == "object_format" {
		// The bans are from when the source's name had the other hash, and bind its later repositories.
		report, err = (*public.Client)(&r.Client).Purge(ctx, string(repo), public.Purge{Objects: objects, AnyHash: true}, func(string) {})
	}
	if err == nil && !report.Complete() {
		return fmt.Errorf("the source's %s, but the purge here is incomplete", advisePurge(repo, objects, "are banned"))
	} else if err != nil {
		return fmt.Errorf("the source's %s: %w", advisePurge(repo, objects, "could not be purged here"), err)
	}
	return nil
}

// sourceName fails for a cut-over if the source may have bans that it does not tell.
func (k *kedgeTarget) sourceName(ctx context.Context) (api.Name, error) {
	name, told, err := k.from.kedge.name(ctx, k.Repo)
	k.bans.add(name.Banned)
	if !told && k.finishing && !k.isFinished() && !k.SkipUnknownBans {
		err = k.bans.checkNoneUntold(ctx, k.from.kedge, k.Repo)
	}
	return name, err
}

// checkServesNone is for a repository that is gone at the source. A purge of its kin there may have left no ban under its own name.
func (k *kedgeTarget) checkServesNone(ctx context.Context, banned []string) error {
	name, err := k.sourceName(ctx)
	if banned = distinct(slices.Concat(banned, name.Banned)); err != nil || len(banned) == 0 {
		return err
	}
	if err := k.dropCache(ctx); err != nil { // Git does not ask for an object that it has.
		return err
	}
	unlock, _, err := k.Mirror.cache.open(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	described, err := k.remote.Describe(ctx, string(k.Repo))
	h := *cmp.Or(described.ObjectFormat, new(git.SHA1))
	if err := cmp.Or(err, k.Mirror.cache.useHash(ctx, h)); err != nil {
		return err
	}
	var served []string
	for _, id := range banned {
		if _, ok := h.ParseID(id); !ok { // It is of a repository with the other hash.
			continue
		}
		if err := k.fetchOnce(ctx, strings.NewReader(id+"\n")); err == nil {
			served = append(served, id)
		} else if !errors.Is(err, errMoved) {
			return err
		}
	}
	if len(served) > 0 {
		return fmt.Errorf("it has been deleted at the source, whose %s; purge them or delete it", advisePurge(k.Repo, served, "are still served here"))
	}
	return nil
}

// carryBans repeats the whole purge once in each process, since a ban here does not show that its purge came to an end.
func (k *kedgeTarget) carryBans(ctx context.Context) error {
	name, err := k.sourceName(ctx)
	if err != nil || len(name.Banned) == 0 || k.purged == len(name.Banned) {
		return err
	}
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
	objects := strings.Fields(all)
	err = m.remote.purge(ctx, m.Repo, objects)
	// A writer can have begun no purge, and goes by the administrator's.
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Refusal().Status == http.StatusForbidden {
		if left, errLeft := m.remote.notBanned(ctx, m.Repo, objects); len(left) == 0 {
			err = errLeft
		}
	}
	if err != nil {
		return fmt.Errorf("the refs have arrived, but %w", err)
	}
	return nil
}

func advisePurge(repo wal.Repo, objects []string, state string) string {
	return fmt.Sprintf("%d purged objects %s (see kedge repo purge %s %s)", len(objects), state, repo, joinSome(objects))
}
