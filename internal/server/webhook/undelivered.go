package webhook

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
)

// Undelivered names a repository, deleted or not, that has events left for a shared hook.
type Undelivered wal.Repo

func (u Undelivered) Error() string { return "the hook has yet to be given events of " + string(u) }

// CheckDelivered fails with an [Undelivered] unless a shared hook has been given every event that was logged before the call.
func CheckDelivered(ctx context.Context, b bucket.Bucket, replicas *propose.Set, repos, id string) error {
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(patrolChecks)
	for index, err := range bucket.Objects(checking, b, wal.IndexPrefix+strings.TrimSuffix(repos, "*"), "") {
		checks.Go(func() error {
			if err != nil {
				return err
			}
			repo, err := wal.ParseRepo(strings.TrimPrefix(index.Key, wal.IndexPrefix))
			if err != nil || repo.Reserved() {
				return nil
			}
			return checkDelivered(checking, replicas, repo, id)
		})
		if err != nil || checking.Err() != nil {
			break
		}
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func checkDelivered(ctx context.Context, replicas *propose.Set, repo wal.Repo, id string) error {
	c := replicas.Open(repo)
	defer c.Close()
	s, err := c.Confirm(ctx)
	if err != nil {
		return err
	}
	defer s.Release()
	if slices.ContainsFunc(s.Behind(), func(h wal.Hook) bool { return h.Shared == id }) {
		return Undelivered(repo)
	}
	return nil
}
