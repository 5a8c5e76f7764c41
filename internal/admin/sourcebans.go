package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// errUnknownBans stops a cut-over or an export that cannot learn all the bans which may concern its repository.
var errUnknownBans = errors.New("or give --skip-unknown-bans, and repeat any purges yourself")

// sourceBans is what one command has learnt of the bans of the cluster that it reads.
type sourceBans struct {
	mutex sync.Mutex
	// canPurge is nil until the cluster has been asked.
	canPurge *bool
	// objects is all that it has told. The slice is replaced, and never changed.
	objects []string
	// incomplete says why gather may have missed some.
	incomplete error
}

// mayExist reports whether the cluster's release can purge at all.
func (b *sourceBans) mayExist(ctx context.Context, r *Remote) (bool, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.canPurge == nil {
		type description struct {
			Paths map[string]any `json:"paths"`
		}
		described, err := client.Call[description](ctx, &r.Client, http.MethodGet, "openapi.json", nil, nil)
		if err != nil {
			return false, err
		}
		b.canPurge = new(described.Paths["/repos/{owner}/{name}/purge"] != nil)
	}
	return *b.canPurge, nil
}

// checkNoneUntold is for a server that tells no bans. One of format 1 or 2, whose repositories can leave in no other way, has none.
func (b *sourceBans) checkNoneUntold(ctx context.Context, r *Remote, repo wal.Repo) error {
	if may, err := b.mayExist(ctx, r); !may || err != nil {
		return err
	}
	return fmt.Errorf("the release of %s cannot tell what has been purged from %s; upgrade its servers, %w", r.Server, repo, errUnknownBans)
}

// gather reads the bans of every name that has been purged. A cluster forgets whose fork a deleted repository was, so any of them may concern its copy.
func (b *sourceBans) gather(ctx context.Context, r *Remote, grant *auth.Grant) error {
	if may, err := b.mayExist(ctx, r); !may || err != nil {
		return err
	}
	const unknown = "it has been deleted at the source, and may have what was purged from its parent there; delete it here, %s, %w"
	if !grant.Allows("*", auth.Read) || !grant.Shown().IsZero() {
		b.incomplete = fmt.Errorf(unknown, "use an --other-token that can read every repository", errUnknownBans)
		return nil
	}
	err := b.gatherListed(ctx, r)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Refusal().Status == http.StatusBadRequest {
		b.incomplete = fmt.Errorf(unknown, "upgrade the source's servers", errUnknownBans)
		return nil
	}
	return err
}

func (b *sourceBans) gatherListed(ctx context.Context, r *Remote) error {
	query := url.Values{"purged": {"true"}}
	for {
		page, err := client.Call[api.Repos](ctx, &r.Client, http.MethodGet, "repos", query, nil)
		if err != nil {
			return err
		}
		for _, listed := range page.Repos {
			name, _, err := r.name(ctx, listed.Name)
			if err != nil {
				return err
			}
			b.add(name.Banned)
		}
		if page.Next == "" {
			return nil
		}
		query.Set("after", page.Next)
	}
}

func (b *sourceBans) add(objects []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(objects) > 0 {
		b.objects = distinct(slices.Concat(b.objects, objects))
	}
}
