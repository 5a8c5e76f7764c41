package access

import (
	"context"
	"errors"
	"sync"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
)

// A visit is a request's use of an owner's names. The suspension of any owner that a request
// has visited ends all of it: its snapshots, its entries, its long work and its answer.
type visit struct {
	gate  *Gate
	owner string
	// earlier is the same request's visit before this one.
	earlier *visit
}

// Visit must precede a request's use of any name of an owner's. [Gate.Authorize] calls it. It fails if the
// owner's suspension shuts the grant out, which may be nil. An administrator of everything is never shut out.
func (g *Gate) Visit(ctx context.Context, grant *auth.Grant, owner string) error {
	if !g.binds(grant) {
		return nil
	}
	// A request may go on without an owner that has refused it, so that is no visit.
	if err := g.Suspended(ctx, owner); err != nil {
		return err
	}
	answer, v := AnswerOf(ctx), &visit{gate: g, owner: owner}
	for added := false; !added; {
		v.earlier = answer.visits.Load()
		added = answer.visits.CompareAndSwap(v.earlier, v)
	}
	return g.Suspended(ctx, owner) // A suspension that came between the two has not waited for this request.
}

func (g *Gate) binds(grant *auth.Grant) bool {
	return g.Suspended != nil && (grant == nil || !grant.Administers("*"))
}

// Visitor is [Gate.Visit] for work that finds names as it goes, and leaves alone those that it may not touch. Its answer for
// an owner never changes. Doubt returns an error if it has had to say no without knowing. Both may be called concurrently.
func (g *Gate) Visitor(ctx context.Context, grant *auth.Grant) (mayTouch func(wal.Repo) bool, doubt func() error) {
	var (
		mu      sync.Mutex
		answers = map[string]bool{}
		failure error
	)
	mayTouch = func(repo wal.Repo) bool {
		mu.Lock()
		defer mu.Unlock()
		may, known := answers[repo.Owner()]
		if !known {
			err := g.Visit(ctx, grant, repo.Owner())
			if _, denied := errors.AsType[*Denial](err); err != nil && !denied {
				failure = err
			}
			may = err == nil
			answers[repo.Owner()] = may
		}
		return may
	}
	return mayTouch, func() error {
		mu.Lock()
		defer mu.Unlock()
		return failure
	}
}

// checkVisits passes a nil Answer.
func (a *Answer) checkVisits(ctx context.Context) error {
	if a == nil {
		return nil
	}
	for v := a.visits.Load(); v != nil; v = v.earlier {
		if err := v.gate.Suspended(ctx, v.owner); err != nil {
			return err
		}
	}
	return nil
}

// enter is for a request that may know of the repository.
func (d *door) enter(ctx context.Context, r Request) error {
	d.answer = AnswerOf(ctx)
	err := d.gate.Visit(ctx, d.token, d.Repo().Owner())
	if denial, denied := errors.AsType[*Denial](err); denied && d.token == nil && !r.Unprompted {
		return &Denial{Cause: Unauthenticated, Reason: denial.Reason} // It may be an administrator, whose Git has yet to send the token.
	}
	return err
}

// GrantToSend returns the caller's grant for another server, which is to act for the request. It names the owners that the request has visited.
func (c *Caller) GrantToSend() *auth.Grant {
	if !c.door.gate.binds(c.Grant) {
		return c.Grant
	}
	sent := *c.Grant
	sent.Owner = c.Repo().Owner()
	for v := c.door.answer.visits.Load(); v != nil; v = v.earlier {
		if v.owner != sent.Owner {
			sent.OtherOwners = append(sent.OtherOwners, v.owner)
		}
	}
	return &sent
}
