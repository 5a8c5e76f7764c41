package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/revocation"
)

// carrySuspension suspends a repository's owner here if it is suspended in another Kedge. It comes before anything is copied.
// It ends no suspension, since one may have been made here. An owner that has moved is left alone: an operator suspends it there to delete it.
func (r *Remote) carrySuspension(ctx context.Context, from *Remote, repo wal.Repo, hasMoved func(context.Context) (bool, error), progress func(string)) error {
	owner, here := repo.Owner(), (*client.Client)(&r.Client)
	return persist(ctx, progress, func(ctx context.Context) error {
		switch isSuspended, err := from.hasSuspended(ctx, repo); {
		case err != nil:
			return fmt.Errorf("ask %s whether %s is suspended: %w", from.Server, owner, err)
		case !isSuspended:
			return nil
		}
		if now, err := here.Owner(ctx, owner); err == nil && now.Suspended {
			return nil
		}
		if moved, err := hasMoved(ctx); moved || err != nil {
			return err
		}
		done, err := here.SetSuspended(ctx, owner, true)
		if err != nil {
			return fmt.Errorf("%s is suspended at %s, so nothing of it is copied until it is suspended here too: %w", owner, from.Server, err)
		}
		progress(fmt.Sprintf("Suspending %s, since it is suspended at %s; only kedge owner resume ends that", owner, from.Server))
		if done.Unheard > 0 {
			clock.Sleep(ctx, revocation.MaxAge)
		}
		return ctx.Err()
	})
}

// hasEndedMirror reports whether a name here has had a mirror, and has no active one. Force copies a deleted one again.
func (r *Remote) hasEndedMirror(ctx context.Context, repo wal.Repo, force bool) (bool, error) {
	described, err := r.Describe(ctx, string(repo))
	if err != nil && !isNotFound(err) {
		return false, err
	}
	if m := described.Settings.Mirror; m != nil {
		return m.State == wal.MirrorFinished, nil
	}
	name, _, err := r.name(ctx, repo)
	return len(name.EndedMirrors) > 0 && !force, err
}

// hasSuspended reports whether a repository's owner is suspended. A token that may not ask is told so when it reads the repository.
func (r *Remote) hasSuspended(ctx context.Context, repo wal.Repo) (bool, error) {
	isForbidden := func(err error) (message string, _ bool) {
		refusal, ok := errors.AsType[*api.Error](err)
		if !ok || refusal.Refusal().Status != http.StatusForbidden {
			return "", false
		}
		return refusal.Refusal().Message, true
	}
	owner, err := (*client.Client)(&r.Client).Owner(ctx, repo.Owner())
	if _, forbidden := isForbidden(err); forbidden {
		_, err = r.Describe(ctx, string(repo))
		if message, forbidden := isForbidden(err); forbidden || !isTransient(err) {
			return message == revocation.SuspensionOf(repo.Owner()).Reason, nil // The pass reports any other failure.
		}
	}
	if isNotFound(err) { // Format 8 has no such route, and no suspensions.
		return false, nil
	}
	return owner.Suspended, err
}
