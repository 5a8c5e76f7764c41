// Package access decides whether an HTTP request may use a repository. Every
// route that clients can reach asks it, and none of its answers to someone
// without access depends on whether the repository exists. Start at [Gate.Authorize],
// which returns the [Caller] that handlers work with.
package access

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A Denial is a refusal of access, with its HTTP status.
type Denial struct {
	Status int
	Reason string
}

func (d *Denial) Error() string { return d.Reason }

// ErrNotFound is for a caller who may know that the repository does not exist.
var ErrNotFound = &Denial{http.StatusNotFound, "repository not found"}

// A Gate admits callers.
type Gate struct {
	Keys     *auth.Keys
	Replicas *replica.Set
	// Revoked fails for a token that is revoked, or may be. It may be nil.
	Revoked func(context.Context, *auth.Grant) error
	// Disk bounds the temporary files of all callers. It may be nil.
	Disk *scratch.Budget
}

// Identify returns the grant of the request's token.
func (g *Gate) Identify(r *http.Request) (*auth.Grant, error) {
	grant, err := g.Keys.Verify(auth.FromRequest(r))
	if errors.Is(err, auth.ErrNoToken) {
		return nil, &Denial{http.StatusUnauthorized, "a token is needed: give it as the password, or as a bearer token"}
	} else if err != nil {
		return nil, &Denial{http.StatusUnauthorized, err.Error()}
	}
	if g.Revoked != nil {
		if err := g.Revoked(r.Context(), grant); err != nil {
			return nil, err
		}
	}
	return grant, nil
}

// Authorize returns the caller of a request, who must be closed, or a [*Denial].
func (g *Gate) Authorize(r *http.Request, repo wal.Repo, need auth.Access) (*Caller, error) {
	if repo.Reserved() {
		return nil, &Denial{http.StatusForbidden, "the owner " + wal.ReservedOwner + " is reserved"}
	}
	grant, denial := g.Identify(r)
	if denial == nil {
		if grant.Allows(string(repo), need) {
			return &Caller{replica: g.Replicas.Open(repo), disk: g.Disk, Grant: grant}, nil
		}
		denial = &Denial{http.StatusForbidden, fmt.Sprintf("the token does not give %s access to %s", need, repo)}
	}
	badToken := grant == nil && auth.FromRequest(r) != ""
	if need != auth.Read || badToken {
		return nil, denial
	}
	caller := &Caller{replica: g.Replicas.Open(repo), disk: g.Disk, denial: denial}
	if err := caller.checkPublic(r.Context()); err != nil {
		caller.Close()
		return nil, err
	}
	return caller, nil
}

// Reauthorize fails if a request that is still being answered could no longer read the
// repository, as when its token has expired or been revoked.
func (g *Gate) Reauthorize(r *http.Request, repo wal.Repo) error {
	caller, err := g.Authorize(r, repo, auth.Read)
	if err == nil {
		caller.Close()
	}
	return err
}

// checkPublic may still deny for [replica.RecentAge] after a repository is made public.
// Every Git fetch starts with a request that has no token, and a fresh read of the
// index to refuse it would add a read to each fetch. Success only admits the caller:
// [Caller.Read] checks again, against the snapshot that is served.
//
// An outage is reported as such, since after a denial Git would send its token and wait
// as long again. Any other failure becomes a denial, since it would show that the
// repository exists.
func (c *Caller) checkPublic(ctx context.Context) error {
	head, err := c.replica.RecentHead(ctx)
	if errors.Is(err, replica.ErrUnconfirmed) {
		return err
	}
	if err != nil || !head.Index.MaybePublic {
		return c.denial
	}
	snapshot, err := c.replica.Recent(ctx)
	if err != nil {
		return c.denial
	}
	defer snapshot.Release()
	return c.check(snapshot)
}
