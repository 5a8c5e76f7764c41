package land

import (
	"context"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// TryFrom returns the [*Refusal] that a merge from another repository would get for what it must bring: that may
// be too much, or point to LFS objects that the target lacks. It is for a reader, and stores nothing.
func (l *Lander) TryFrom(ctx context.Context, t push.Target, s *replica.Snapshot, from *pack.Set, reader, branch string, source git.ID) error {
	defer releaseTrial(ctx)
	r := Request{Change: Change{Branch: branch, Strategy: Merge, Source: source}, From: from, DryRun: true, Grant: &auth.Grant{Subject: reader}}
	if err := l.complete(&r); err != nil {
		return err
	}
	k, err := l.newStack(ctx, s, branch)
	if err == nil {
		err = k.add(&order{Change: r.Change, from: from})
	}
	if err != nil {
		return err
	}
	return k.requireLFS(ctx, t, r)
}
