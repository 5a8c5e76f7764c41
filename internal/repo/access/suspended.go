package access

import (
	"context"

	"kedge.dev/kedge/internal/auth"
)

// A visit is a request's use of an owner's repository, which the owner's suspension ends.
type visit struct {
	gate *Gate
	// grant is a copy of the request's, if it has one, with the owner in it.
	grant auth.Grant
	// earlier is the same request's visit before this one.
	earlier *visit
}

// CheckOwner fails if a grant, which may be nil, is shut out by an owner's suspension. An administrator of everything is not.
func (g *Gate) CheckOwner(ctx context.Context, grant *auth.Grant, owner string) error {
	if !g.binds(grant) {
		return nil
	}
	return g.Suspended(ctx, owner)
}

func (g *Gate) binds(grant *auth.Grant) bool {
	return g.Suspended != nil && (grant == nil || !grant.Administers("*"))
}

// enter is for a request that may know of the repository. From then on its token names the owner, so
// whatever stops for a revocation, on this server or another, stops for a suspension too.
func (d *door) enter(ctx context.Context) error {
	if !d.gate.binds(d.token) {
		return nil
	}
	answer := AnswerOf(ctx)
	d.visit = visit{gate: d.gate}
	if d.token != nil {
		d.visit.grant = *d.token
		d.token = &d.visit.grant
	}
	d.visit.grant.Owner = d.Repo().Owner()
	for added := false; !added; {
		d.visit.earlier = answer.visits.Load()
		added = answer.visits.CompareAndSwap(d.visit.earlier, &d.visit)
	}
	return d.visit.check(ctx)
}

// check passes the zero visit.
func (v *visit) check(ctx context.Context) error {
	if v.gate == nil {
		return nil
	}
	return v.gate.Suspended(ctx, v.grant.Owner)
}
