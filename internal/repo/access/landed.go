package access

import (
	"context"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/replica"
)

// LandedAs is [land.Lander.LandedAs], for a snapshot that the caller has read.
func (c *Caller) LandedAs(ctx context.Context, s *replica.Snapshot, objects *pack.Set, branch string, source git.ID) (git.ID, error) {
	return c.door.gate.Lander.LandedAs(ctx, s, objects, branch, source)
}

// TryFrom is [land.Lander.TryFrom], likewise.
func (c *Caller) TryFrom(ctx context.Context, s *replica.Snapshot, from *pack.Set, branch string, source git.ID) error {
	return c.door.gate.Lander.TryFrom(ctx, &c.door, s, from, c.Actor(), branch, source)
}
