package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// expiryBatch bounds the branches that one push deletes.
	expiryBatch = 1000
	// maxExpirySeconds, which is over a century, fits in a duration.
	maxExpirySeconds = 1 << 32
)

// expire gives up what has had its time, other than objects.
func (c collector) expire(ctx context.Context) error {
	return errors.Join(c.Step(ctx, jobs.TaskExpire, c.endLifetime), c.expireBranches(ctx), c.Step(ctx, jobs.TaskExpire, c.forgetDeleted),
		c.endPartingHooks(ctx), c.Forks.Guard(ctx, c.Repo), c.LogEntry(ctx, jobs.TaskExpire, c.revokeAbandoned))
}

// forgetDeleted gives up the repositories that have been deleted for long enough.
func (c collector) forgetDeleted(ctx context.Context, snap *replica.Snapshot) error {
	s := snap.State
	through := c.unreadDeletions(s)
	if len(s.Log.Recoverable) == 0 || s.Log.Recoverable[0].Position > through {
		return nil
	}
	look, err := c.trail().KeepDeleted(ctx, snap, 0, through)
	if err != nil {
		return err
	}
	return cmp.Or(c.Propose(ctx, s, wal.Entry{Forget: &wal.Forget{Through: through}}), look(ctx))
}

// endPartingHooks gives up the hooks of deleted repositories once their last events have had their grace.
func (c collector) endPartingHooks(ctx context.Context) error {
	return c.Step(ctx, jobs.TaskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		hooks := snap.Log.Parting
		if snap.Life == wal.Deleted {
			hooks = slices.Concat(hooks, snap.Hooks)
		}
		for _, hook := range hooks {
			if cmp.Or(hook.Until, snap.Log.Deleted) > c.olderThan(snap.State, c.retain+hookGrace) {
				break
			}
			if err := c.Propose(ctx, snap.State, wal.Entry{Unsubscribe: &wal.Unsubscribe{ID: hook.ID}}); err != nil {
				return err
			}
		}
		return nil
	})
}

// revokeAbandoned revokes the intents that their servers never withdrew. An upload that is only slow starts again.
func (c collector) revokeAbandoned(s *wal.State) *wal.Entry {
	var keys []string
	for _, intent := range s.Log.Intents {
		if intent.Position <= c.olderThan(s, abandonedAfter) {
			keys = append(keys, intent.Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return &wal.Entry{Revoke: &wal.Revoke{Keys: keys}}
}

// expireBranches deletes the branches that have gone too long without a push.
// The deletions are ordinary pushes: one that races with a user's push
// is refused, and any can be undone within the retention window.
func (c collector) expireBranches(ctx context.Context) error {
	return c.Step(ctx, jobs.TaskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive {
			return nil
		}
		var batch []wal.Update
		for _, rule := range snap.Settings.Expiries {
			horizon := c.olderThan(snap.State, time.Duration(min(rule.Seconds, maxExpirySeconds))*time.Second)
			for ref, err := range snap.Refs.Scan(rule.Prefix, "") {
				if err != nil {
					return err
				}
				deletion := wal.Update{Name: ref.Name, Old: ref.ID}
				if snap.ChangedAt(ref) > horizon || snap.Settings.ExpiryOf(ref.Name) != rule {
					continue
				}
				isDefault := ref.Name == cmp.Or(snap.Facts.DefaultBranch, git.DefaultBranch)
				if isDefault || snap.Settings.HasQueue(ref.Name) || snap.Settings.Permit(deletion, jobs.Actor) != wal.Accepted {
					continue
				}
				batch = append(batch, deletion)
				if len(batch) == expiryBatch {
					if err := c.deleteBranches(ctx, snap.State, batch); err != nil {
						return err
					}
					batch = nil
				}
			}
		}
		return c.deleteBranches(ctx, snap.State, batch)
	})
}

func (c collector) deleteBranches(ctx context.Context, s *wal.State, batch []wal.Update) error {
	if len(batch) == 0 {
		return nil
	}
	c.Progressf("Deleting %d expired branches", len(batch))
	_, err := push.Do(ctx, c.Replica, push.Request{
		Actor: jobs.Actor, Updates: batch, Options: []string{"expired"}, Revision: s.Settings.Revision,
		Since: s.Position,
	})
	if _, refused := errors.AsType[*push.Refusal](err); refused {
		return fmt.Errorf("%w: %w", errOvertaken, err)
	}
	return err
}
