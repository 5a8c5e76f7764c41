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

// CheckDelivered fails with an [Undelivered] unless a shared hook has been given every event that was logged before the call,
// in the next limit repositories after a name. If more follow, it returns the name after which to go on.
func CheckDelivered(ctx context.Context, b bucket.Bucket, replicas *propose.Set, repos, id, after string, limit int) (next string, _ error) {
	indexes, err := b.List(ctx, wal.IndexPrefix+strings.TrimSuffix(repos, "*"), wal.IndexPrefix+after, limit+1)
	if err != nil {
		return "", err
	} else if len(indexes) > limit {
		indexes, next = indexes[:limit], strings.TrimPrefix(indexes[limit-1].Key, wal.IndexPrefix)
	}
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(patrolChecks)
	for _, index := range indexes {
		if repo, err := wal.ParseRepo(strings.TrimPrefix(index.Key, wal.IndexPrefix)); err == nil && !repo.Reserved() {
			checks.Go(func() error { return checkDelivered(checking, replicas, repo, id) })
		}
	}
	return next, checks.Wait()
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
