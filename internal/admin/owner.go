package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/api"
)

const (
	// These bound the repositories that are worked on at once.
	maxExportsAtOnce   = 8
	maxDeletionsAtOnce = 32
	// maxNamedFailures bounds those that the last error repeats.
	maxNamedFailures = 10
	// A webhook has maxDeliveryWait to take its last events. Meanwhile the server is asked after pauses that double.
	maxDeliveryWait    = 20 * time.Second
	firstDeliveryPause = 100 * time.Millisecond
	maxDeliveryPause   = 2 * time.Second
)

// ErrNotSuspended keeps a mistyped owner from being deleted, and a tenant from making repositories meanwhile.
var ErrNotSuspended = errors.New("the owner is not suspended, so nothing more is deleted; first run kedge owner suspend")

// persist repeats a call through a short outage.
func persist(ctx context.Context, progress func(string), call func(context.Context) error) error {
	return retry(ctx, progress, func() int { return 0 }, call)
}

func (r *Remote) reposOf(ctx context.Context, owner string, progress func(string)) (all []browse.Listed, _ error) {
	for after := ""; ; {
		var page api.Repos
		err := persist(ctx, progress, func(ctx context.Context) (err error) {
			page, err = r.Repos(ctx, owner+"/", after)
			return err
		})
		all, after = append(all, page.Repos...), page.Next
		if err != nil || after == "" {
			return all, err
		}
		progress(fmt.Sprintf("Listed %d repositories", len(all)))
	}
}

// eachRepo shows what the work says of each repository. One that fails keeps no other from its turn, unless all would fail.
func eachRepo(ctx context.Context, repos []browse.Listed, atOnce int, progress func(string), work func(context.Context, browse.Listed) (string, error)) error {
	var (
		mu           sync.Mutex
		done, failed int
		failures     []error
	)
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, repo := range repos {
		if working.Err() != nil {
			break
		}
		group.Go(func() error {
			said, err := work(working, repo)
			if err != nil && (working.Err() != nil || failsAll(err)) {
				return fmt.Errorf("%s: %w", repo.Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			done++
			if err != nil {
				said = "failed: " + err.Error()
				failed++
				if failed <= maxNamedFailures {
					failures = append(failures, fmt.Errorf("%s: %w", repo.Name, err))
				}
			}
			progress(fmt.Sprintf("%d of %d: %s %s", done, len(repos), repo.Name, said))
			return nil
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil || failed == 0 {
		return err
	}
	return fmt.Errorf("%d of %d repositories failed; run this again to go on with those\n%w", failed, len(repos), errors.Join(failures...))
}

// failsAll is false of an answer that is cut short, which is how a server says that one repository is damaged.
func failsAll(err error) bool {
	refusal, refused := errors.AsType[*api.Error](err)
	isShutOut := refused && refusal.Refusal().Status == http.StatusUnauthorized
	return isShutOut || errors.Is(err, ErrNotSuspended) || (isTransient(err) && !BrokeOff(err))
}

// DeletedOwner counts what one run has deleted.
type DeletedOwner struct {
	Owner        string `json:"owner"`
	Repositories int    `json:"repositories"`
	Hooks        int    `json:"hooks"`
	// HooksKept has the ids of the webhooks that still have events to be delivered.
	HooksKept []string `json:"hooks_kept,omitempty"`
}

// DeleteOwner deletes a suspended owner's repositories, and then the webhooks that would tell of a later tenant's.
// The bucket has all its state, so a run that was cut short is simply repeated.
func (r *Remote) DeleteOwner(ctx context.Context, owner string, progress func(string)) (DeletedOwner, error) {
	r = r.patient()
	done := DeletedOwner{Owner: owner}
	requireSuspended := func(ctx context.Context) error {
		described, err := (*client.Client)(&r.Client).Owner(ctx, owner)
		if err == nil && !described.Suspended {
			return ErrNotSuspended
		}
		return err
	}
	if err := persist(ctx, progress, requireSuspended); err != nil {
		return done, err
	}
	// Only a listing shows that none is left. A creation may have been on its way.
	for {
		repos, err := r.reposOf(ctx, owner, progress)
		if err != nil {
			return done, err
		} else if len(repos) == 0 {
			break
		}
		err = eachRepo(ctx, repos, maxDeletionsAtOnce, progress, func(ctx context.Context, repo browse.Listed) (string, error) {
			return "is deleted", persist(ctx, progress, func(ctx context.Context) error {
				if err := requireSuspended(ctx); err != nil {
					return err
				}
				if _, err := r.Delete(ctx, string(repo.Name)); !isNotFound(err) || repo.Unreadable {
					return err
				}
				return nil
			})
		})
		if err != nil {
			return done, err
		}
		done.Repositories += len(repos)
	}
	checked := map[string]string{}
	err := persist(ctx, progress, func(ctx context.Context) error { return r.deleteSharedHooks(ctx, &done, checked, progress) })
	return done, err
}

// deleteOnceDelivered deletes a shared hook once it has had its last events. It returns false if that takes too long.
// Checked has, for each hook, the name up to which it is known to have had them.
func (r *Remote) deleteOnceDelivered(ctx context.Context, id string, checked map[string]string, progress func(string)) (bool, error) {
	said, deadline := "", time.Now().Add(maxDeliveryWait)
	for pause := firstDeliveryPause; ; pause = min(2*pause, maxDeliveryPause) {
		query := url.Values{"if_delivered": {"true"}}
		if checked[id] != "" {
			query.Set("after", checked[id])
		}
		_, err := client.Call[api.SharedHook](ctx, (*client.Client)(&r.Client), http.MethodDelete, "hooks/"+id, query, nil)
		refusal, refused := errors.AsType[*api.Error](err)
		switch {
		case !refused || refusal.Refusal().Status != http.StatusConflict:
			return err == nil, err
		case refusal.Refusal().Next != "":
			checked[id] = refusal.Refusal().Next
			deadline, pause = time.Now().Add(maxDeliveryWait), firstDeliveryPause
			progress("The webhook " + id + " has had its events up to " + checked[id])
			continue
		case time.Now().After(deadline):
			return false, nil
		case said == "":
			said = refusal.Refusal().Message
			progress("Waiting for the webhook " + id + ", since " + said)
		}
		if !clock.Sleep(ctx, pause) {
			return false, ctx.Err()
		}
	}
}

func (r *Remote) deleteSharedHooks(ctx context.Context, done *DeletedOwner, checked map[string]string, progress func(string)) error {
	k := (*client.Client)(&r.Client)
	listed, err := client.Call[api.SharedHooks](ctx, k, http.MethodGet, "hooks", nil, nil)
	done.HooksKept = nil
	for _, hook := range listed.Hooks {
		if hook.Repos != done.Owner+"/*" {
			continue
		}
		if deleted, err := r.deleteOnceDelivered(ctx, hook.ID, checked, progress); err != nil {
			return err
		} else if !deleted {
			done.HooksKept = append(done.HooksKept, hook.ID)
			continue
		}
		done.Hooks++
		progress("The webhook " + hook.ID + " is deleted")
	}
	return err
}

// requireAllOf fails unless the token sees all of an owner's repositories and refs. A listing would silently leave the rest out.
func (r *Remote) requireAllOf(ctx context.Context, owner string, progress func(string)) error {
	return persist(ctx, progress, func(ctx context.Context) error {
		described, err := (*client.Client)(&r.Client).Owner(ctx, owner)
		if err == nil && !described.Suspended {
			progress("Warning: the owner is not suspended, so its repositories may change after they are exported")
		}
		return err
	})
}
