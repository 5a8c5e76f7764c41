package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// Restored says how a ref was put back. Old and New are equal if there was no need.
type Restored struct {
	Ref string `json:"ref"`
	Old git.ID `json:"old"`
	New git.ID `json:"new"`
	// From is the position at which the ref had its restored value.
	From wal.Position `json:"from"`
}

// Restore gives a ref the value that it had at a position, or if that is zero,
// just before it was last force-pushed or deleted. It does so by a new push, to
// which protections apply, and which fails if the ref moves meanwhile.
func (r *Remote) Restore(ctx context.Context, repo wal.Repo, ref string, at wal.Position) (done Restored, err error) {
	done = Restored{Ref: git.FullRefName(ref), From: at}
	if err := git.CheckRefName(done.Ref); err != nil {
		return done, err
	}
	if done.Old, err = r.valueAt(ctx, repo, done.Ref, 0); err != nil {
		return done, err
	}
	if at == 0 {
		done.New, done.From, err = r.lastLost(ctx, repo, done.Ref)
	} else if done.New, err = r.valueAt(ctx, repo, done.Ref, at); err == nil && done.New.IsZero() {
		err = fmt.Errorf("%s did not exist at position %d; see: kedge log %s --ref %[1]s", done.Ref, at, repo)
	}
	if err != nil || done.New == done.Old {
		return done, err
	}
	options, err := r.aliasOptions(ctx, repo, done)
	if err != nil {
		return done, err
	}
	if err = r.push(ctx, repo, []wal.Update{{Name: done.Ref, Old: done.Old, New: done.New}}, options, emptyPack()); err == nil {
		return done, nil
	}
	if errors.Is(err, errRefused) {
		path := "repos/" + string(repo) + "/commits/" + done.Ref
		_, err := client.Call[struct{}](ctx, &r.Client, http.MethodGet, path, client.At(done.From, url.Values{}), nil)
		if gone, ok := errors.AsType[*api.Error](err); ok && gone.Status == http.StatusGone {
			return done, err // It has been purged, or has just expired.
		}
	}
	// With no position, a second run would take this push for the one to undo.
	advice := fmt.Sprintf("see: kedge log %s --ref %s; try again only with --at=%d", repo, done.Ref, done.From)
	if _, refused := errors.AsType[*api.Error](err); refused || errors.Is(err, errRefused) {
		// A refusal speaks only of the copy that got it.
		return done, fmt.Errorf("%w; but if a proxy sent the push twice, the other copy may have made the change; %s", err, advice)
	}
	return done, fmt.Errorf("the restore may or may not have been made, and %w; %s (%w)", ErrDoNotRepeat, advice, err)
}

// valueAt returns the zero ID if the repository has no such ref.
func (r *Remote) valueAt(ctx context.Context, repo wal.Repo, ref string, at wal.Position) (git.ID, error) {
	// A ref sorts before all others that start with its name.
	page, err := r.Refs(ctx, string(repo), client.At(at, url.Values{"prefix": {ref}, "limit": {"1"}}))
	if err != nil || len(page.Refs) == 0 || page.Refs[0].Name != api.Shown(ref) {
		return git.ID{}, err
	}
	return page.Refs[0].ID, nil
}

// lastLost returns the value that the latest force-push or deletion took from a ref.
func (r *Remote) lastLost(ctx context.Context, repo wal.Repo, ref string) (git.ID, wal.Position, error) {
	for event, err := range r.newestFirst(ctx, repo, ref, pageEvents/10) {
		if err != nil {
			return git.ID{}, 0, err
		}
		for _, u := range event.Updates {
			if deleted := u.New.IsZero() && !u.Old.IsZero(); u.Forced || deleted {
				return u.Old, event.Position - 1, nil
			}
		}
	}
	return git.ID{}, 0, fmt.Errorf("%s was neither force-pushed nor deleted within the retention window; "+
		"to choose a position for --at, see: kedge log %s --ref %[1]s", ref, repo)
}
